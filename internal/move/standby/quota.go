package standby

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// The free space is checked every second. A configured quota takes a walk of all the files, and is checked this often.
	checkQuotaEvery = 10 * time.Second

	// For this long, the files of a standby that has been evicted count as free, and one that could not be is passed over.
	evictionSettles = 30 * time.Second

	roomsWithin = 3 * time.Second
	maxSearches = 64
)

// askRoom begins a stream, and is answered with room.
type (
	askRoom struct{ Worth float64 }
	room    struct {
		Bytes      int64 // how much of the node's quota is unused
		Displacing int64 // the same once all that is worth clearly less had been given up
	}
)

// An eviction is a recent try to get a standby off this node.
type eviction struct {
	dirs []string
	at   time.Time
}

// keepToQuota evicts the standbys that take more disk than they may, until ctx ends. A standby must be in excess at two
// checks in a row, since space may be about to come free: another node may just have had the site give up a standby.
func (s *Shelf) keepToQuota(ctx context.Context) {
	recent := map[string]eviction{}
	var before []holding
	var idle idleness
	for checked := (time.Time{}); rest(ctx, nil); {
		idle = s.lapse(ctx, idle)
		if sp := s.space(); len(before) == 0 && sp.free >= sp.keptFree() && (sp.quota == 0 || time.Since(checked) < checkQuotaEvery) {
			continue
		}
		checked = time.Now()
		maps.DeleteFunc(recent, func(_ string, e eviction) bool { return time.Since(e.at) > evictionSettles })
		inv := s.inventoryAfter(recent)
		now := inv.excess()
		excess := slices.DeleteFunc(slices.Clone(now), func(h holding) bool { return !includes(before, h) })
		before = now
		if inv.bytes() > inv.quota() && s.shedOrphans(inv.holdings) {
			continue
		}
		discards := s.discards(ctx, excess)
		for i, h := range excess {
			if discards[i] != nil {
				s.evict(ctx, h, *discards[i], inv.disk < 0)
			} else {
				s.shed(h)
			}
			recent[h.record.Name] = eviction{h.dirs, time.Now()}
		}
	}
}

// shed gives up the memory of a standby whose disk must stay, since no recovery uses that. It reports whether there was any.
func (s *Shelf) shed(h holding) bool {
	sl := s.find(h.record.Name)
	if sl == nil || !sl.try() {
		return false
	}
	defer sl.release()
	st := sl.status()
	if !st.away || st.id == "" {
		return false
	}
	bytes := sizeOf(sl.path(st.id))
	sl.remove()
	sl.update(func(st *status) { st.gathered, st.pushed = true, pushed{to: st.heir, at: time.Now()} }) // so that it is not fetched again
	sl.log.Info("gave up the memory of a standby whose desktop cannot be found, for lack of disk", "bytes", bytes)
	return bytes > 0
}

func (s *Shelf) shedOrphans(holdings []holding) (freed bool) {
	for _, h := range holdings {
		freed = h.orphaned && s.shed(h) || freed
	}
	return freed
}

// inventoryAfter is inventory, such that no standby goes for space that is already being freed, and others go in place of those that cannot.
func (s *Shelf) inventoryAfter(recent map[string]eviction) inventory {
	freeing := map[string]int64{}
	for name, e := range recent {
		freeing[name] = sizeOf(e.dirs...)
	}
	inv := s.inventory()
	for i, h := range inv.holdings {
		if _, tried := recent[h.record.Name]; tried {
			inv.holdings[i].worth = pinned
			delete(freeing, h.record.Name)
		}
	}
	for _, bytes := range freeing {
		inv.disk, inv.lacking = inv.disk+bytes, inv.lacking-bytes
	}
	return inv
}

// discards returns the command that gives up each standby whose desktop can be found on a host.
// Any other has nil, since it may be the last copy of one whose site or disks have been lost (R2).
func (s *Shelf) discards(ctx context.Context, holdings []holding) []*ledger.Discard {
	found := make([]*ledger.Discard, len(holdings))
	var searches errgroup.Group
	searches.SetLimit(maxSearches)
	for i, h := range holdings {
		searches.Go(func() error {
			at, err := loop.Await(ctx, s.cfg.Site.Real, func(done func(directory.Located, error)) {
				s.cfg.Site.Agent.Directory().Vouch(h.record.Name, pki.TokenID{}, done)
			})
			if c, may := at.Eviction(h.record); err == nil && may {
				found[i] = &c
			}
			return nil
		})
	}
	_ = searches.Wait()
	return found
}

