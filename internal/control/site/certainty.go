package site

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A quorum of unlisted replicas (Q1) has all that was acknowledged only if at most one of their disks has gone back.
// This file judges that by what a task has read of them. Each takes a replica as it was listed.

// returned returns the position of a replica that has been read, and is no longer listed.
func (e *task) returned(m cluster.Member) (store.Position, bool) {
	now := e.agent.ledger.Member(m.Node)
	p, read := e.failover.positions[now]
	return p, read && now != m
}

// readListed reports whether a replica has been read, and is still listed.
func (e *task) readListed(m cluster.Member) bool {
	_, read := e.failover.positions[m]
	return read && e.agent.ledger.Member(m.Node) == m
}

// assured reports whether all but one of the replicas are on the nodes, have been read, and are listed or have an operator's word that nothing speaks against (Q3).
func (e *task) assured(nodes []cluster.Node) bool {
	replicas := replicasRead(e.record)
	return len(replicas) == ledger.Replication && count(replicas, func(m cluster.Member) bool {
		_, returned := e.returned(m)
		sound := returned && e.agent.ledger.Assured(m.Node) && !e.readSpoiled(m) && !e.emptied(m) && !e.failover.strays[m.Node]
		return slices.Contains(nodes, m.Node) && (sound || e.readListed(m))
	}) >= len(replicas)-1
}

// entered returns a replica's last entry as its own logbook has it, and as it is known to the nodes that are no replicas, and to those that pass (D11).
func (e *task) entered(m cluster.Member, pass func(cluster.Member) bool) (own, heard clock.Time) {
	account, listed := e.failover.provenances[m.Node].Logbook, e.record.AsListed(m)
	heard = account.Recalled
	for _, other := range replicasRead(e.record) {
		if other != m && pass(other) {
			heard = max(heard, e.failover.provenances[other.Node].Logbook.Entries.Of(listed).At)
		}
	}
	return account.Entries.Of(listed).At, heard
}

// restored reports whether a replica is a copy of its files, or on a disk that has lost entries of its logbook.
func (e *task) restored(m cluster.Member) bool {
	_, returned := e.returned(m)
	own, heard := e.entered(m, func(cluster.Member) bool { return true })
	p := e.failover.provenances[m.Node]
	return returned && (p.Copied || p.Logbook.Skipped || own < heard || e.wentBack(m))
}

// wentBack reports whether a replica has had itself unlisted in an incarnation in which its node lost entries.
func (e *task) wentBack(m cluster.Member) bool {
	accounts := e.failover.provenances
	return m.Incarnation == 0 && (accounts[m.Node].Logbook.WentBack || slices.ContainsFunc(replicasRead(e.record), func(other cluster.Member) bool {
		return accounts[other.Node].Logbook.Entries.Of(e.record.AsListed(m)).WentBack
	}))
}

// unheard reports whether a replica ran on after another had last heard from it, and nothing shows yet whether it has gone back since.
func (e *task) unheard(m cluster.Member) bool {
	_, returned := e.returned(m)
	return returned && !e.restored(m) && slices.ContainsFunc(replicasRead(e.record), func(other cluster.Member) bool {
		own, heard := e.entered(m, func(o cluster.Member) bool { return o == other })
		return other != m && heard != 0 && own.Sub(heard) > logbook.InTouchWithin
	})
}

// awaitedListeners returns the silent nodes that could show two disks to have gone back (D11).
// Any of the site's own may have heard from them last, so none is spared. Those of other sites are, if the rest have said enough.
func (e *task) awaitedListeners() (silent []cluster.Node) {
	rec, state, replicas := e.record, e.agent.ledger.State, replicasRead(e.record)
	listed, restored := count(replicas, e.readListed), count(replicas, e.restored)
	if listed >= len(replicas)-1 || e.assured(ledger.NodesOf(replicas)) || restored >= 2 || !e.written() || state.Directory.Review.OperatorSaidNotRestored && !state.MayBeStale(rec) {
		return nil
	}
	open := 0
	for _, m := range replicas {
		account := e.failover.provenances[m.Node].Logbook
		if _, returned := e.returned(m); !returned || e.restored(m) {
			continue
		}
		awaited := account.Silent
		if (listed > 0 || account.Answered) && (!e.unheard(m) || e.attested(m)) {
			awaited = slices.DeleteFunc(slices.Clone(awaited), func(n cluster.Node) bool { return n.Site() != state.Site })
		}
		if len(awaited) > 0 {
			open, silent = open+1, append(silent, awaited...)
		}
	}
	if open+restored < 2 {
		return nil
	}
	slices.Sort(silent)
	return slices.Compact(silent)
}

