package pki

import (
	"crypto/ed25519"
	"encoding/base64"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

const callPurpose = "driftdesk call"

// A Call is what a client signs, in place of showing its token to the API.
type Call struct {
	Node      cluster.Node `cbor:"1,keyasint"` // that the client is talking to
	Procedure string       `cbor:"2,keyasint"`
	At        time.Time    `cbor:"3,keyasint"`
	Digest    []byte       `cbor:"4,keyasint,omitempty"` // of the request, without the fields in Blank
	Blank     []string     `cbor:"5,keyasint,omitempty"` // the fields that are left for nodes to fill in
	About     string       `cbor:"6,keyasint,omitempty"` // what the calls that carry it out must be about
	Nonces    []Nonce      `cbor:"7,keyasint,omitempty"`

	Warrant *cluster.Warrant `cbor:"8,keyasint,omitempty"` // of an order that sites pass on
}

// A signedCall is sent in base64, as its signature and then its CBOR.
type signedCall struct {
	Call        Call      `cbor:"1,keyasint"`
	Key         PublicKey `cbor:"2,keyasint"`
	ID          TokenID   `cbor:"3,keyasint"`
	Certificate string    `cbor:"4,keyasint,omitempty"`
}

// SignCall returns what [Trust.OpenCall] reads.
func (k *Key) SignCall(c Call) string {
	message := wire.Append(nil, signedCall{c, k.Public(), k.id, k.certificate})
	return base64.RawURLEncoding.EncodeToString(append(k.sign(callPurpose, message), message...))
}

// A Signatory is who has signed a call.
type Signatory struct {
	Operator // empty for a user
	ID       TokenID
	Key      PublicKey
}

// OpenCall checks a signature, and an operator's certificate. Anyone can sign as some user, whose ID then opens nothing.
func (t *Trust) OpenCall(text string) (Call, Signatory, error) {
	const size = ed25519.SignatureSize
	var s signedCall
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) < size || wire.Decode(data[size:], &s) != nil || !s.Key.signed(callPurpose, data[size:], data[:size]) {
		return Call{}, Signatory{}, errForged
	}
	by := Signatory{ID: s.Key.userID(s.ID.Expires()), Key: s.Key}
	if s.Certificate == "" && !by.ID.IsOperator() {
		return s.Call, by, nil
	}
	if by.Operator, err = t.verify(s.Certificate); err != nil {
		return Call{}, Signatory{}, err
	}
	if by.ID = by.TokenID(); !by.Signs() || by.Holder != s.Key {
		return Call{}, Signatory{}, errForged
	}
	return s.Call, by, nil
}
