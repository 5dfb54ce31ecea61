package pki

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"slices"
	"time"
)

// SignatureLasts is how long a node takes a signature for fresh.
const SignatureLasts = 5 * time.Minute

// A Nonce is a number that nobody could have known in advance. A client signs one to show that its signature is new, whatever the clocks say.
type Nonce uint64

// A Freshness tells new signatures from old ones, for one node. It is safe for concurrent use.
type Freshness struct {
	secret string
	began  time.Time
}

// NewFreshness returns one with nonces of its own.
func NewFreshness() Freshness { return Freshness{rand.Text(), time.Now()} }

// Challenge returns a nonce that is good for at least half of SignatureLasts.
func (f Freshness) Challenge(now time.Time) Nonce {
	mac := hmac.New(sha256.New, []byte(f.secret))
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(now.Sub(f.began)/(SignatureLasts/2))))
	return Nonce(binary.BigEndian.Uint64(mac.Sum(nil)))
}

// Fresh reports whether a signature has about the node's date, or one of its latest nonces.
func (f Freshness) Fresh(now, signed time.Time, nonces ...Nonce) bool {
	return signed.Sub(now).Abs() <= SignatureLasts ||
		slices.Contains(nonces, f.Challenge(now)) || slices.Contains(nonces, f.Challenge(now.Add(-SignatureLasts/2)))
}

// ConnectionNonce returns a nonce that only the two ends of a connection have.
func ConnectionNonce(state *tls.ConnectionState) Nonce {
	material, _ := state.ExportKeyingMaterial("EXPERIMENTAL driftdesk call", nil, 8) // fails only before TLS 1.3
	return Nonce(binary.BigEndian.Uint64(material))
}
