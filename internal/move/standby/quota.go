package standby

import (
	"cmp"
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

const (
	checkQuotaEvery = 10 * time.Second
	maxSearches     = 64

	// A new standby displaces only those of less than this part of its worth. Equals would displace each other for ever.
	displaces = 0.9
)

// A holding is this node's part of one standby: a replica of its overlay, and on its keeper and its heir, its memory.
type holding struct {
	record *ledger.Desktop
	worth  float64
	bytes  int64
}

// askRoom begins a stream, and is answered with room: how much of the node's quota is unused.
type (
	askRoom struct{}
	room    struct{ Bytes int64 }
)

// keepToQuota passes standbys that are over the quota to nodes that have room, or else gives them up, until ctx ends.
func (s *Shelf) keepToQuota(ctx context.Context) {
	for clock.Sleep(ctx, checkQuotaEvery) == nil {
		excess := evictions(s.holdings(), s.cfg.Quota)
		if len(excess) == 0 {
			continue
		}
		rooms := s.rooms(ctx)
		for _, h := range s.replaceable(ctx, excess) {
			d := h.record
			if to := roomiest(rooms, d); rooms[to] > h.bytes && s.cfg.Site.Apply(ctx, ledger.Shift{Name: d.Name, Term: d.Term, To: to}) == nil {
				s.cfg.Log.Info("passing a standby to another node, to stay within the quota", "desktop", d.Name, "to", to, "bytes", h.bytes)
				rooms[to] -= h.bytes
				continue
			}
			s.cfg.Log.Info("giving up a standby, to stay within the quota", "desktop", d.Name, "worth", h.worth, "bytes", h.bytes)
			_ = s.cfg.Site.Apply(ctx, ledger.Discard{Name: d.Name, Term: d.Term}) // or it is still over the quota at the next check
		}
	}
}

// replaceable returns the standbys whose desktops can be found. Any other may be the last copy of one whose site has been lost (R2).
func (s *Shelf) replaceable(ctx context.Context, holdings []holding) []holding {
	found := make([]bool, len(holdings))
	var searches errgroup.Group
	searches.SetLimit(maxSearches)
	for i, h := range holdings {
		searches.Go(func() error {
			_, err := loop.Await(ctx, s.cfg.Site.Real, func(done func(cluster.Node, error)) { s.cfg.Site.Agent.Find(h.record.Name, done) })
			found[i] = err == nil
			return nil
		})
	}
	_ = searches.Wait()
	var replaceable []holding
	for i, h := range holdings {
		if found[i] {
			replaceable = append(replaceable, h)
		}
	}
	return replaceable
}

// rooms returns the unused quota of the site's other nodes, of those that answer and take new copies.
func (s *Shelf) rooms(ctx context.Context) map[cluster.Node]int64 {
	ctx, cancel := context.WithTimeout(ctx, checkQuotaEvery)
	defer cancel()
	rooms := map[cluster.Node]int64{}
	s.cfg.Site.Read(func(state *ledger.State) {
		for name, n := range state.Nodes {
			if name != s.cfg.Self && n.Health == ledger.Up && !state.Removing(name) && state.Version >= ledger.MendsSince {
				rooms[name] = 0
			}
		}
	})
	for node := range rooms {
		if conn, err := s.dial(ctx, node, askRoom{}); err == nil {
			answer, _ := receive[room](conn)
			rooms[node] = answer.Bytes
		}
	}
	return rooms
}

// roomiest returns the node with the most room of those that have no part of a standby, if any has room.
func roomiest(rooms map[cluster.Node]int64, d *ledger.Desktop) (best cluster.Node) {
	for node, bytes := range rooms {
		if bytes > rooms[best] && !slices.Contains(d.Copies(), node) {
			best = node
		}
	}
	return best
}

// Admits reports whether a new standby would fit the quota once all that are worth clearly less had been given up.
func (s *Shelf) Admits(worth float64, bytes int64) bool {
	return admits(s.holdings(), s.cfg.Quota, worth, bytes)
}

// Usage returns how many standbys this node holds a part of, the disk that they take, and the quota.
func (s *Shelf) Usage() (count int, bytes, quota int64) {
	for _, h := range s.holdings() {
		count, bytes = count+1, bytes+h.bytes
	}
	return count, bytes, s.cfg.Quota
}

func admits(holdings []holding, quota int64, worth float64, bytes int64) bool {
	for _, h := range holdings {
		if h.worth >= worth*displaces {
			quota -= h.bytes
		}
	}
	return bytes <= quota
}

// evictions returns the least worth that must go. A standby saves the link about as many
// bytes as it takes on disk, so its size does not count. One that a move is using stays.
func evictions(holdings []holding, quota int64) []holding {
	slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(b.worth, a.worth) })
	for i, h := range holdings {
		if quota -= h.bytes; quota < 0 && h.worth < ledger.Coming {
			return holdings[i:]
		}
	}
	return nil
}

func (s *Shelf) holdings() []holding {
	var holdings []holding
	var dirs []string
	s.cfg.Site.Do(func() {
		agent := s.cfg.Site.Agent
		for _, d := range agent.State().Desktops {
			if d.Presence == ledger.Away && slices.Contains(d.Copies(), agent.Self().Node) {
				h := holding{record: d, worth: d.WorthAt(time.Now())}
				if agent.State().Orphaned(d) { // so that others go in its place
					h.worth = ledger.Coming
				}
				holdings, dirs = append(holdings, h), append(dirs, agent.Dir(d.Name, d.Spec.ID))
			}
		}
	})
	for i, h := range holdings {
		holdings[i].bytes = sizeOf(dirs[i]) + sizeOf(filepath.Join(s.cfg.Dir, site.Folder(h.record.Name, sized(h.record.Spec).ID)))
	}
	return holdings
}

// sizeOf counts what it can find, since files come and go meanwhile.
func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size() / max(int64(info.Sys().(*syscall.Stat_t).Nlink), 1) // a checkpoint shares its replica's files
			}
		}
		return nil
	})
	return bytes
}
