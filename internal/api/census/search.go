package census

import (
	"cmp"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// UsualPage is how many desktops a page has unless its request says.
const UsualPage = 50

// A Record is a ledger's record, with what only the whole state can say of it.
type Record struct {
	*ledger.Desktop
	Degraded bool
	Troubled bool // its row would say why it does not run, or cannot be used
}

// Candidates is the part of a search that holds up the site's loop.
func Candidates(state *ledger.State, q *apiv1.SearchDesktopsRequest) []Record {
	records := make([]Record, 0, len(state.Desktops))
	for _, d := range state.Desktops {
		switch {
		case q.GetSite() != "" && q.GetSite() != string(d.Site):
		case d.Presence == ledger.Resident && q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_UNREACHABLE && !describe.OutOfReach(state, d):
		case d.Presence == ledger.Resident:
			records = append(records, Record{Desktop: d, Degraded: q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED && (state.LacksCurrentCopy(d) || describe.OutOfReach(state, d))})
		case heardDeleted(d):
		case d.Presence == ledger.Away && slices.Contains(q.GetSilentSites(), string(d.Site)),
			state.Orphaned(d) && q.GetFilter() != apiv1.DesktopFilter_DESKTOP_FILTER_UNREACHABLE:
			records = append(records, Record{Desktop: d})
		}
	}
	return records
}

// Search returns a page of the records that match, how many residents match in all, and whether another page follows.
func Search(records []Record, q *apiv1.SearchDesktopsRequest) (page []Record, matches int, more bool) {
	words, limit := strings.Fields(strings.ToLower(q.GetQuery())), int(q.GetLimit())
	for _, r := range records {
		if !r.passes(q.GetFilter()) || slices.ContainsFunc(words, func(word string) bool { return !r.mentions(word) }) {
			continue
		}
		if r.Presence == ledger.Resident {
			matches++
		}
		if r.Name > q.GetAfter() && (len(page) <= limit || r.Name < page[limit].Name) {
			i, _ := slices.BinarySearchFunc(page, r.Name, func(r Record, name string) int { return cmp.Compare(r.Name, name) })
			page = slices.Insert(page[:min(len(page), limit)], i, r)
		}
	}
	return page[:min(len(page), limit)], matches, len(page) > limit
}

func (r Record) mentions(word string) bool {
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), word) }
	if r.Presence != ledger.Resident {
		return has(r.Name) || has(string(r.Site))
	}
	return has(r.Name) || has(r.User) || has(string(r.Host.Node)) || has(r.Spec.Image)
}

func (r Record) passes(filter apiv1.DesktopFilter) bool {
	resident := r.Presence == ledger.Resident
	if filter == apiv1.DesktopFilter_DESKTOP_FILTER_EXPOSED { // which only the site's goal can say
		return true
	}
	if deleted := r.Deletion != nil; deleted || filter == apiv1.DesktopFilter_DESKTOP_FILTER_DELETED {
		return deleted && filter == apiv1.DesktopFilter_DESKTOP_FILTER_DELETED
	}
	switch filter {
	case apiv1.DesktopFilter_DESKTOP_FILTER_MOVING:
		return resident && r.Pending() != nil
	case apiv1.DesktopFilter_DESKTOP_FILTER_STOPPED:
		return resident && r.Off()
	case apiv1.DesktopFilter_DESKTOP_FILTER_ASLEEP:
		return resident && r.Asleep()
	case apiv1.DesktopFilter_DESKTOP_FILTER_REBOOTED:
		return describe.RebootedLately(r.Desktop)
	case apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED:
		m := r.Move("")
		return !resident || r.Degraded || r.Troubled || r.HeldUp() != "" || r.CrashLoop() != "" || m != nil && (m.Outcome == ledger.Refused || m.Outcome == ledger.Failed)
	default:
		return true
	}
}