// reconsider goes on reading the replicas of a provisional failover, until their listeners have answered or the desktop waits for nothing else.
func (e *task) reconsider() {
	rec, f, state := e.record, &e.failover, e.agent.ledger.State
	f.listeners = e.awaitedListeners()
	e.readReplicas()
	if state.MayBeStale(rec) {
		f.began = e.agent.now()
	}
	unread := slices.ContainsFunc(rec.Provisional, func(m cluster.Member) bool {
		_, read := f.positions[state.Member(m.Node)]
		return !read && !state.LockedOut(m.Node)
	})
	excused := state.Directory.Review.OperatorSaidNotRestored && !state.MayBeStale(rec)
	if sure := excused || !unread && len(f.listeners) == 0; sure || e.agent.now().Sub(f.began) > 2*logbook.RecallWithin {
		e.propose(ledger.Reconsider{Name: e.name, Epoch: rec.Epoch, Again: !sure || e.needsLeave() || count(rec.Provisional, e.restored) >= 2})
	}
	e.alarm.In(port.Repeat)
}

// emptied reports whether a replica has been begun again. One that is empty may also have had no write yet.
func (e *task) emptied(m cluster.Member) bool {
	floor := e.record.Floor
	if e.record.Attempt.Inbound() {
		floor = e.record.Attempt.Floor
	}
	p, returned := e.returned(m)
	listed := e.record.AsListed(m)
	wasFilled := e.failover.provenances[m.Node].Logbook.Entries.Of(listed).Filled >= floor.Term.Index
	return returned && floor != store.Position{} && (listed.Incarnation == 0 || p == store.Position{} && wasFilled)
}

// needsLeave reports whether two replicas are known to have lost what they had synced, which no operator has accepted yet (Q2).
// One who declares both lost has, and so has one who restores the whole site.
func (e *task) needsLeave() bool {
	replicas := replicasRead(e.record)
	lost := count(replicas, func(m cluster.Member) bool { return e.agent.ledger.LockedOut(m.Node) })
	gone := e.gone()
	restored := count(replicas, func(m cluster.Member) bool {
		p, _ := e.returned(m)
		return e.restored(m) && p != store.Position{}
	})
	left := slices.DeleteFunc(slices.Collect(maps.Keys(e.agent.ledger.Nodes)), e.agent.ledger.LockedOut)
	return gone >= 2 && gone > lost && restored < min(ledger.Replication, len(left)) && e.written()
}

// gone counts the replicas that are known to have lost what they had synced.
func (e *task) gone() int {
	return count(replicasRead(e.record), func(m cluster.Member) bool { return e.agent.ledger.LockedOut(m.Node) || e.restored(m) || e.emptied(m) })
}

// written reports whether the ledger or any replica shows that the desktop has had a write.
func (e *task) written() bool {
	return e.record.Floor != store.Position{} || slices.ContainsFunc(slices.Collect(maps.Values(e.failover.positions)), func(p store.Position) bool { return p != store.Position{} })
}

// readSpoiled reports whether a replica has been read, and has gone back or lags so far that it may have.
func (e *task) readSpoiled(m cluster.Member) bool {
	p, returned := e.returned(m)
	return returned && (m.Incarnation == 0 || p.Compare(e.record.Floor) < 0 || e.restored(m))
}

// copies counts the replicas that have come back as copies of their files.
func (e *task) copies() int {
	return count(e.record.Replicas, func(m cluster.Member) bool {
		return e.agent.ledger.Member(m.Node) != m && e.failover.provenances[m.Node].Copied
	})
}

// attested reports whether a replica's logbook ends where it did for a node that is not in question itself.
func (e *task) attested(m cluster.Member) bool {
	_, returned := e.returned(m)
	own, heard := e.entered(m, e.readListed)
	return returned && !e.readSpoiled(m) && heard != 0 && own.Sub(heard) <= logbook.InTouchWithin
}

// certainty judges the replicas that a failover has read.
func (e *task) certainty() ledger.Certainty {
	rec := e.record
	var sound []Provenance
	for _, m := range rec.Replicas {
		if _, returned := e.returned(m); returned && !e.readSpoiled(m) {
			sound = append(sound, e.failover.provenances[m.Node])
		}
	}
	switch listed, most := count(rec.Replicas, e.readListed), max(len(rec.Replicas)-1, 1); {
	case listed >= most || rec.Floor == store.Position{}: // the second has acknowledged no write
		return ledger.Sure
	case listed == 0 && len(sound) >= len(rec.Replicas)-1 && onePowerCut(sound):
		return ledger.Trusting
	case listed+count(rec.Replicas, e.attested) >= most:
		return ledger.Attested
	}
	return ledger.Doubtful
}

func count(members []cluster.Member, pass func(cluster.Member) bool) int {
	return len(members) - len(slices.DeleteFunc(slices.Clone(members), pass))
}
