package check

import (
	"slices"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// lostSite judges what follows a site's loss, from the whole history. A desktop that was there runs again only elsewhere,
// in a higher epoch. Any other goes on with its memory.
func (t *trial) lostSite(h *history.History) {
	for _, loss := range h.Losses {
		for _, s := range h.Stops {
			switch {
			case s.Desktop != t.Name || s.To < loss.At || t.Role == history.Ordered:
			case history.Site(s.Came) == loss.Site:
				t.violate(history.LostSite, s.To, "it ran at the lost site, after a stop of %v", s)
			case history.Site(s.Left) != loss.Site && (s.Rebooted() || s.Length() > freezeLimit):
				t.violate(history.LostSite, s.From, "it was at another site, and stopped for %v", s)
			case s.Came != "" && s.NewProcess && s.Epoch <= s.WasEpoch:
				t.violate(history.Epochs, s.To, "it ran in epoch %d, and then after a stop of %v", s.WasEpoch, s)
			}
		}
	}
	for _, r := range h.Recoveries {
		if r.Desktop == t.Name {
			t.recoveredDisk(r, filter(h.Accesses, func(a history.Access) bool { return a.Desktop == t.Name && a.Write }))
		}
	}
}

// recoveredDisk wants a disk as a power cut would have left it at one moment, and no earlier than was said. That moment
// comes after each write that the disk has was sent, and before each write that it lacks was acknowledged.
func (t *trial) recoveredDisk(r history.Recovered, writes []history.Access) {
	moment := history.Span{To: r.At}
	for _, w := range writes {
		for i, version := range w.Versions {
			switch cell := w.Cell + i; {
			case cell >= len(r.Versions) || r.Versions[cell] < 0: // zeros could be any of several versions
			case version <= r.Versions[cell]:
				moment.From = max(moment.From, w.From)
			case w.Err == "":
				moment.To = min(moment.To, w.To)
			}
		}
	}
	switch {
	case slices.Contains(r.Versions, history.Garbled):
		t.violate(history.LostSite, r.At, "cell %d of its recovered disk is garbled", slices.Index(r.Versions, history.Garbled))
	case moment.Length() < 0:
		t.violate(history.LostSite, r.At, "its recovered disk has a write of %s, and lacks one of %s", history.Clock(moment.From), history.Clock(moment.To))
	case moment.To < r.AsOf-grain:
		t.violate(history.LostSite, r.At, "it was said to go back to %s, and lacks a write of %s", history.Clock(r.AsOf), history.Clock(moment.To))
	default:
		t.Counts["disks recovered from a lost site"]++
	}
}
