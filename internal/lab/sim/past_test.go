package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// quickDays have four hours of two seconds.
var quickDays = snapshots.Schedule{Every: 2 * time.Second, Day: 8 * time.Second, Hourly: 3, Daily: 2, Weekly: 1}

// playPast plays a script under a schedule, while every copy of every snapshot is read and judged as it appears.
// At its end each that is due must be safe at two sites, and an erasure must leave none.
func playPast(t *testing.T, schedule snapshots.Schedule, sites []int, script func(stage)) {
	t.Helper()
	playOn(t, config{sites: sites, failoverAfter: shortFailover, keepStandbys: true, schedule: schedule, encode: true}, *plays, func(s stage) {
		s.net.listen(s.noteMoment)
		s.watchSnapshots(map[copyOf]bool{})
		script(s)
		s.rest()
		s.historyIsSafe()
		for _, d := range s.desktops {
			if d.exists() {
				d.remove()
			}
		}
		s.rest()
		s.await(restWithin, func() error { // a folder that a backup has brought back waits for a sweep
			for _, n := range s.present() {
				if i := slices.IndexFunc(s.desktops, n.holds); i >= 0 {
					return fmt.Errorf("%s has a folder of %s (%s)", n, s.desktops[i].name, s.desktops[i].id)
				}
			}
			return nil
		})
	})
}

type copyOf struct {
	*daemon
	id snapshots.ID
}

func (d *desktop) key() snapshots.Desktop { return snapshots.Desktop{Name: d.name, ID: d.id} }

func (n *node) snapshots(d *desktop) []snapshots.Snapshot {
	if n.daemon == nil || n.daemon.dead {
		return nil
	}
	return n.daemon.agent.Snapshots().Held(d.key())
}

func (d *desktop) holdersOf(id snapshots.ID) (nodes []cluster.Node) {
	for _, n := range d.w.present() {
		if slices.ContainsFunc(n.snapshots(d), func(s snapshots.Snapshot) bool { return s.ID == id }) {
			nodes = append(nodes, n.name)
		}
	}
	return nodes
}

func (w *world) watchSnapshots(read map[copyOf]bool) {
	for _, d := range w.desktops {
		for _, n := range w.nodes {
			for _, snap := range n.snapshots(d) {
				if c := (copyOf{n.daemon, snap.ID}); !read[c] {
					read[c] = true
					d.readSnapshot(n, snap, func(err error) { read[c] = err == nil })
				}
			}
		}
	}
	w.after(20*time.Millisecond, func() { w.watchSnapshots(read) })
}

// readSnapshot may fail, but must show nothing that is wrong.
func (d *desktop) readSnapshot(n *node, snap snapshots.Snapshot, done func(error)) {
	shelf := n.daemon.agent.Snapshots()
	n.daemon.post(func() {
		shelf.Read(d.key(), snap.ID, func(r *archive.Reader, err error) {
			var content []store.Block
			if err == nil {
				content, err = r.Get(blocks)
				r.Close()
			}
			if shelf.Failed(d.key(), snap.ID, err); err == nil {
				d.judgeSnapshot(n, snap, content)
			}
			done(err)
		})
	})
}

func (d *desktop) judgeSnapshot(on *node, snap snapshots.Snapshot, content []store.Block) {
	shows := func(disk datedDisk) bool {
		for i, b := range content {
			if _, err := disk.disk.find(i, b); err != nil {
				return false
			}
		}
		return true
	}
	known := d.past.snapshot(snap.ID)
	if known == nil {
		disks := append([]datedDisk{{disk: newHistory()}}, d.past.disks...)
		for len(disks) > 1 && disks[1].since.Before(snap.At) {
			disks = disks[1:]
		}
		if !slices.ContainsFunc(disks, shows) {
			d.w.failf("snapshot %s of %s on %s is not its disk at any moment since it was asked for", snap.Name, d.name, on)
		}
		d.w.logf(on, "SNAPSHOT %s (%d) of %s", snap.Name, snap.ID, d.name)
		known = &knownSnapshot{Snapshot: snap, content: content}
		d.past.snapshots = append(d.past.snapshots, known)
	}
	if !shows(datedDisk{disk: historyOf(known.content)}) {
		d.w.failf("snapshot %s of %s reads differently on %s", snap.Name, d.name, on)
	}
	known.safe = known.safe || len(d.holdersOf(snap.ID)) >= 2
}

// due returns the snapshots that must still exist.
func (d *desktop) due() (due []*knownSnapshot) {
	var all []snapshots.Snapshot
	for _, s := range d.past.snapshots {
		all = append(all, s.Snapshot)
	}
	slices.SortFunc(all, snapshots.NewestFirst)
	spent := d.w.schedule.Spent(d.id, all, nil)
	return slices.DeleteFunc(slices.Clone(d.past.snapshots), func(s *knownSnapshot) bool { return !s.safe || s.forfeit || slices.Contains(spent, s.ID) })
}

