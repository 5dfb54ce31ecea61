package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Each running desktop has an heir: the peer that will run it if its host dies. A node is given a desktop only
// if it will still have the memory for all that it is heir to on any one other node. So a site whose nodes are
// all up can lose any one of them, and that is known without solving a packing problem when it happens.

// spareDisk is the part of a file system that is kept for the overlays on it to grow into.
const spareDisk = 20

// Load is what a node has been given.
type Load struct {
	Desktops int
	Memory   int64 // of the desktops that it runs or is about to
	Expected int64 // of those whose standbys it keeps
	Copies   int
	Disks    int64 // the full sizes of those copies
}

// A succession is a host and one of its desktops' heirs.
type succession struct{ host, heir cluster.Node }

// A pledge is the memory that an heir would need.
type pledge struct{ running, expected int64 }

// Space is the size of a node's file system, and how much of it was lately free. It is zero until the node has said.
type Space struct{ Size, Free int64 }

// Floor returns the free space below which desktops' writes are rationed. Half of it is never theirs, but is left for compaction.
func (s Space) Floor() int64 { return min(max(s.Size/256, 32<<20), s.Size/4, 1<<30) }

// Short reports whether less than the floor is free.
func (s Space) Short() bool { return s.Free < s.Floor() }

// SetSpace is a node's word about its own file system.
type SetSpace struct{ Space }

func (c SetSpace) apply(t *txn) error {
	n := t.Nodes[t.by.Node]
	grown := c.Free > n.Space.Free
	n.Space = c.Space
	if t.Nodes[t.by.Node] = n; grown { // it may have room for copies that found no node
		t.editAll(func(d *Desktop) bool {
			return d.Joining == "" && len(d.Replicas) > 0 && indexOf(d.Replicas, t.by.Node) < 0 && t.Degraded(d)
		}, func(*Desktop) {})
	}
	return nil
}

// Load returns what a node has been given.
func (s *State) Load(node cluster.Node) Load { return s.loads[node] }

// count adds a record to the loads, or with a sign of -1 takes it off.
func (s *State) count(d *Desktop, sign int) {
	if delete(s.deleted, d.Name); sign > 0 && d.Presence == Resident && d.Deletion != nil {
		s.deleted[d.Name] = true
	}
	if d.Site == Nowhere {
		s.forgotten += sign
	}
	for _, node := range d.Copies() {
		l := s.loads[node]
		l.Copies, l.Disks = l.Copies+sign, l.Disks+int64(sign)*d.Spec.DiskBytes
		if d.InUse() && d.Host.Node == node {
			l.Desktops += sign
		}
		s.loads[node] = l
	}
	host, memory := d.Host.Node, int64(sign)*d.memory()
	switch {
	case d.Attempt.Inbound():
		if s.hold(succession{d.Attempt.To, d.Heir}, pledge{running: memory}); d.Presence == Resident {
			s.hold(succession{host: host}, pledge{running: memory})
		}
	case d.homeless():
		s.hold(succession{host: d.Heir}, pledge{running: memory})
	case d.Presence == Resident:
		s.hold(succession{host, d.Heir}, pledge{running: memory})
	default:
		s.hold(succession{host, d.Heir}, pledge{expected: memory})
	}
}

// countClaim is count for a desktop that waits for its name.
func (s *State) countClaim(c Claim, sign int) {
	s.hold(succession{c.Host, c.Heir}, pledge{running: int64(sign) * (c.MemoryBytes + c.Overhead)})
}

func (s *State) hold(at succession, memory pledge) {
	if at.host == "" {
		return
	}
	l := s.loads[at.host]
	l.Memory, l.Expected = l.Memory+memory.running, l.Expected+memory.expected
	if s.loads[at.host] = l; at.heir == "" {
		return
	}
	p := s.pledges[at]
	if s.pledges[at] = (pledge{p.running + memory.running, p.expected + memory.expected}); s.pledges[at] == (pledge{}) {
		delete(s.pledges, at)
	}
}

// memory returns what the desktop needs at this site, or will if it comes.
func (d *Desktop) memory() int64 {
	if !phases[d.Phase()].seated || d.Attempt.Inbound() && d.Attempt.Stopped && d.Save == nil && d.Attempt.History.Save == nil {
		return 0
	}
	return d.Spec.MemoryBytes + d.Overhead
}

// overhead returns what a desktop that is admitted now is charged beside its memory.
func (s *State) overhead(spec Spec) int64 {
	if !s.Guarded() {
		return 0
	}
	return Overhead(spec.Guest, spec.MemoryBytes)
}

// Overhead returns what a kind of guest is charged beside its memory: for a virtual machine, its emulator's heap
// and code cache, and its supervisor. Stored entries replay through it, so a change needs a new protocol version.
func Overhead(guest string, memory int64) int64 {
	if guest != "qemu" {
		return 0
	}
	return 96<<20 + min(max(memory/16, 32<<20), 1<<30)
}

