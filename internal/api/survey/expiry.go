package survey

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// lastTokenEnds reports whether a desktop has live tokens, and all of them end soon.
func lastTokenEnds(d *ledger.Desktop, now time.Time) (ends bool) {
	for _, t := range d.Tokens {
		if t.Live(now) {
			if ends = pki.EndsSoon(t.Issued, t.ID.Expires(), now); !ends {
				break
			}
		}
	}
	return ends
}

// credentialAlarms names the credentials that end soon, unless their operator has one of the same role or a greater that does not.
// Every site has the same roster, so those that have no signer leave this to those that have. Viewers read alarms, so it names no operator.
func credentialAlarms(site cluster.Site, view *roster.View, now time.Time, found *alarm.List) {
	if signers := view.Signers(); len(signers) > 0 && !slices.ContainsFunc(signers, func(n cluster.Node) bool { return n.Site() == site }) {
		return
	}
	var ending []roster.Credential
	lasting := map[string][]pki.Role{}
	for id, c := range view.Credentials {
		switch {
		case view.Revoked[id] || !now.Before(c.Expires):
		case pki.EndsSoon(c.At, c.Expires, now):
			ending = append(ending, c)
		default:
			lasting[c.Operator] = append(lasting[c.Operator], c.Role)
		}
	}
	for _, c := range ending {
		if !slices.ContainsFunc(lasting[c.Operator], func(r pki.Role) bool { return r.Allows(c.Role) }) {
			found.Note(alarm.CredentialsEnding, "these operators' credentials end within a week, and have no successors ('driftdesk operator list' says whose they are)", string(c.ID))
		}
	}
}

// barAlarms names the live credentials that only this site refuses. Viewers read alarms, so it names no operator.
func barAlarms(state *ledger.State, view *roster.View, now time.Time, found *alarm.List) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Barred)), func(id pki.CredentialID) bool { return view.Revoked[id] || state.Barred[id].Before(now) })
	for _, id := range ids {
		found.Note(alarm.CredentialBarred, "these operators' credentials are revoked only at this site, so run 'driftdesk operator revoke' once a signer can be reached", string(id))
	}
}
