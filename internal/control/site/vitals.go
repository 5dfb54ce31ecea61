package site

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// vitals connects the node's health monitor to its ledger.
type vitals struct {
	agent       *Agent
	monitor     *health.Monitor
	urgency     urgency
	proposing   bool
	probeFailed atomic.Bool
	leasedAt    atomic.Int64 // for the probe
	unchecked   []string     // desktops, in this round
}

func startVitals(a *Agent) *vitals {
	v := &vitals{agent: a}
	if !a.stopped.IsZero() { // in case this daemon stops before it has joined
		v.leasedAt.Store(a.stopped.Add(-health.ProbedWithin).UnixNano())
	}
	v.monitor = health.Start(health.Config{
		Loop: cmp.Or(a.cfg.LeaseLoop, a.cfg.Loop), Send: a.Send, Partners: v.partners, Sync: v.sync, Waiting: v.waiting, Report: v.report,
		Space: func() ledger.Space { return a.space }, Failing: func() bool { return v.probeFailed.Load() || a.DiskError() != nil },
		Leased: a.leasedFor,
	})
	a.cfg.Loop.After(checkEvery, v.check)
	return v
}

// checkEvery is the time between looks at checkAtOnce replicas' files.
const checkEvery, checkAtOnce = time.Second, 16

func (v *vitals) check() {
	v.agent.cfg.Loop.After(loop.UntilPoll(v.agent.cfg.Loop, checkEvery), v.check)
	if len(v.unchecked) == 0 {
		v.unchecked = slices.Sorted(maps.Keys(v.agent.desktops))
	}
	count := min(len(v.unchecked), checkAtOnce)
	for _, name := range v.unchecked[:count] {
		if r := v.agent.Replica(name); r != nil {
			r.Check()
		}
	}
	v.agent.folders.RenewImprints(v.unchecked[:count])
	v.unchecked = v.unchecked[count:]
}

// partners returns the next nodes in the site's order that are well.
func (v *vitals) partners() []cluster.Node {
	nodes := v.agent.cfg.Roster.Nodes(v.agent.site())
	i := slices.Index(nodes, v.agent.cfg.Self.Node)
	nodes = slices.DeleteFunc(slices.Concat(nodes[i+1:], nodes[:max(i, 0)]), func(n cluster.Node) bool {
		return v.agent.ledger.Nodes[n].Health != ledger.Up || v.agent.ledger.Ailing(n)
	})
	return nodes[:min(len(nodes), health.Partners)]
}

// The probe's file begins with the date at which the node last held its lease, in Unix nanoseconds, or zero.
func probePath(dir string) string { return path.Join(dir, "probe") }

// probeRan is the offset in that file of the date at which it was written.
const probeRan = 8

// lastStopped returns the latest date at which an earlier daemon can have held the lease, or zero. It blocks.
func lastStopped(cfg Config) time.Time {
	content, _ := vfs.ReadFile(cfg.FS, probePath(cfg.Dir))
	if len(content) != page.Size || binary.LittleEndian.Uint64(content) == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(binary.LittleEndian.Uint64(content))).Add(health.ProbedWithin).UTC()
}

// diskWorks reports whether the probe's file can be read, written and synced. It blocks.
func diskWorks(cfg Config) bool {
	content, err := vfs.ReadFile(cfg.FS, probePath(cfg.Dir))
	return (err == nil || errors.Is(err, fs.ErrNotExist)) && vfs.WriteFile(cfg.FS, probePath(cfg.Dir), content) == nil
}

// sync blocks. Like the ledger, it waits behind no replica. A disk that fails is reported by those who need it.
func (v *vitals) sync() {
	name := probePath(v.agent.cfg.Dir)
	f, err := v.agent.cfg.LedgerFS.Open(name)
	if err != nil {
		if f, err = v.agent.cfg.LedgerFS.Create(name); err != nil {
			return
		}
		_ = v.agent.cfg.LedgerFS.SyncDir(v.agent.cfg.Dir)
	}
	defer f.Close()
	content := make([]byte, page.Size)
	binary.LittleEndian.PutUint64(content, uint64(v.leasedAt.Load()))
	binary.LittleEndian.PutUint64(content[probeRan:], uint64(v.agent.cfg.Loop.Wall().UnixNano()))
	if _, err = f.WriteAt(content, 0); err == nil {
		_, err = f.ReadAt(content, 0)
	}
	v.probeFailed.Store(err != nil || f.Sync() != nil)
}

func (v *vitals) waiting() (longest time.Duration) {
	for _, d := range v.agent.desktops {
		if d.held.Replica() != nil {
			longest = max(longest, d.held.Replica().Waiting())
		}
	}
	return longest
}

func (v *vitals) report(ailment ledger.Ailment) {
	if v.agent.Current() {
		v.leasedAt.Store(v.agent.cfg.Loop.Wall().UnixNano())
	}
	if v.agent.joined == 0 {
		return
	}
	self := v.agent.cfg.Self.Node
	v.agent.followHoldups()
	ailment = v.urgency.weigh(v.agent, ailment)
	if !v.proposing && ailment != v.agent.ledger.Nodes[self].Ailment {
		if ailment.Cause == "" {
			v.agent.cfg.Log.Info("this node has recovered")
		} else {
			v.agent.cfg.Log.Warn("this node is ailing", "cause", ailment.Cause, "reading", ailment.Reading, "shared", ailment.Shared, "lasting", ailment.Lasting)
		}
		v.proposing = true
		v.agent.Propose(ledger.SetAilment{Ailment: ailment}, func(error) { v.proposing = false })
	}
	// Every lease and every entry waits for the leader's port and processor. None waits for its disk, but only another leader can give its vote to a spare.
	// It stays while it is timing a silent node, so as not to put off that node's failover.
	if ailment.Cause != "" && !ailment.Shared && !ailment.OfDisk() || v.agent.failureDetector.fitness(self) == consensus.Unfit {
		nodes := v.agent.cfg.Roster.Nodes(v.agent.site())
		timing := slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n != self && v.agent.ledger.Nodes[n].Health == ledger.Down })
		if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n != self && v.agent.orderRunner.mayLead(n) }); i >= 0 && !timing {
			v.agent.member.HandOver(nodes[i])
		}
	}
}

// SlowDisk reports whether this node's disk is far slower than its site's others.
func (h *Handle) SlowDisk() (slow bool) {
	h.Do(func() {
		self := h.Agent.cfg.Self.Node
		slow = h.Agent.ledger.Ailing(self) && h.Agent.ledger.Nodes[self].Ailment.Cause == ledger.SlowDisk
	})
	return slow
}

// DiskHangs reports whether this node's disk has stopped answering.
func (h *Handle) DiskHangs() (hangs bool) {
	h.Do(func() { hangs = h.Agent.vitals.monitor.DiskHangs() })
	return hangs
}

// DiskAils reports whether this node's disk hangs, or the site avoids the node for it.
func (h *Handle) DiskAils() (ails bool) {
	h.Do(func() {
		self := h.Agent.cfg.Self.Node
		ails = h.Agent.vitals.monitor.DiskHangs() || h.Agent.ledger.Ailing(self) && h.Agent.ledger.Nodes[self].Ailment.OfDisk()
	})
	return ails
}