// copyOffSite stands for the renewal of an off-site copy.
func (d *desktop) copyOffSite() {
	for _, site := range slices.Concat(d.record.Standbys, d.w.roster.Sites()) {
		if site != d.record.Site && site != d.w.loss.site {
			d.copyDisk(site)
			return
		}
	}
}

// historyIsSafe waits until each snapshot that is due reads back from three nodes at each of two sites.
func (w *world) historyIsSafe() {
	for _, d := range w.desktops {
		defer func(was bool) { d.idle = was }(d.idle)
		d.idle = true
	}
	sound := map[copyOf]bool{}
	w.await(2*restWithin, func() (err error) {
		for _, d := range w.desktops {
			if !d.exists() {
				continue
			}
			d.copyOffSite()
			for _, snap := range d.due() {
				copies, full := map[cluster.Site]int{}, 0
				for _, name := range d.holdersOf(snap.ID) {
					if c := (copyOf{w.byName[name].daemon, snap.ID}); !sound[c] {
						d.readSnapshot(c.node, snap.Snapshot, func(err error) { sound[c] = err == nil })
					} else if copies[name.Site()]++; copies[name.Site()] == ledger.Replication {
						full++
					}
				}
				if full < 2 {
					err = fmt.Errorf("snapshot %s of %s is on %v, with sound copies at %v", snap.Name, d.name, d.holdersOf(snap.ID), copies)
				}
			}
		}
		return errors.Join(err, w.unrest())
	})
}

// atHost calls f on the loop of the desktop's host, if that is serving.
func (d *desktop) atHost(f func(*snapshots.Shelf)) {
	if n := d.w.byName[d.record.Host.Node]; n != nil && n.serving() {
		agent := n.daemon.agent
		n.daemon.post(func() {
			if agent.State().Desktop(d.name).Spec.ID == d.id {
				f(agent.Snapshots())
			}
		})
	}
}

func (d *desktop) askForSnapshot(done func(error)) snapshots.ID {
	id := snapshots.ID(d.w.next())
	d.atHost(func(shelf *snapshots.Shelf) {
		shelf.Take(d.name, snapshots.Snapshot{ID: id, Name: fmt.Sprint("s", id)}, done)
	})
	return id
}

// snapshot takes one, and waits until it is on two nodes.
func (s stage) snapshot() *knownSnapshot {
	id := s.d.askForSnapshot(s.must)
	s.until("the snapshot is on two nodes", 2*soon, func() bool { return s.d.past.snapshot(id) != nil && s.d.past.snapshot(id).safe })
	return s.d.past.snapshot(id)
}

func (d *desktop) deleteSnapshot(snap *knownSnapshot) {
	snap.forfeit = true
	d.atHost(func(shelf *snapshots.Shelf) { shelf.Delete(d.name, snap.ID, func(error) {}) })
}

func (d *desktop) rollBack(to *knownSnapshot) *order {
	return d.order(ledger.RollBack{Name: d.name, To: uint64(to.ID)})
}

func (w *world) rollbacksEnd() {
	w.heal()
	w.await(snapshots.RollbackPatience+restWithin, func() error {
		if slices.ContainsFunc(w.orders, func(o *order) bool { return !o.done }) || slices.ContainsFunc(w.desktops, func(d *desktop) bool { return d.exists() && d.record.RollingBack() }) {
			return errors.New("a rollback has not ended")
		}
		return nil
	})
}

// rollsBack returns the snapshot that undoes it.
func (s stage) rollsBack(to *knownSnapshot) *knownSnapshot {
	require.NoError(s, s.wait(s.d.rollBack(to)))
	return s.hasRolledBack()
}

func (s stage) hasRolledBack() *knownSnapshot {
	s.rollbacksEnd()
	require.Equal(s, ledger.RolledBack, s.d.record.Rollback.Stage)
	s.rest()
	return s.d.past.snapshot(snapshots.ID(s.d.record.Rollback.Undo))
}

// grow makes the disk larger, so much that its tree may get another level.
func (d *desktop) grow() {
	spec := d.record.Spec
	d.power(false)
	d.w.after(300*time.Millisecond, func() {
		d.order(ledger.SetHardware{Name: d.name, MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes + pick[int64](d.w, 1, 4000)*page.Size})
	})
	d.w.after(600*time.Millisecond, func() { d.power(true) })
}

// evict gives up a site's standby, if it has one.
func (d *desktop) evict(at cluster.Site) {
	if n := d.w.site(at)[0]; n.serving() {
		agent := n.daemon.agent
		n.daemon.post(func() { agent.Propose(ledger.Discard{Name: d.name, Term: agent.State().Desktop(d.name).Term}, nil) })
	}
}
