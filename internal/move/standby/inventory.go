package standby

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A new standby displaces only those of less than this part of its worth. Equals would displace each other for ever.
const displaces = 0.9

// pinned is the worth of a standby that cannot be given up, so that others go in its place.
const pinned = 2 * ledger.Coming

// A holding is this node's part of one standby: a replica of its overlay, and on its keeper, its memory.
type holding struct {
	record *ledger.Desktop
	dirs   []string
	worth  float64
	bytes  int64

	orphaned bool
}

func includes(holdings []holding, h holding) bool {
	return slices.ContainsFunc(holdings, func(other holding) bool { return other.record.Name == h.record.Name })
}

// An inventory is what a node's standbys take and may take.
// Heirs' copies count as free space in it, since they are given up before any standby is.
type inventory struct {
	holdings []holding
	seconds  int64 // what the heir's copies of those standbys take besides
	disk     int64 // what the file system leaves to the holdings, which is negative if it is too full even without them
	lacking  int64 // of the free space below which desktops' writes are rationed
	limit    int64 // the configured quota, or zero
}

// quota returns what the holdings may take.
func (inv inventory) quota() int64 { return max(min(inv.disk, cmp.Or(inv.limit, unlimited)), 0) }

func (inv inventory) bytes() (sum int64) {
	for _, h := range inv.holdings {
		sum += h.bytes
	}
	return sum
}

// room returns what a new standby could take once all that are worth clearly less had been given up.
// The configured quota does not hold back a requested move.
func (inv inventory) room(worth float64) int64 {
	room := inv.quota()
	if worth >= ledger.Coming {
		room = inv.disk
	}
	for _, h := range inv.holdings {
		if h.worth >= worth*displaces {
			room -= h.bytes
		}
	}
	return room
}

// excess returns the standbys that must go, which are those of least worth, the least first. A standby saves the
// link about as many bytes as it takes on disk, so its size does not count. One that a move is using goes only for desktops' writes.
func (inv inventory) excess() []holding {
	holdings := slices.SortedFunc(slices.Values(inv.holdings), func(a, b holding) int { return cmp.Compare(a.worth, b.worth) })
	over, lacking := inv.bytes()-inv.quota(), inv.lacking
	for i, h := range holdings {
		if over <= 0 || h.worth == pinned || h.worth == ledger.Coming && lacking <= 0 {
			return holdings[:i]
		}
		over, lacking = over-h.bytes, lacking-h.bytes
	}
	return holdings
}

// inventory measures the node's standbys.
func (s *Shelf) inventory() inventory {
	inv := inventory{holdings: s.holdings(), limit: s.cfg.Quota}
	seconds := map[string]int64{}
	for _, sl := range s.secondCopies() {
		seconds[sl.name] = sizeOf(sl.path(sl.status().id))
		inv.disk += seconds[sl.name]
	}
	for i, h := range inv.holdings {
		second := seconds[h.record.Name]
		inv.holdings[i].bytes, inv.seconds = max(sizeOf(h.dirs...)-second, 0), inv.seconds+second
	}
	s.used.Store(inv.bytes() + inv.seconds)
	sp := s.space()
	inv.lacking = ledger.Space{Size: sp.size}.Floor() - sp.free - inv.disk
	inv.disk += inv.bytes() + sp.free - sp.keptFree()
	return inv
}

// holdings returns them without their bytes.
func (s *Shelf) holdings() (holdings []holding) {
	s.cfg.Site.Do(func() {
		agent := s.cfg.Site.Agent
		for _, d := range agent.State().Desktops {
			if d.Presence != ledger.Away || !slices.Contains(d.Copies(), agent.Self().Node) {
				continue
			}
			memory := filepath.Join(s.cfg.Dir, copies.Folder(d.Name, sized(d.Spec).ID))
			h := holding{record: d, dirs: []string{agent.Copies().Dir(d.Name, d.Spec.ID), memory}, worth: d.WorthAt(time.Now())}
			if h.orphaned = agent.State().Orphaned(d); d.Attempt != nil || h.orphaned {
				h.worth = pinned
			}
			holdings = append(holdings, h)
		}
	})
	return holdings
}

// Usage returns how many standbys this node holds a part of, the disk that they take, and how much they may take.
func (s *Shelf) Usage() (count int, bytes, quota int64) {
	inv := s.inventory()
	return len(inv.holdings), inv.bytes() + inv.seconds, inv.quota()
}

// sizeOf counts what it can find, since files come and go meanwhile.
func sizeOf(dirs ...string) (bytes int64) {
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					bytes += info.Size() / max(int64(info.Sys().(*syscall.Stat_t).Nlink), 1) // a checkpoint shares its replica's files
				}
			}
			return nil
		})
	}
	return bytes
}
