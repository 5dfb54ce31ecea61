// Package saves makes a node hold the copies of sleepers' memory that its site's ledger wants of it, and no others (Z2 of docs/dev/ownership.md).
//
// A node does one thing at a time for each desktop, and that lasts until the ledger has answered. So no copy is removed while a word that it is held is on its way.
package saves

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// After a failure a node waits for a time between these, which doubles.
const firstRetry, lastRetry = 250 * time.Millisecond, 8 * time.Second

// ErrGone means that every node which was asked has answered, and that no sound copy can be made from theirs.
var ErrGone = errors.New("no sound copy of its saved memory was left")

// A Key names a copy.
type Key struct {
	Name, ID string
	Root     page.Hash
}

// KeyOf returns that of the save which a site keeps for a desktop.
func KeyOf(d *ledger.Desktop) Key { return Key{d.Name, d.Spec.ID, d.Bed.Root} }

// A Store has a node's copies. Its methods are called on the loop and call done there. Only List may block.
type Store interface {
	// List returns the copies that an earlier daemon left.
	List() []Key

	// Write waits until a paused guest is still, and stores and verifies its memory.
	Write(d *ledger.Desktop, m guest.Control, done func(root page.Hash, err error))

	// Secure verifies the node's copy, which it fetches or mends from other nodes if need be.
	Secure(k Key, from []cluster.Node, done func(error))

	Remove(k Key, done func(error))
}

// A Keeper follows the ledger for one node.
type Keeper struct {
	node       *port.Node
	store      Store
	scrubEvery time.Duration
	desktops   map[string]*holding // that the node has a copy of, or work for
}

// A holding is what a node has of one desktop.
type holding struct {
	*Keeper
	name     string
	copies   []Key // that it may have
	sound    []Key // of those, all but the ones whose last check has failed
	writes   []func()
	busy     bool
	alarm    *loop.Alarm
	retry    time.Duration // zero unless the last try failed
	retryAt  clock.Time
	scrubAt  clock.Time
	lastRoot page.Hash
}

// Open finds the node's copies. It removes none until Start. A scrubEvery of zero means never. The store may be nil where no desktop sleeps.
func Open(node *port.Node, store Store, scrubEvery time.Duration) *Keeper {
	k := &Keeper{node: node, store: store, scrubEvery: scrubEvery, desktops: map[string]*holding{}}
	if store == nil {
		return k
	}
	for _, key := range store.List() {
		k.holding(key.Name).note(key, nil)
	}
	return k
}

// Start is called once the node has joined its site.
func (k *Keeper) Start() {
	for _, name := range slices.Sorted(maps.Keys(k.desktops)) {
		k.holding(name).reconcile()
	}
}

// Follow is told of each record that has changed.
func (k *Keeper) Follow(d *ledger.Desktop) {
	if k.desktops[d.Name] != nil || len(d.Bed.Holders) > 0 {
		k.holding(d.Name).reconcile()
	}
}

// Add calls write in its turn, to store a copy and return the command that tells the ledger of it. It calls done with the first error, or once that is applied.
func (k *Keeper) Add(name string, write func(written func(Key, ledger.Command, error)), done func(error)) {
	h := k.holding(name)
	h.writes = append(h.writes, func() {
		write(func(key Key, word ledger.Command, err error) {
			if key.Root != page.Absent {
				h.note(key, err)
			}
			h.tell(word, err, done)
		})
	})
	h.reconcile()
}

func (k *Keeper) holding(name string) *holding {
	h := k.desktops[name]
	if h == nil {
		h = &holding{Keeper: k, name: name}
		h.alarm, k.desktops[name] = loop.NewAlarm(k.node.Loop, h.reconcile), h
	}
	return h
}

