package roster

import (
	"bytes"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

// federated sets the provider for single sign-on, or with none turns that off. The latest holds.
type federated struct {
	Stamp
	Provider *sso.Provider
}

func (f federated) apply(v *View) { v.Provider, v.federatedAt = f.Provider, f.At }

// Federate changes the provider, unless that has been done since the time that was seen.
func (s Signer) Federate(p *sso.Provider, by string, seen time.Time) error {
	return s.change(func(v *View) ([]fact, error) {
		if bytes.Equal(wire.Append(nil, p), wire.Append(nil, v.Provider)) {
			return nil, nil
		}
		if v.federatedAt.After(seen) {
			return nil, fmt.Errorf("single sign-on %w: look at it again before you repeat the order", ErrChanged)
		}
		return []fact{federated{v.stampAfterAll(by), p}}, nil
	})
}

// ProofOfProvider returns the signed entry that names the provider, or nil if there is none.
func (v *View) ProofOfProvider() []byte {
	for _, e := range v.entries {
		if f, ok := e.fact.(federated); ok && f.Provider == v.Provider && f.Provider != nil {
			return e.signed
		}
	}
	return nil
}

// ProvesProvider returns the provider that the cluster's key has named in an entry, or nil.
func ProvesProvider(trust *pki.Trust, signed []byte) *sso.Provider {
	e, _ := openEntry(trust, signed) // with an error it has no fact
	f, _ := e.fact.(federated)
	return f.Provider
}

// signInsOf stands for all the sign-ins that an operator has made by the time at which it is revoked.
func signInsOf(operator string) pki.CredentialID {
	return pki.CredentialID("sign-ins of " + cluster.Fold(operator))
}

// SignedOut reports whether an operator has been revoked since they signed in.
func (v *View) SignedOut(who sso.Person) bool {
	return who.Began.Before(v.revokedAt[signInsOf(who.Name)])
}
