package pki

import (
	"github.com/golang-jwt/jwt/v5"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

const warrantPurpose = "driftdesk warrant"

// Warrant signs an operator's order.
func (k *Key) Warrant(terms cluster.Terms) *cluster.Warrant {
	return &cluster.Warrant{Terms: terms, Certificate: k.certificate, Signature: k.sign(warrantPurpose, wire.Append(nil, terms))}
}

// Signed reports whether a warrant is that of an operator whose role allows it. An order outlasts its operator's credential.
func (t *Trust) Signed(w *cluster.Warrant) bool {
	needed := Admin
	if w.Terms.User != "" {
		needed = Helpdesk
	}
	o, err := t.parse(w.Certificate, jwt.WithoutClaimsValidation())
	return err == nil && o.Signs() && o.Role.Allows(needed) && o.Holder.signed(warrantPurpose, wire.Append(nil, w.Terms), w.Signature)
}
