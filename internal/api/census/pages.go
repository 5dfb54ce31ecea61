package census

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// FillPage leaves out hearsay that some site knows to be old. That site's own record need not match the search, so it is asked for by name.
func FillPage(q *apiv1.SearchDesktopsRequest, ask func(*apiv1.SearchDesktopsRequest) []*apiv1.SearchDesktopsResponse) *apiv1.SearchDesktopsResponse {
	answer, limit := new(apiv1.SearchDesktopsResponse), int(q.GetLimit())
	for next := proto.CloneOf(q); ; {
		page := mergePages(ask(next), limit)
		var rumoured []string
		for _, d := range page.GetDesktops() {
			if next.After = d.GetName(); d.GetHearsay() {
				rumoured = append(rumoured, d.GetName())
			}
		}
		var latest []*apiv1.DesktopSummary
		if len(rumoured) > 0 {
			latest = mergePages(ask(&apiv1.SearchDesktopsRequest{Names: rumoured, Limit: 1}), math.MaxInt).GetDesktops()
		}
		answer.Desktops = append(answer.Desktops, slices.DeleteFunc(page.GetDesktops(), func(d *apiv1.DesktopSummary) bool {
			return d.GetHearsay() && slices.ContainsFunc(latest, func(l *apiv1.DesktopSummary) bool {
				return l.GetName() == d.GetName() && l.GetEpoch() >= d.GetEpoch() && (l.GetSite() != d.GetSite() || !l.GetHearsay())
			})
		})...)
		if answer.Matches, answer.More = page.GetMatches(), page.GetMore() || len(answer.Desktops) > limit; !answer.More || len(answer.Desktops) >= limit {
			answer.Desktops = answer.Desktops[:min(len(answer.Desktops), limit)]
			return answer
		}
	}
}

// mergePages keeps, of the sites' accounts of one name, that of the highest epoch, and at a tie the owner's.
func mergePages(pages []*apiv1.SearchDesktopsResponse, limit int) *apiv1.SearchDesktopsResponse {
	all := new(apiv1.SearchDesktopsResponse)
	for _, page := range pages {
		all.Desktops, all.Matches, all.More = append(all.Desktops, page.GetDesktops()...), all.GetMatches()+page.GetMatches(), all.GetMore() || page.GetMore()
	}
	all.Desktops = withoutHeldTwins(all.Desktops, (*apiv1.DesktopSummary).GetHearsay)
	slices.SortFunc(all.Desktops, func(a, b *apiv1.DesktopSummary) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()), cmp.Compare(b.GetState(), a.GetState()))
	})
	all.Desktops = slices.CompactFunc(all.Desktops, func(a, b *apiv1.DesktopSummary) bool { return a.GetName() == b.GetName() })
	if len(all.Desktops) > limit {
		all.Desktops, all.More = all.Desktops[:limit], true
	}
	return all
}

// LastHeardOf says where a site last knew each desktop to be. A deletion or an erasure is no mere hearsay.
func LastHeardOf(state *ledger.State, names []string) *apiv1.SearchDesktopsResponse {
	answer := new(apiv1.SearchDesktopsResponse)
	for _, name := range names {
		if d := state.Desktop(name); d.Presence != ledger.Unknown {
			known := &apiv1.DesktopSummary{Name: name, Site: string(d.Site), Epoch: uint64(d.Epoch), Hearsay: d.Presence == ledger.Away && !heardDeleted(d)}
			if answer.Desktops = append(answer.Desktops, known); d.Presence == ledger.Deleted || heardDeleted(d) {
				known.State = apiv1.DesktopState_DESKTOP_STATE_DELETED
			}
		}
	}
	return answer
}

// heardDeleted reports whether the last news of a desktop at another site was its deletion.
func heardDeleted(d *ledger.Desktop) bool {
	return d.Presence == ledger.Away && d.Trashed != 0 && max(d.Trashed, d.StillTrashed) >= d.Epoch
}
