package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func (t *trial) exchangesWith(service string) []history.Exchange {
	return filter(t.Exchanges, func(e history.Exchange) bool { return e.Service == service })
}

// outage lasts from a request until the first reply to it or to a later one, or else to the end.
func outage(from []history.Exchange) history.Span {
	span := from[0].Span
	for _, e := range from {
		if span.To = e.To; e.Err == "" {
			break
		}
	}
	return span
}

func (t *trial) connections() {
	for _, service := range []string{history.KV, history.Echo, history.Web, history.Console} {
		if exchanges := t.exchangesWith(service); len(exchanges) > 0 {
			t.connection(service, exchanges)
		}
	}
}

// connection wants a run behind each reply, in the boot that the connection began with. Only a reboot ends a
// connection, and the user is told of it.
func (t *trial) connection(service string, exchanges []history.Exchange) {
	reboots := filter(t.Stops, history.Stop.Rebooted)
	told := filter(t.Notices, func(n history.Notice) bool { return n.Service == service && strings.Contains(n.Text, "has rebooted") })
	var first history.Exchange // of the connection
	stops := t.Stops           // from the first that may be under way
	for i, e := range exchanges {
		if e.Number == 1 {
			first = e
		}
		for len(stops) > 0 && stops[0].To < first.To {
			stops = stops[1:]
		}
		switch {
		case strings.HasPrefix(e.Err, history.BadReply):
			t.violate(history.Stream, e.From, "%s: %s", service, e.Err)
		case e.Err == "":
			t.Counts["replies from "+service]++
			if service == history.KV || service == history.Echo { // the others also print unasked
				t.fresh(e, first, stops)
			}
		case !slices.ContainsFunc(reboots, func(s history.Stop) bool {
			return s.AtMost.Widen(grain).Meets(history.Span{From: first.From, To: e.To})
		}):
			t.violate(history.Connection, e.To, "a connection to %s ended with no reboot: %s%s", service, e.Err, t.describe(e.Span))
		case !slices.ContainsFunc(told, func(n history.Notice) bool { return outage(exchanges[i:]).Widen(retryLimit).Holds(n.At) }) && e.Number > 1:
			t.violate(history.Connection, e.To, "a connection to %s ended, and the user was not told of a reboot", service)
		}
	}
	if len(told) > len(reboots) { // of two reboots in a row, the first may never be heard from
		t.violate(history.Connection, told[0].At, "the user of %s was told of %d reboots, and there were %d", service, len(told), len(reboots))
	}
	if last := exchanges[len(exchanges)-1]; last.Err != "" {
		t.violate(history.Recovery, last.From, "the last request to %s failed: %s", service, last.Err)
	}
}

func (t *trial) fresh(e, first history.Exchange, stops []history.Stop) {
	for _, s := range stops {
		if e.From <= s.From+grain {
			return
		}
		if e.To < s.To || s.Rebooted() && first.To < s.From {
			t.violate(history.StaleOutput, e.From, "%s answered a request, despite a stop of %v", e.Service, s)
		}
	}
}

// store knows every reply in advance, because a connection lasts exactly as long as the desktop's memory.
func (t *trial) store() {
	drift := 0 // of the counter, so that one slip is one violation
	for _, e := range t.exchangesWith(history.KV) {
		if e.Number == 1 {
			drift = 0
		}
		switch {
		case e.Err != "":
		case e.Number == 1 && e.Count != 1:
			t.violate(history.Connection, e.From, "a connection ended, but the next found the counter at %d", e.Count)
			drift = e.Count - e.Number
		case e.Count != e.Number+drift:
			t.violate(history.Stream, e.From, "increment %d returned %d", e.Number+drift, e.Count)
			drift = e.Count - e.Number
		case drift == 0 && e.Replaced != max(e.Number-history.Ring, 0):
			t.violate(history.Memory, e.From, "request %d found version %d of its key", e.Number, e.Replaced)
		}
	}
}

// notes wants each boot to find all that was ever shown as saved, and nothing that was never typed.
func (t *trial) notes() {
	for _, n := range t.Notes {
		if n.Found < n.Saved || n.Found > n.Sent || !n.Intact {
			t.violate(history.SavedNotes, n.At, "want a revision from %d to %d, and found %d, intact=%t", n.Saved, n.Sent, n.Found, n.Intact)
		} else if n.Saved > 0 {
			t.Counts["notes that survived a reboot"]++
		}
	}
}

// selfcheck follows what a virtual machine prints about its own memory and disk. A reboot may cut off its last lines.
func (t *trial) selfcheck() {
	saved := 0
	for _, line := range t.Lines {
		var word string
		var n int
		_, _ = fmt.Sscan(line.Text, &word, &n) // a line that is none of these is a violation
		switch {
		case word == "checked":
			t.Counts["checks of a virtual machine by itself"]++
		case word == "recovered" && n < saved:
			t.violate(history.Disk, line.At, "it had saved write %d, and after a boot found only %d", saved, n)
			saved = n
		case word == "recovered", word == "saved" && n == saved+1:
			saved = n
		case word == "broken" && strings.Contains(line.Text, "memory"):
			t.violate(history.Memory, line.At, "it printed %q", line.Text)
		case word == "broken":
			t.violate(history.Disk, line.At, "it printed %q", line.Text)
		default:
			t.violate(history.Stream, line.At, "after write %d, its console had %.80q", saved, line.Text)
			saved = max(saved, n)
		}
	}
}

// tokens wants a live token to work, and a revoked one not to. A fault may keep a call from being answered, but excuses no refusal.
func (t *trial) tokens() {
	for _, l := range t.Loans {
		switch {
		case l.Unused != "":
			if l.Refused || len(t.faultsIn(l.Span)) == 0 {
				t.violate(history.Tokens, l.From, "a live token could not be used: %s%s", l.Unused, t.describe(l.Span))
			}
		case l.Ended < l.Revoking.From:
			t.violate(history.Tokens, l.Ended, "a live token was cut off, with exit code %d%s", l.Exit, t.describe(l.Span))
		case l.Exit != history.ExitRefused:
			t.violate(history.Tokens, l.Ended, "`connect` with a revoked token ended with exit code %d%s", l.Exit, t.describe(l.Span))
		case l.Heard && l.LastUsed > l.Revoking.To+history.CutWithin:
			t.violate(history.Tokens, l.LastUsed, "a token worked %v after its revocation%s", l.LastUsed-l.Revoking.To, t.describe(l.Span))
		case l.Reopened:
			t.violate(history.Tokens, l.To, "a revoked token opened a connection%s", t.describe(l.Span))
		default:
			t.Counts["tokens cut off"]++
		}
	}
}
