package survey

import (
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/rescue"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// leaseAlarms says what the leases between sites hold up, or will. It is called on the loop.
func (s *Surveyor) leaseAlarms(found *alarm.List) {
	agent, state := s.Site.Agent, s.Site.Agent.State()
	for _, text := range recovery.Unheard(state) {
		found.Raise(alarm.LeaseWithheld, state.Site, "%s", text)
	}
	if refusal := rescue.FenceRefusal(agent); refusal != "" {
		found.RaiseAll(alarm.RecoveryWaits, field.Texts(state.Lost()), "%s", refusal)
	}
	if silent, left := agent.LeaseWanes(); len(silent) > 0 {
		found.Raise(alarm.LeaseWaning, state.Site, "this site's lease is not being renewed by %s; it works on for %s, and then keeps its users out and pauses the desktops that have standbys there",
			prose.Enumerate(silent), prose.Length(left))
	}
}

// SilentSiteAlarms names the sites whose silence this one has recorded. Status shows that as their own error instead.
func SilentSiteAlarms(state *ledger.State, found *alarm.List) {
	for _, site := range ledger.Except(state.Silent, state.Lost()...) {
		found.Note(alarm.SiteSilent, "these sites do not answer", string(site))
	}
}
