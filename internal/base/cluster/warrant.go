package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"time"
)

// A Warrant is an operator's signature of an order that sites pass on to each other, so that none takes a node's word for it.
type Warrant struct {
	Terms       Terms  `cbor:"1,keyasint"`
	Certificate string `cbor:"2,keyasint"` // the operator's, since a site that was cut off may not have heard of them
	Signature   []byte `cbor:"3,keyasint"`
}

// Terms are what a Warrant allows: with a User a revocation, with a Setting a change of that, and otherwise that moves stop or go on.
type Terms struct {
	User  string `cbor:"1,keyasint,omitempty"`
	Token string `cbor:"2,keyasint,omitempty"` // empty means all of User's
	Left  bool   `cbor:"3,keyasint,omitempty"` // User is removed

	Paused bool  `cbor:"4,keyasint,omitempty"`
	Site   Site  `cbor:"5,keyasint,omitempty"` // empty means all
	Until  int64 `cbor:"6,keyasint,omitempty"` // the latest date that the order may bear, in Unix microseconds

	Setting string `cbor:"7,keyasint,omitempty"` // a hash of its key and its value
}

// SettingTerms returns those of an order that gives a setting a value.
func SettingTerms(key string, site Site, value string, until int64) Terms {
	sum := sha256.Sum256([]byte(key + "\x00" + value))
	return Terms{Setting: hex.EncodeToString(sum[:]), Site: site, Until: until}
}

// Warrants is what a roster knows of them. The zero value asks for none.
type Warrants struct {
	// Signed reports whether an operator who may give the order has signed it. It is nil until some credential can sign.
	Signed func(*Warrant) bool

	// NeededAfter is when the last token expires that a credential which cannot sign may have revoked.
	NeededAfter time.Time
}

// Warranted reports whether an order may be an operator's. Its warrant may be nil.
func (r *Roster) Warranted(w *Warrant, now time.Time, covers func(Terms) bool) bool {
	known := r.now.Load().warrants
	return known.Signed == nil || !now.After(known.NeededAfter) || w != nil && covers(w.Terms) && known.Signed(w)
}
