package day

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A cause is the main reason for which a trip is late, if it turns out to be. docs/dev/simulator.md explains each.
type cause string

const (
	firstVisit cause = "first-visit"
	outage     cause = "outage"
	brownOut   cause = "brown-out"
	noStandby  cause = "no-standby"
	patched    cause = "patch"
	rebooted   cause = "reboot"
	stale      cause = "stale"
	queued     cause = "queue"
)

// A standby is fresh if the link carries what it lacks in this long.
const freshWithin = policy.Minute / 6

type tripKey struct {
	desktop string
	at      time.Duration
}

// cause judges a trip as it is taken.
func (u *user) cause() cause {
	m := u.month
	meets := func(kinds ...scenario.Kind) bool {
		return slices.ContainsFunc(m.timeline.Events, func(e *calendar.Event) bool {
			return slices.Contains(kinds, e.Kind) && e.From < m.elapsed()+m.due && e.Until > m.elapsed() &&
				(slices.Contains(e.HitSites, u.site.name) || slices.Contains(e.HitSites, u.at.name))
		})
	}
	i := slices.IndexFunc(u.state.copies, func(r *replica) bool { return r.site == u.at })
	switch {
	case u.person.FirstVisit:
		return firstVisit
	case u.stopped || u.site.silent || u.site.held || u.at.silent || meets(scenario.IsolateSite, scenario.PowerCut):
		return outage
	case meets(scenario.SlowLink):
		return brownOut
	case i < 0:
		return noStandby
	}
	r := u.state.copies[i]
	lack, _ := u.state.lack(r, nil)
	switch never := r.still - r.boot - r.patch; {
	case policy.OnLink(int64(lack), min(u.site.up.uplink.Goodput(), u.at.down.uplink.Goodput())) <= m.scale.Clock(freshWithin):
		return queued
	case r.still < lack/2:
		return stale
	case never > r.still/2:
		return noStandby
	case r.patch > 0 && r.patch >= r.boot/10:
		return patched
	}
	return rebooted
}

// explain gives each late trip its cause.
func (m *month) explain() {
	for i, t := range m.report.Trips {
		if why, known := m.causes.Load(tripKey{t.Desktop, time.Duration(t.At)}); known && m.report.IsLate(t) {
			m.report.Trips[i].Why = string(why.(cause))
		}
	}
}