// note follows a try at a copy, which may leave a file even if it fails. The next scrub is at a random time, so that those of a node which has restarted do not come together.
func (h *holding) note(key Key, err error) {
	h.copies, h.sound = append(without(h.copies, key), key), without(h.sound, key)
	if err == nil {
		h.sound = append(h.sound, key)
	}
	if h.scrubEvery > 0 {
		h.scrubAt = h.node.Now().Add(h.scrubEvery/2 + time.Duration(h.node.Rand.Int64N(int64(h.scrubEvery))))
	}
}

func without(keys []Key, key Key) []Key {
	return slices.DeleteFunc(keys, func(k Key) bool { return k == key })
}

func (h *holding) reconcile() {
	if h.busy || h.node.Joined() == 0 || h.desktops[h.name] != h {
		return
	}
	state, self, now := h.node.State(), h.node.Self, h.node.Now()
	d := state.Desktop(h.name)
	key := KeyOf(d)
	if key.Root != h.lastRoot {
		h.lastRoot, h.retry, h.retryAt = key.Root, 0, 0
	}
	wanted := len(d.Bed.Holders) > 0 && slices.Contains(state.Bedsides(d), self.Node)
	stale := slices.IndexFunc(h.copies, func(k Key) bool { return k != key || !wanted && !d.Bed.Has(self.Node) })
	held := slices.Contains(h.sound, key) && slices.Contains(d.Bed.Holders, self)
	switch {
	case stale >= 0 && now >= h.retryAt: // first, for its room
		h.remove(h.copies[stale])
	case len(h.writes) > 0:
		write := h.writes[0]
		h.busy, h.writes = true, h.writes[1:]
		write()
	case !wanted && stale < 0:
		if len(h.copies) == 0 {
			delete(h.desktops, h.name)
		}
	case now < h.retryAt:
		h.alarm.By(h.retryAt)
	case !held || h.scrubEvery > 0 && now >= h.scrubAt:
		h.secure(d, key)
	case h.scrubEvery > 0:
		h.alarm.By(h.scrubAt)
	}
}

func (h *holding) remove(key Key) {
	h.busy = true
	h.store.Remove(key, func(err error) {
		if h.sound = without(h.sound, key); err == nil {
			h.copies = without(h.copies, key)
		} else {
			h.node.Log.Error("cannot remove a desktop's saved memory", "desktop", h.name, "error", err)
		}
		h.end(err)
	})
}

func (h *holding) secure(d *ledger.Desktop, key Key) {
	h.busy = true
	h.store.Secure(key, h.node.State().SaveSources(d), func(err error) {
		var word ledger.Command = ledger.HoldSave{Name: h.name, Root: key.Root}
		switch h.note(key, err); {
		case err == nil:
			if slices.Contains(h.node.State().Desktop(h.name).Bed.Holders, h.node.Self) {
				h.end(nil)
				return
			}
		case KeyOf(h.node.State().Desktop(h.name)) != key:
			h.end(err)
			return
		case errors.Is(err, ErrGone):
			word = ledger.LoseSave{Name: h.name, Changed: d.Bed.Changed, Cause: ErrGone.Error()}
		case d.Dozing():
			word = ledger.FailDoze{Name: h.name, Doze: d.Doze.Index, Why: fmt.Sprintf("%s could not keep a copy of its memory: %v", h.node.Self.Node, err)}
		default:
			h.node.Log.Warn("cannot yet keep a copy of a desktop's saved memory", "desktop", h.name, "error", err)
			h.end(err)
			return
		}
		h.tell(word, nil, func(error) {})
	})
}

// tell ends a piece of work. Unless that has failed, it first proposes the word.
func (h *holding) tell(word ledger.Command, err error, done func(error)) {
	finish := func(err error) {
		done(err)
		h.end(err)
	}
	if err != nil {
		finish(err)
	} else {
		h.node.Propose(word, finish)
	}
}

func (h *holding) end(err error) {
	if h.busy = false; err == nil {
		h.retry, h.retryAt = 0, 0
	} else {
		h.retry = min(max(2*h.retry, firstRetry), lastRetry)
		h.retryAt = h.node.Now().Add(h.retry)
	}
	h.alarm.In(0)
}
