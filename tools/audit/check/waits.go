package check

import (
	"cmp"
	"regexp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const (
	// turning is the most of a wait that the failure of a gateway explains: its site has others.
	turning = time.Second

	// resuming is how long a connection may take to go on. A wait's own limit is the rest of retryLimit.
	resuming = retryLimit - freezeLimit

	usualOf = 9 // round trips
)

// waits judges how much longer than usual the user waited for each reply from the store.
func (t *trial) waits() {
	exchanges := t.exchangesWith(history.KV)
	for i := range exchanges {
		wait := outage(exchanges[i:])
		if wait.Length() <= freezeLimit || i > 0 && exchanges[i-1].Err != "" {
			continue
		}
		var trips []time.Duration
		for _, earlier := range exchanges[max(i-usualOf, 0):i] {
			trips = append(trips, earlier.Length())
		}
		added := wait.Length()
		if slices.Sort(trips); len(trips) > 0 {
			added -= trips[(len(trips)-1)/2]
		}
		excused := covered(wait, t.excusedIn(wait))
		t.tally("long wait, beyond what faults explain", max(added-excused, 0))
		if added-excused > freezeLimit {
			t.violate(history.Wait, wait.From, "its user waited %v more than usual through %v for %v, of which faults explain %v%s",
				added, t.gateways(wait), t.hosts(wait), excused, t.describe(wait))
		}
	}
}

// excusedIn returns the spans in which faults were on the path of a wait.
func (t *trial) excusedIn(wait history.Span) (spans []history.Span) {
	hosts, gateways := t.hosts(wait), t.gateways(wait)
	homes, entries := sitesOf(hosts), sitesOf(gateways)
	for _, s := range t.Stops {
		if s.Meets(wait) && s.Length() > freezeLimit && t.excuse(s).why != "" { // it is judged as a stop
			spans = append(spans, history.Span{From: s.From, To: s.To + resuming})
		}
	}
	if several := t.overlapping(wait, slices.Concat(homes, entries)...); several != nil {
		spans = append(spans, history.Span{From: several[0].From, To: t.recoveredFromAll(several) + resuming})
	}
	for _, f := range t.faultsIn(wait) {
		whole := history.Span{From: f.From, To: min(t.recovered(f), f.Felt().To) + resuming}
		atGateway, atHome := slices.ContainsFunc(entries, f.Touches), slices.ContainsFunc(homes, f.Touches)
		switch {
		case f.Kind.StallsSyncs():
		case slices.ContainsFunc(hosts, f.Strikes):
			spans = append(spans, whole)
		case f.Kind == history.Cut || f.Kind == history.CutOneWay:
			if atGateway && atHome && len(slices.Compact(slices.Concat(homes, entries))) > 1 {
				spans = append(spans, whole)
			}
		case f.Kind.OnSite():
			if atGateway || atHome {
				spans = append(spans, whole)
			}
		case !slices.ContainsFunc(gateways, f.Strikes) || f.Kind == history.KillDesktops || f.Kind == history.DiskFull:
		case f.Kind.Sickens():
			spans = append(spans, whole)
		default:
			from := max(f.From, wait.From)
			spans = append(spans, whole.Common(history.Span{From: from, To: from + turning}))
		}
	}
	return spans
}

// covered returns how much of a span lies in any of some others.
func covered(span history.Span, others []history.Span) (total time.Duration) {
	slices.SortFunc(others, func(a, b history.Span) int { return cmp.Compare(a.From, b.From) })
	for _, other := range others {
		if both := span.Common(other); both.Length() > 0 {
			total, span.From = total+both.Length(), both.To
		}
	}
	return total
}

// hosts returns the nodes that ran the desktop in a span, or were about to.
func (t *trial) hosts(span history.Span) []string {
	hosts := []string{t.Stops[0].Left}
	for _, s := range t.Stops {
		if s.To < span.From {
			hosts[0] = s.Came
		} else if s.AtMost.From < span.To {
			hosts = append(hosts, s.Came)
		}
	}
	return slices.Compact(hosts)
}

func sitesOf(nodes []string) (sites []string) {
	for _, node := range nodes {
		sites = append(sites, history.Site(node))
	}
	return sites
}

// routeNotice is how `connect` names its gateway, and one that it has left because that failed.
var routeNotice = regexp.MustCompile(`the gateway is ([^,]+)(?:, in place of gateway ([^:]+))?`)

// gateways returns the nodes through which the store's user was connected in a span.
func (t *trial) gateways(span history.Span) (nodes []string) {
	for _, n := range t.Notices {
		switch route := routeNotice.FindStringSubmatch(n.Text); {
		case route == nil || n.Service != history.KV || n.At > span.To+grain:
		case n.At < span.From:
			nodes = []string{route[1]}
		default:
			nodes = append(nodes, route[1])
		}
	}
	return nodes
}

// gatewayChanges wants a client to give up a gateway only for a fault at its site, or at the desktop's.
func (t *trial) gatewayChanges() {
	for _, n := range t.Notices {
		route := routeNotice.FindStringSubmatch(n.Text)
		if route == nil || route[2] == "" {
			continue
		}
		t.Counts["gateways given up"]++
		before := history.Span{From: n.At - retryLimit, To: n.At}
		sites := sitesOf(append(t.hosts(before), route[2]))
		for _, r := range t.movesIn(before) {
			sites = append(sites, r.To)
		}
		if !slices.ContainsFunc(t.faultsIn(before), func(f history.Fault) bool { return slices.ContainsFunc(sites, f.Touches) }) {
			t.violate(history.Connection, n.At, "with no fault on its path, the user of %s was told %q%s", n.Service, n.Text, t.describe(before))
		}
	}
}
