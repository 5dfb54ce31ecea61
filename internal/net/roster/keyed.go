package roster

import (
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// keyed lists the key of an admin's credential that an earlier release issued.
type keyed struct {
	Stamp
	ID  pki.CredentialID
	Key []byte
}

func (f keyed) apply(v *View) {
	if c, ok := v.Credentials[f.ID]; ok {
		c.Key = f.Key
		v.Credentials[f.ID] = c
	}
}

// LacksKey reports whether the operator's credential is listed without the key that it could have.
func (v *View) LacksKey(o pki.Operator) bool {
	c, ok := v.Credentials[o.TokenID().Credential()]
	return ok && len(c.Key) == 0 && len(describe(o, Stamp{}).Key) > 0
}

// ListKey lets an admin's credential sign. The key comes from the token, which only its bearer can show.
func (s Signer) ListKey(o pki.Operator) (listed bool, err error) {
	err = s.change(func(v *View) ([]fact, error) {
		if listed = v.LacksKey(o); !listed {
			return nil, nil
		}
		c := describe(o, v.stampAfterAll(o.Name))
		return []fact{keyed{c.Stamp, c.ID, c.Key}}, nil
	})
	return listed && err == nil, err
}
