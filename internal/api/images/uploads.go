package images

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	endUploadsEvery = time.Second

	// takenWithin is how long a private image waits for its desktop. Its sender asks for that at once, unless it has died.
	takenWithin = 10 * time.Minute
)

// uploading keeps this node's uploads of a name from being ended, until done is called.
func (s *Library) uploading(name string) (done func()) {
	s.Site.Do(func() { s.uploads = append(s.uploads, name) })
	return func() {
		s.Site.Do(func() {
			if i := slices.Index(s.uploads, name); i >= 0 {
				s.uploads = slices.Delete(s.uploads, i, i+1)
			}
		})
	}
}

// EndUploads has the site erase users' disks whose imports have failed, or whose senders have not come back. It returns when ctx ends.
func (s *Library) EndUploads(ctx context.Context) {
	for seen := map[ledger.Upload]time.Time{}; clock.Sleep(ctx, endUploadsEvery) == nil; {
		var over []ledger.Upload
		s.Site.Read(func(state *ledger.State) { over, seen = s.uploadsOver(state, seen, time.Now()) })
		for _, u := range over {
			_ = s.Site.Apply(ctx, ledger.EndUpload{Upload: u}) // another node has, or the next round tries again
		}
	}
}

// uploadsOver takes and returns when this node first saw each upload with its name. It is called on the loop.
func (s *Library) uploadsOver(state *ledger.State, before map[ledger.Upload]time.Time, now time.Time) (over []ledger.Upload, seen map[ledger.Upload]time.Time) {
	seen = map[ledger.Upload]time.Time{}
	for _, u := range state.Uploads {
		ended := state.Deserted(u) || u.Node == s.Self && !slices.Contains(s.uploads, u.Name)
		if state.Named(u) {
			if seen[u] = before[u]; seen[u].IsZero() {
				seen[u] = now
			}
			ended = now.Sub(seen[u]) >= takenWithin
		}
		if ended && !state.Claimed(u) {
			over = append(over, u)
		}
	}
	return over, seen
}
