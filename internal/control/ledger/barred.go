package ledger

import (
	"maps"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Only a signer can revoke an operator's credential, and a site may be cut off from all of them for days. So it can bar one by itself.

// Barred has the credentials that this site refuses, each with its expiry. It is replaced, never changed.
type Barred map[pki.CredentialID]time.Time

// BarCredentials adds to them.
type BarCredentials struct{ Credentials Barred }

func (BarCredentials) needs() int { return Version6 }

func (c BarCredentials) apply(t *txn) error {
	all, past := Barred{}, t.surelyPast()
	maps.Copy(all, t.Barred)
	maps.DeleteFunc(all, func(_ pki.CredentialID, expires time.Time) bool { return expires.Before(past) })
	if maps.Copy(all, c.Credentials); len(all) > 0 {
		t.Barred = all
	}
	return nil
}

// Bars reports whether the site refuses a credential.
func (s *State) Bars(id pki.CredentialID) bool {
	_, barred := s.Barred[id]
	return barred
}
