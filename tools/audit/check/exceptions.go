package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// faultsIn returns the faults that were in force in a span, or whose repairs were.
func (t *trial) faultsIn(span history.Span) []history.Fault {
	return filter(t.Faults, func(f history.Fault) bool { return f.Felt().Widen(grain).Meets(span) })
}

func (t *trial) describe(span history.Span) string {
	var text strings.Builder
	for _, f := range t.everyFault {
		if f.Felt().Widen(grain).Meets(span) {
			fmt.Fprint(&text, "; ", f)
		}
	}
	return text.String()
}

// recovered returns when desktops must run again after a fault.
func (t *trial) recovered(f history.Fault) history.Instant {
	switch {
	case f.Kind == history.SitePowerLoss: // the clock of failover_after starts with the quorum
		return f.To + t.failoverAfter + bootLimit
	case f.Kind.OnSite(), f.Kind.Sickens():
		return f.To + bootLimit
	}
	return min(f.To, f.From+t.failoverAfter) + bootLimit // the site does without the node
}

// recoveredFromAll is recovered for overlapping faults, which can cost a site its quorum until the last has ended.
func (t *trial) recoveredFromAll(faults []history.Fault) (at history.Instant) {
	for _, f := range faults {
		at = max(at, f.To+t.failoverAfter+bootLimit)
	}
	return at
}

// An excuse is a documented exception by which a desktop may stop for long.
type excuse struct {
	why   string // empty if there is none
	until history.Instant
}

func (t *trial) excuse(s history.Stop) excuse {
	early := filter(t.faultsIn(s.Span), func(f history.Fault) bool { return f.From <= s.From+freezeLimit })
	if several := t.overlapping(s.Span, history.Site(s.Left), history.Site(s.Came)); len(several) > 0 && len(early) > 0 {
		return excuse{"overlapping faults", t.recoveredFromAll(several)}
	}
	for _, f := range early {
		switch {
		case s.From > f.To+retryLimit:
		case t.strikesOwner(f, s) && !f.Kind.Sickens():
			return excuse{"a fault at the owner", t.recovered(f)}
		case t.inDoubt(f, s):
			return excuse{"a cutover in doubt", t.recovered(f)}
		}
	}
	return excuse{}
}

// overlapping returns the faults of a span at the given sites, and at those to which the desktop was moving, that overlap another.
func (t *trial) overlapping(span history.Span, sites ...string) []history.Fault {
	for _, r := range t.movesIn(span) {
		sites = append(sites, r.From, r.To)
	}
	faults := filter(t.faultsIn(span), func(f history.Fault) bool { return f.Kind != history.Snapshot && slices.ContainsFunc(sites, f.Touches) })
	return filter(faults, func(f history.Fault) bool {
		return slices.ContainsFunc(faults, func(other history.Fault) bool { return other != f && other.Felt().Meets(f.Felt()) })
	})
}

func (t *trial) movesIn(span history.Span) []*request {
	return filter(t.requests, func(r *request) bool { return r.span().Widen(grain).Meets(span) })
}

// strikesOwner reports whether a fault's victim ran the desktop before a stop or after it, or took it over meanwhile.
// A new host that dies as it takes over is never seen to run, and the desktop then boots at its site.
func (t *trial) strikesOwner(f history.Fault, s history.Stop) bool {
	return f.Strikes(s.Left) || f.Strikes(s.Came) || s.Rebooted() && slices.ContainsFunc(t.movesIn(s.Span), func(r *request) bool {
		hosts := filter(s.Waiting, func(node string) bool { return history.Site(node) == r.To })
		if len(r.Replicas) > 0 {
			hosts = r.Replicas[:1]
		}
		return r.State == history.Arrived && r.To == history.Site(s.Came) && (f.Strikes(r.ToNode) || slices.ContainsFunc(hosts, f.Strikes))
	})
}

// explainsReboot reports whether a fault killed the desktop's process, or silenced its host for about failover_after.
func (t *trial) explainsReboot(f history.Fault, s history.Stop) bool {
	silences := !f.Kind.Sickens() && !f.Kind.Detoured() && f.Length() >= t.failoverAfter-retryLimit
	return (f.Kind.Fatal() || silences) && s.Meets(history.Span{From: f.From - grain, To: f.To + retryLimit}) && t.strikesOwner(f, s)
}

// inDoubt reports whether a fault took every path from one end of a move during its pause, before that had passed the limit.
func (t *trial) inDoubt(f history.Fault, s history.Stop) bool {
	const onset = 100 * time.Millisecond // from a fault's start to its taking hold
	if f.Kind != history.IsolateSite && f.Kind != history.SitePowerLoss || s.Rebooted() || f.From < s.AtMost.From-onset {
		return false
	}
	return slices.ContainsFunc(t.movesIn(history.Span{From: s.From, To: s.From}), func(r *request) bool {
		return r.From != r.To && (f.Touches(r.From) || f.Touches(r.To))
	})
}

// inDoubtAt reports whether faults may keep a site from hearing the verdict on a cutover, by taking every path to the other end.
func (t *trial) inDoubtAt(site string, span history.Span) bool {
	faults, ends := t.faultsIn(span), []string{site}
	for _, s := range t.Stops {
		if history.Site(s.Left) == site && slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Felt().Widen(retryLimit).Meets(s.Span) }) {
			ends = append(ends, history.Site(s.Came))
		}
	}
	return slices.ContainsFunc(faults, func(f history.Fault) bool {
		return slices.ContainsFunc(ends, f.Touches) && (f.Kind == history.IsolateSite || f.Kind == history.SitePowerLoss || len(faults) > 1)
	})
}

// shownInDoubt reports whether an answer is from such a site, and says so.
func (t *trial) shownInDoubt(s history.Sighting) bool {
	return (s.State == history.Unsure || s.State == history.Held) && s.InDoubt && t.inDoubtAt(s.Site, s.Span) // the last release says held
}

// mayRefuse reports whether a refusal blames the disk of a node that the audit had filled, or a drain that it had caused.
func (t *trial) mayRefuse(reason string, span history.Span) bool {
	return slices.ContainsFunc(t.drainsIn(span), func(f history.Fault) bool {
		full := f.Kind == history.DiskFull && strings.Contains(reason, f.Target+" has ") && strings.Contains(reason, "of disk free")
		return full || strings.Contains(reason, f.Target) && strings.Contains(reason, "drain")
	})
}

// drainsIn returns the faults of a span for which a node may be drained.
func (t *trial) drainsIn(span history.Span) []history.Fault {
	return filter(t.everyFault, func(f history.Fault) bool {
		return (f.Kind == history.Drain || f.Kind == history.DiskFull || f.Kind.StallsSyncs()) && f.Felt().Widen(grain).Meets(span)
	})
}

// symptoms are the words in which a refusal may blame a node for each kind of fault. A lack of CPU only makes a move wait.
var symptoms = map[history.Kind][]string{
	history.SlowDisk:  {"has a slow disk"},
	history.HungDisk:  {"has a slow disk"},
	history.DiskFull:  {"has a nearly full disk"},
	history.LossyPort: {"loses packets", "has a slow port"},
}

// blamesASickNode reports whether a move was refused for the fault that the node which it named really had.
func (t *trial) blamesASickNode(m history.Move, span history.Span) bool {
	return m.State == history.Refused && slices.ContainsFunc(t.faultsIn(span), func(f history.Fault) bool {
		return f.Target == m.ToNode && slices.ContainsFunc(symptoms[f.Kind], func(symptom string) bool { return strings.Contains(m.Reason, f.Target+" "+symptom) })
	})
}