// homeless reports whether the desktop waits for a node to run on. Its memory is held at its heir meanwhile.
func (d *Desktop) homeless() bool { return d.Recovering() || d.Crowded }

// Free returns the memory that a node has for failovers.
func (s *State) Free(node cluster.Node) int64 { return s.Nodes[node].Memory - s.loads[node].Memory }

// mayFail reports whether the site could fail a node over. With fewer nodes up, the room kept for that is in use.
func (s *State) mayFail() bool {
	up := 0
	for _, n := range s.Nodes {
		if n.Health == Up {
			up++
		}
	}
	return up >= Replication
}

// fits reports whether a node could run one more desktop, and still be heir to all that it is.
func (s *State) fits(node cluster.Node, memory int64) bool {
	var kept int64
	mayFail := s.mayFail()
	for host, n := range s.Nodes {
		if mayFail || n.Health != Up {
			kept = max(kept, s.pledges[succession{host, node}].running)
		}
	}
	return memory == 0 || memory+kept <= s.Free(node)
}

// inherits reports whether an heir could take over one more of a host's desktops.
func (s *State) inherits(at succession, memory int64) bool {
	return memory == 0 || memory+s.pledges[at].running <= s.Free(at.heir)
}

// storing returns the test of whether a node's disk has room for another copy of a desktop's, which takes the given bytes at first.
func (s *State) storing(spec Spec, bytes int64) func(cluster.Node) bool {
	return func(node cluster.Node) bool {
		space := s.Nodes[node].Space
		if s.Version > firstVersion && space.Short() {
			return false
		}
		return space.Size == 0 || space.Free-bytes >= min(space.Size/spareDisk, s.loads[node].Disks+spec.DiskBytes)
	}
}

// Relief returns which of its neighbours should store a layer of up to so many bytes in a node's place, if any.
// That is the one with the most room, if the node's own disk is slow, or may be too small and has clearly less.
func (s *State) Relief(node cluster.Node, neighbours []cluster.Node, bytes int64) cluster.Node {
	spare := func(n cluster.Node) int64 { return s.Nodes[n].Space.Free - s.Nodes[n].Space.Floor() }
	if neighbours = slices.DeleteFunc(slices.Clone(neighbours), s.SlowToStore); len(neighbours) == 0 {
		return ""
	}
	best, own := slices.MaxFunc(neighbours, func(a, b cluster.Node) int { return cmp.Compare(spare(a), spare(b)) }), s.Nodes[node].Space
	if s.SlowToStore(node) || own.Size > 0 && spare(node) < bytes+own.Floor() && spare(best) > spare(node)+own.Floor()/2 {
		return best
	}
	return ""
}

func (s *State) errNoMemory(memory int64) error {
	return fmt.Errorf("site %s %w: no node that may take the desktop has %s of memory free", s.Site, ErrFull, size(memory))
}

func (s *State) errNoHeir(memory int64) error {
	return fmt.Errorf("site %s %w: with another desktop of %s, it would lack the memory to fail a node over", s.Site, ErrFull, size(memory))
}

func (s *State) errNoDisk(node cluster.Node) error { return s.ErrTooLittle(node, s.Nodes[node].Space) }

// ErrTooLittle refuses a copy for want of space on a node.
func (s *State) ErrTooLittle(node cluster.Node, space Space) error {
	return fmt.Errorf("site %s %w: %s has %s of %s of disk free, which is too little for another copy", s.Site, ErrFull, node, size(space.Free), size(space.Size))
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// ErrIfNoFailover says if the nodes that stay, less one more unless it is empty, lack the memory to lose any one of them.
// It never refuses desktops that could be packed. Among those of several sizes, it may pass some that could not.
func (s *State) ErrIfNoFailover(leaving cluster.Node) error {
	var left []int64 // the memory of each node that stays, but the largest
	for node, n := range s.Nodes {
		if node != leaving && n.Health != Lost && !s.Removing(node) {
			left = append(left, n.Memory)
		}
	}
	slices.Sort(left)
	left = left[:max(len(left)-1, 0)]
	running := map[int64]int64{} // by size
	for _, d := range s.Desktops {
		if d.Presence == Resident && d.memory() > 0 {
			running[d.memory()]++
		}
	}
	var used, all, count int64
	for _, memory := range left {
		all += memory
	}
	packs := true
	for _, each := range slices.Backward(slices.Sorted(maps.Keys(running))) {
		var places int64
		for _, memory := range left {
			places += memory / each
		}
		used, count = used+each*running[each], count+running[each]
		packs = packs && count <= places
	}
	if packs && used <= all {
		return nil
	}
	return fmt.Errorf("site %s %w: if one of the nodes that stay failed, its %d running desktops with %s of memory would not fit on the other %d, which have %s: "+
		"add a node, or stop or move desktops", s.Site, ErrFull, count, size(used), len(left), size(all))
}
