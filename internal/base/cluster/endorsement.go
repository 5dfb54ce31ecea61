package cluster

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"
)

// An Endorsement is an admin's word that a token is a user's, so that no node can tell other sites of one that it has made up.
// It is a signature, and then the start of its key.
type Endorsement []byte

const (
	hintSize = 4

	// EndorsementSize is the length of every one.
	EndorsementSize = ed25519.SignatureSize + hintSize
)

// A Token is a pki.TokenID.
type Token interface {
	fmt.Stringer
	Expires() time.Time
}

func issueOf(user string, token Token) []byte {
	return fmt.Appendf(nil, "driftdesk: token %s is that of user %s", token, user)
}

// Endorse signs the issue of a token.
func Endorse(admin ed25519.PrivateKey, user string, token Token) Endorsement {
	return append(ed25519.Sign(admin, issueOf(user, token)), admin[ed25519.SeedSize:][:hintSize]...)
}

// endorses reports whether an admin has signed the issue of the token.
func (r *Roster) endorses(e Endorsement, user string, token Token) bool {
	const size = ed25519.SignatureSize
	return len(e) == EndorsementSize && slices.ContainsFunc(r.now.Load().admins.Keys, func(key ed25519.PublicKey) bool {
		return bytes.HasPrefix(key, e[size:]) && ed25519.Verify(key, issueOf(user, token), e[:size])
	})
}

// Genuine reports whether a token may be handed on to another desktop of the user's. That takes an admin's endorsement, once any can sign.
// One that an earlier release issued has none, and nothing tells it from a node's invention.
func (r *Roster) Genuine(e Endorsement, user string, token Token) bool {
	return len(r.now.Load().admins.Keys) == 0 || r.endorses(e, user, token)
}

// MayBeTheirs is Genuine for a revocation, which must also reach the tokens that an earlier release may have issued.
func (r *Roster) MayBeTheirs(e Endorsement, user string, token Token) bool {
	after := r.now.Load().admins.EndorsedAfter
	return after.IsZero() || !token.Expires().After(after) || r.endorses(e, user, token)
}
