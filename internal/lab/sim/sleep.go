package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// A save is an empty file, whose name has the value of the memory. So it is lost, and comes back, with its node's disk.
var savesDir = path.Join(dataDir, "saves")

// A slumber is what the judge of a desktop knows of its sleep.
type slumber struct {
	dozed   bool          // since its last process was seen to run, so that its stop has no bound
	saved   uint64        // the memory that must come back, whatever becomes of any process or of one disk
	voided  uint64        // the last that must never run again
	latest  cluster.Epoch // in which the save has been seen
	woken   cluster.Epoch // that, once a Start has voided the save; a failover may be seen with it
	wakings int
}

func (d *desktop) sleep() *order { return d.order(ledger.Sleep{Name: d.name}) }
func (d *desktop) wake() *order  { return d.order(ledger.Rouse{Name: d.name, Why: "for a connection"}) }

func rootOf(memory uint64) page.Hash { return checksums(memory, page.Absent).Memory }
func memoryOf(root page.Hash) uint64 { return binary.BigEndian.Uint64(root[:]) }

// followSleep takes in the desktop's newest record.
func (d *desktop) followSleep() {
	rec, z := d.record, &d.slumber
	z.dozed = z.dozed || rec.Doze.Epoch == d.epoch && rec.Doze.Failed.After(wall(d.stoppedAt)) || rec.Dozing() || rec.Save != nil
	if d.running() != nil && !rec.Dozing() && rec.Save == nil { // the doze has ended before any pause
		z.dozed = false
	}
	switch {
	case rec.Save != nil && !rec.Dozing():
		if z.saved, z.latest = memoryOf(rec.Save.Memory), rec.Epoch; z.saved != d.memory && !d.w.doubtful {
			d.w.failf("Z1: the save of %s is not of its last memory", d.name)
		}
	case z.saved == 0:
	case z.saved != d.memory: // from a backup
		z.saved = 0
	case rec.WokeAt.After(wall(d.stoppedAt)):
		z.saved, z.woken = 0, z.latest
		z.wakings++
	default:
		if d.last != nil && !d.shutDown() && !d.atRisk && !d.w.doubtful && !d.w.savesAtRisk {
			d.w.failf("Z2: %s has lost its save: %q", d.name, rec.Outage.Cause)
		}
		z.saved, z.voided = 0, z.saved
	}
}

// checkWaking judges a process that is about to run.
func (d *desktop) checkWaking(p *process) {
	z := &d.slumber
	if host := p.node.daemon; z.saved != 0 && host != nil { // which acts on a record before it tells of it
		d.w.observe(host, host.agent.State().Desktop(d.name))
	}
	if p.memory != 0 && (p.memory == z.saved || p.memory == z.voided) {
		d.w.failf("Z3: %v continues from a save that is not void yet, or was given up", p)
	}
	if z.saved != 0 {
		d.w.failf("Z2: %v boots in place of its save", p)
	}
}

// hasSave reports whether the node's disk has a copy.
func (n *node) hasSave(k saves.Key) bool { return slices.Contains(n.saves(), k) }

func (n *node) saves() (keys []saves.Key) {
	if !n.w.saved {
		return nil
	}
	n.fs.SetHook(nil)
	defer n.fs.SetHook(n.diskFault)
	files, _ := n.fs.List(savesDir)
	for _, file := range files {
		var k saves.Key
		var memory uint64
		if _, err := fmt.Sscanf(strings.ReplaceAll(file, "_", " "), "%s %s %d save", &k.Name, &k.ID, &memory); err == nil && strings.HasSuffix(file, "_save") {
			k.Root = rootOf(memory)
			keys = append(keys, k)
		}
	}
	return keys
}

func savePath(k saves.Key) string {
	return path.Join(savesDir, fmt.Sprintf("%s_%s_%d_save", k.Name, k.ID, memoryOf(k.Root)))
}

// unbedded says why a sleeper's save is not on two disks, and on no others.
func (w *world) unbedded(rec *ledger.Desktop) error {
	holders := slices.DeleteFunc(slices.Clone(rec.Bed.Holders), func(m cluster.Member) bool {
		n := w.byName[m.Node]
		return n.incarnation != m.Incarnation || n.trouble.declaredLost || !n.hasSave(saves.KeyOf(rec))
	})
	if rec.Dozing() || rec.Save != nil && (len(holders) != ledger.SaveCopies || len(rec.Bed.Holders) != ledger.SaveCopies) {
		return fmt.Errorf("is dozing, or has its save on %v of %v", holders, rec.Bed.Holders)
	}
	return nil
}

