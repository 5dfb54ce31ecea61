package check

import (
	"cmp"
	"slices"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// A sign shows that from some instant on, a cell had at least a version.
type sign struct {
	at      history.Instant
	version int
}

// latest returns the highest version among the signs, in order of time, that came by an instant.
func latest(signs []sign, by history.Instant) int {
	after, _ := slices.BinarySearchFunc(signs, by+1, func(s sign, at history.Instant) int { return cmp.Compare(s.at, at) })
	if after == 0 {
		return 0
	}
	return signs[after-1].version
}

func raise(signs []sign, at history.Instant, version int) []sign {
	if len(signs) > 0 && signs[len(signs)-1].version >= version {
		return signs
	}
	return append(signs, sign{at, version})
}

// disk lets a read return the last version that was acknowledged or read before it began, or a later one that was
// sent before it ended. Since a cell has one writer, its history is linearizable exactly if every read does.
func (t *trial) disk() {
	sent, known := map[int][]sign{}, map[int][]sign{}
	for _, a := range t.Accesses {
		for i, version := range a.Versions {
			if a.Write {
				sent[a.Cell+i] = raise(sent[a.Cell+i], a.From, version)
			}
		}
	}
	for _, a := range slices.SortedStableFunc(slices.Values(t.Accesses), func(a, b history.Access) int { return cmp.Compare(a.To, b.To) }) {
		if a.Err != "" {
			t.violate(history.Disk, a.From, "a request failed, where it should have waited: %s%s", a.Err, t.describe(a.Span))
			continue
		}
		t.Counts[map[bool]string{false: "disk reads", true: "disk writes"}[a.Write]]++
		if a.Export {
			t.Counts["disk reads by an export"]++
		}
		if a.Write && len(a.Versions) > 1 {
			t.Counts["disk writes of many blocks"]++
		}
		for i, version := range a.Versions {
			cell := a.Cell + i
			least, most := latest(known[cell], a.From), latest(sent[cell], a.To)
			if version == history.Zeros { // the first that may have been
				version = max((least+history.ZeroEvery-1)/history.ZeroEvery, 1) * history.ZeroEvery
			}
			if version < least || version > most {
				t.violate(history.Disk, a.From, "cell %d has version %d, and not one from %d to %d", cell, a.Versions[i], least, most)
				break
			}
			known[cell] = raise(known[cell], a.To, version)
		}
	}
}

// diskWaits judges only recovery, but in a long cut. At other times any node may be on the path of `disk serve`, and its requests have no limit of their own.
func (t *trial) diskWaits() {
	for _, a := range t.Accesses {
		if a.Length() <= freezeLimit || a.Export {
			continue
		}
		t.tally("long wait for a disk", a.Length())
		due, faults := a.From, t.faultsIn(a.Span)
		for _, f := range filter(faults, func(f history.Fault) bool { return !f.Kind.StallsSyncs() }) {
			if due = max(due, t.recovered(f)); f.Strikes(a.Via) { // the client's own machine
				due = max(due, f.To+bootLimit)
			}
		}
		if len(faults) > 1 {
			due = max(due, t.recoveredFromAll(faults))
		}
		cutOff := slices.ContainsFunc(t.everyFault, func(f history.Fault) bool { return f.Kind == history.LongCut && f.Holds(a.From) })
		if cutOff && len(t.Stops) > 0 && !slices.ContainsFunc(faults, func(f history.Fault) bool { return slices.ContainsFunc(append(t.hosts(a.Span), a.Via), f.Strikes) }) {
			t.violate(history.Wait, a.From, "a request for its disk took %v in a long cut, with no fault at its host%s", a.Length(), t.describe(a.Span))
		} else if a.To > due+bootLimit {
			t.violate(history.Recovery, a.From, "a request for its disk, through %s, took %v%s", a.Via, a.Length(), t.describe(a.Span))
		}
	}
}
