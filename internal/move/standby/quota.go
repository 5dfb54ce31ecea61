package standby

import (
	"cmp"
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	checkQuotaEvery = 10 * time.Second

	// A new standby displaces only those of less than this part of its worth. Equals would displace each other for ever.
	displaces = 0.9
)

// A holding is this node's part of one standby: a replica of its overlay, and on its keeper, its memory.
type holding struct {
	record *ledger.Desktop
	worth  float64
	bytes  int64
}

// Run removes the copies that are no longer wanted, and gives up standbys while they are over the quota, until ctx ends.
func (s *Shelf) Run(ctx context.Context) error {
	ticker := time.NewTicker(checkQuotaEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.wake:
			s.tidy()
		case <-ticker.C:
			for _, h := range evictions(s.holdings(), s.quota) {
				s.log.Info("giving up a standby, to stay within the quota", "desktop", h.record.Name, "worth", h.worth, "bytes", h.bytes)
				s.site.Do(func() { s.site.Agent.Propose(ledger.Discard{Name: h.record.Name, Term: h.record.Term}, nil) })
			}
		}
	}
}

// Admits reports whether a new standby would fit the quota once all that are worth clearly less had been given up.
func (s *Shelf) Admits(worth float64, bytes int64) bool {
	return admits(s.holdings(), s.quota, worth, bytes)
}

// Usage returns how many standbys this node holds a part of, the disk that they take, and the quota.
func (s *Shelf) Usage() (count int, bytes, quota int64) {
	for _, h := range s.holdings() {
		count, bytes = count+1, bytes+h.bytes
	}
	return count, bytes, s.quota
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
	s.site.Do(func() {
		agent := s.site.Agent
		for _, d := range agent.State().Desktops {
			if d.Presence == ledger.Away && slices.Contains(d.Copies(), agent.Self().Node) {
				holdings, dirs = append(holdings, holding{record: d, worth: d.WorthAt(time.Now())}), append(dirs, agent.Dir(d.Name, d.Spec.ID))
			}
		}
	})
	for i, h := range holdings {
		holdings[i].bytes = sizeOf(dirs[i]) + sizeOf(s.path(h.record.Name, h.record.Spec.ID))
	}
	return holdings
}

// sizeOf counts what it can find, since files come and go meanwhile.
func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