// straySave names a copy that the node should not have.
func (n *node) straySave() error {
	for _, k := range n.saves() {
		if rec := n.daemon.agent.State().Desktop(k.Name); saves.KeyOf(rec) != k || !rec.Bed.Has(n.name) {
			return fmt.Errorf("%s still has a save of %s", n, k.Name)
		}
	}
	return nil
}

// A saveStore is a daemon's saves.Store.
type saveStore struct{ *daemon }

func (s saveStore) List() []saves.Key { return s.saves() }

func (s saveStore) Write(rec *ledger.Desktop, m guest.Control, done func(page.Hash, error)) {
	switch p := m.(*process); {
	case p.exited || p.resumed:
		s.later(0, func() { done(page.Absent, errors.New("the process is not paused")) })
	case !p.still():
		s.later(stillPoll, func() { s.Write(rec, m, done) })
	default:
		root := rootOf(p.memory)
		s.put(saves.Key{Name: rec.Name, ID: rec.Spec.ID, Root: root}, func(err error) { done(root, err) })
	}
}

func (s saveStore) put(k saves.Key, done func(error)) {
	var err error
	done, s.w.saved = s.using(k.ID, done), true
	s.later(s.w.between(time.Millisecond, 300*time.Millisecond), func() {
		s.Go(func() { err = cmp.Or(vfs.EnsureDir(s.fs, savesDir), vfs.WriteFile(s.fs, savePath(k), nil)) }, func() { done(err) })
	})
}

func (s saveStore) Secure(k saves.Key, from []cluster.Node, done func(error)) {
	done = s.using(k.ID, done)
	s.later(s.w.between(time.Millisecond, 50*time.Millisecond), func() {
		if err := s.find(k, from); err != nil {
			done(err)
		} else {
			s.put(k, done)
		}
	})
}

// find returns nil if this node or one that it reaches has a copy.
func (d *daemon) find(k saves.Key, from []cluster.Node) error {
	err := saves.ErrGone
	for _, name := range append([]cluster.Node{d.name}, from...) {
		if n := d.w.byName[name]; !n.awake() || d.w.net.severed(d.node, n) || d.w.net.severed(n, d.node) {
			err = fmt.Errorf("%s does not answer", n)
		} else if n.hasSave(k) {
			return nil
		}
	}
	return err
}

func (s saveStore) Remove(k saves.Key, done func(error)) {
	var err error
	s.Go(func() { err = s.removeSave(k) }, func() { done(err) })
}

func (d *daemon) removeSave(k saves.Key) error {
	return cmp.Or(d.fs.RemoveAll(savePath(k)), vfs.EnsureDir(d.fs, savesDir), d.fs.SyncDir(savesDir))
}

// using keeps an erasure from ending until done is called.
func (s saveStore) using(id string, done func(error)) func(error) {
	s.saving[id]++
	return func(err error) {
		s.saving[id]--
		done(err)
	}
}

// load makes the process in which a desktop boots or wakes.
func (d *daemon) load(rec *ledger.Desktop) (guest.Control, error) {
	if rec.Save == nil {
		return d.spawn(rec.Name, rec.Spec), nil
	}
	if err := d.find(saves.KeyOf(rec), d.agent.State().SaveSources(rec)); err != nil {
		return nil, err
	}
	p := d.spawn(rec.Name, rec.Spec)
	p.memory = memoryOf(rec.Save.Memory)
	return p, nil
}

// bed has a keeper store the save that a round has brought, and reports whether two of its site's nodes have it.
func (r *receiver) bed(m round) bool {
	rec := r.agent.State().Desktop(r.name)
	bedded := r.agent.State().Bedded(rec, m.save)
	if !r.bedding && (rec.Bed.Root != m.save || !rec.Bed.Has(r.node.name)) {
		r.bedding = true
		k := saves.Key{Name: r.name, ID: rec.Spec.ID, Root: m.save}
		r.agent.Saves().Add(r.name, func(written func(saves.Key, ledger.Command, error)) {
			saveStore{r.daemon}.put(k, func(err error) { written(k, ledger.SaveCame{Name: r.name, Term: m.term, Root: m.save}, err) })
		}, func(error) { r.bedding = false })
	}
	return bedded
}

// anySleep gives an order about sleep.
func (w *world) anySleep() {
	d := cmp.Or(w.named(pick(w, names...)), w.named(names[0]))
	switch {
	case d == nil:
	case (d.record.Save != nil || d.record.Dozing()) && w.chance(0.5):
		d.wake()
	case d.record.Asleep():
		d.move(d.anywhere())
	default:
		d.sleep()
	}
}

// fallAsleep lets about half of the desktops do so, while the world is at rest.
func (w *world) fallAsleep() {
	for _, d := range w.desktops {
		if d.exists() && w.chance(0.7) {
			pick(w, d.sleep, d.sleep, d.wake)()
		}
	}
	w.rest()
}
