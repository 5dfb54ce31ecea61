package cluster

import (
	"crypto/ed25519"
	"slices"
	"time"
)

// A Proof is an admin's signature on the loss of a site. No node can make one without having been handed an admin's token.
type Proof [ed25519.SignatureSize]byte

func lossOf(site Site) []byte { return []byte("driftdesk: this site is lost: " + site) }

// ProveLoss signs the loss of a site.
func ProveLoss(admin ed25519.PrivateKey, site Site) Proof {
	return Proof(ed25519.Sign(admin, lossOf(site)))
}

// Admins is what a roster knows of those who may declare a site lost.
type Admins struct {
	// Keys has the key of each credential that has one. A loss outlasts its admin, so those that have ended are among them.
	Keys []ed25519.PublicKey

	// Retired has, for each of those that a signer has retired, the only sites whose loss it proves.
	Retired map[string][]Site

	// KeylessUntil is when the last credential that has none expires.
	KeylessUntil time.Time

	// EndorsedAfter, unless it is zero, is when the last user's token that has no Endorsement expires.
	EndorsedAfter time.Time
}

// Proves reports whether an admin has signed the loss of the site.
func (r *Roster) Proves(p Proof, site Site) bool {
	admins := r.now.Load().admins
	return p != Proof{} && slices.ContainsFunc(admins.Keys, func(key ed25519.PublicKey) bool {
		only, retired := admins.Retired[string(key)]
		return (!retired || slices.Contains(only, site)) && ed25519.Verify(key, lossOf(site), p[:])
	})
}

// NeedsProof reports whether every admin can sign, so that a loss without a proof is nobody's order.
func (r *Roster) NeedsProof(now time.Time) bool {
	admins := r.now.Load().admins
	return len(admins.Keys) > 0 && now.After(admins.KeylessUntil)
}

// Emptied reports whether every node of a site has been removed, the last of which can be only once the site is lost.
func (r *Roster) Emptied(site Site) bool {
	x := r.now.Load()
	return len(x.nodes[site]) == 0 && len(x.former[site]) > 0
}