// evict passes this node's part of a standby to a node that has room, or that can make room by evicting a lesser one.
// Failing that, it has the site give up the standby. The ledger refuses either if the record has changed meanwhile.
//
// A disk that is overfull would be too full even with no standby. That is a fault of this node, which costs the site no standby while its other holders have room.
func (s *Shelf) evict(ctx context.Context, h holding, discard ledger.Discard, overfull bool) {
	d, log := h.record, s.cfg.Log.With("desktop", h.record.Name, "worth", h.worth, "bytes", h.bytes)
	rooms, roomyHolders := s.rooms(ctx, h.worth), 0
	for _, node := range d.Copies() {
		if rooms[node].Bytes > 0 {
			roomyHolders++
		}
		delete(rooms, node)
	}
	if to := taker(rooms, h.bytes); to != "" {
		err := s.cfg.Site.Apply(ctx, ledger.Shift{Name: d.Name, Term: d.Term, To: to})
		if err == nil {
			log.Info("passed a standby to another node, for lack of disk", "to", to)
		}
		if !errors.Is(err, ledger.ErrFull) {
			return
		}
	}
	if overfull && roomyHolders >= ledger.Replication-1 {
		return
	}
	if s.cfg.Site.Apply(ctx, discard) == nil {
		log.Info("gave up a standby, for lack of disk")
	}
}

// taker returns the node with the most unused room if that suffices, or else the one that could make the most, or else none.
func taker(rooms map[cluster.Node]room, bytes int64) (best cluster.Node) {
	for _, of := range []func(room) int64{func(r room) int64 { return r.Bytes }, func(r room) int64 { return r.Displacing }} {
		most := bytes
		for node, r := range rooms {
			if of(r) > most {
				best, most = node, of(r)
			}
		}
		if best != "" {
			break
		}
	}
	return best
}

// ownRoom is this node's answer to askRoom.
func (s *Shelf) ownRoom(worth float64) room {
	inv := s.inventory()
	return room{Bytes: inv.room(0), Displacing: inv.room(worth)}
}

// rooms asks the site's other nodes that take new copies. One that does not answer has no room.
func (s *Shelf) rooms(ctx context.Context, worth float64) map[cluster.Node]room {
	ctx, cancel := context.WithTimeout(ctx, roomsWithin)
	defer cancel()
	var nodes []cluster.Node
	s.cfg.Site.Read(func(state *ledger.State) {
		for name, n := range state.Nodes {
			if name != s.cfg.Self && n.Health == ledger.Up && !state.Removing(name) {
				nodes = append(nodes, name)
			}
		}
	})
	answers := make([]room, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if conn, err := s.dial(ctx, node, askRoom{worth}); err == nil {
				answers[i], _ = receive[room](conn)
			}
		})
	}
	asking.Wait()
	rooms := map[cluster.Node]room{}
	for i, node := range nodes {
		rooms[node] = answers[i]
	}
	return rooms
}

// Admits reports whether a new standby would fit at this node, or else at enough others, once all that are worth clearly less had been given up.
func (s *Shelf) Admits(ctx context.Context, worth float64, bytes int64) bool {
	return s.ownRoom(worth).Displacing >= bytes || s.CanMakeRoom(ctx, worth, bytes)
}

// CanMakeRoom reports whether each replica of a new standby would find a node, once all that are worth clearly less had been given up.
func (s *Shelf) CanMakeRoom(ctx context.Context, worth float64, bytes int64) bool {
	rooms := s.rooms(ctx, worth)
	rooms[s.cfg.Self] = s.ownRoom(worth)
	needed := min(len(rooms), ledger.Replication)
	maps.DeleteFunc(rooms, func(_ cluster.Node, r room) bool { return r.Displacing < bytes })
	return len(rooms) >= needed
}
