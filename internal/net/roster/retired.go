package roster

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// retired leaves the keys of revoked credentials good only for the losses that had been declared by then (N3).
type retired struct {
	Stamp
	IDs  []pki.CredentialID
	Lost []cluster.Site
}

func (f retired) apply(v *View) {
	for _, id := range f.IDs {
		v.retired[id] = append(v.retired[id], f.Lost...)
	}
}

// Unretired returns the revoked credentials whose keys can still sign the loss of any site.
func (v *View) Unretired() (ids []pki.CredentialID) {
	for id := range v.Revoked {
		if _, done := v.retired[id]; !done && len(v.Credentials[id].Key) > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// Retire must be given every site that some ledger has as lost, since the others would no longer believe that one.
func (s Signer) Retire(ids []pki.CredentialID, lost []cluster.Site) error {
	return s.change(func(v *View) ([]fact, error) { return []fact{retired{v.stampAfterAll(""), ids, lost}}, nil })
}

// Viewer returns a token with which the signer can ask other sites for their status.
func (s Signer) Viewer() (string, error) {
	return s.authority.NewOperatorToken(pki.Operator{Name: "cluster-key", Role: pki.Viewer, Expires: time.Now().Add(time.Hour)})
}
