package standby

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// An open copy takes RAM for its hashes. One that only exchanges have used is closed after this long.
const closeAfter = 15 * time.Second

// Config says what a Shelf works with.
type Config struct {
	Self  cluster.Node
	Dir   string
	Quota int64  // zero leaves standbys whatever disk the desktops do not need
	FS    vfs.FS // for the copies; nil means vfs.OS
	Site  *site.Handle
	Log   *slog.Logger

	// Dial opens a stream to another node's Serve.
	Dial func(context.Context, cluster.Node) (net.Conn, error)

	// WantLayers has the node get an image that a copy refers to, which the node that passed the copy has. It does not block.
	WantLayers func([]page.Hash)
}

// A Shelf holds its node's copies of desktops' memory, and keeps the node's standbys within their quota.
type Shelf struct {
	cfg     Config
	untidy  chan struct{}
	replans chan struct{}
	disks   atomic.Int64 // as in space
	used    atomic.Int64 // by standbys, at the last inventory

	mu    sync.Mutex
	slots map[string]*slot // by desktop
}

// OpenShelf finds the copies in its folder. It removes none until it is run.
func OpenShelf(cfg Config) (*Shelf, error) {
	s := &Shelf{cfg: cfg, untidy: make(chan struct{}, 1), replans: make(chan struct{}, 1), slots: map[string]*slot{}}
	if err := vfs.EnsureDir(vfs.OS, cfg.Dir); err != nil {
		return nil, err
	}
	folders, err := vfs.OS.List(cfg.Dir)
	for _, folder := range folders {
		name, id := copies.SplitFolder(folder)
		s.slot(name).state.id = id
	}
	return s, err
}

// Run keeps the copies where the ledger wants them, and the standbys within the quota, until ctx ends.
func (s *Shelf) Run(ctx context.Context) error {
	var g errgroup.Group
	for _, work := range []func(context.Context){s.tidy, s.mend, s.keepToQuota} {
		g.Go(func() error { work(ctx); return nil })
	}
	return g.Wait()
}

func (s *Shelf) slot(name string) *slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots[name] == nil {
		s.slots[name] = &slot{name: name, dir: s.cfg.Dir, fs: cmp.Or(s.cfg.FS, vfs.OS), log: s.cfg.Log.With("desktop", name), turn: make(chan struct{}, 1)}
	}
	return s.slots[name]
}

// find returns nil for a desktop that this node has never had anything to do with.
func (s *Shelf) find(name string) *slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.slots[name]
}

func (s *Shelf) all() []*slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.slots))
}

// Changed takes note of a record that has changed. It does not block, and does not keep the state.
func (s *Shelf) Changed(state *ledger.State, d *ledger.Desktop) {
	if s.find(d.Name) == nil && !slices.Contains(d.Copies(), s.cfg.Self) {
		return
	}
	s.disks.Store(state.Load(s.cfg.Self).Disks)
	if s.slot(d.Name).follow(planOf(state, d, s.cfg.Self)) {
		chans.Signal(s.untidy)
		chans.Signal(s.replans)
	}
}

// Take waits for sole use of a desktop's copy. That is the newest in the site, or empty if there is none.
func (s *Shelf) Take(ctx context.Context, name string, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	sl := s.slot(name)
	if m, release, err = s.take(ctx, sl, spec, img); err == nil && !sl.status().gathered {
		s.gather(ctx, sl, m, true)
	}
	return m, release, err
}

// TakeAsItIs is Take, but fetches nothing.
func (s *Shelf) TakeAsItIs(ctx context.Context, name string, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	return s.take(ctx, s.slot(name), spec, img)
}

func (s *Shelf) take(ctx context.Context, sl *slot, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	if err := sl.await(ctx); err != nil {
		return nil, nil, err
	}
	return s.lend(sl, spec, img)
}

// TakeIdle is Take, but returns no copy and no error if the copy is in use, and fetches nothing. A copy may
// still be read after its release, though its pages may then be found lost.
func (s *Shelf) TakeIdle(name string, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	if sl := s.slot(name); sl.try() {
		return s.lend(sl, spec, img)
	}
	return nil, nil, nil
}

// lend opens the copy for the holder of its turn. After an error the turn has been given back.
func (s *Shelf) lend(sl *slot, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	if m, err = sl.open(sized(spec)); err != nil {
		sl.release()
		return nil, nil, err
	}
	m.image.Store(img)
	sl.update(func(st *status) { st.lent = true })
	return m, func() {
		m.Hurry(false)
		if sl.release(); sl.status().duty == unwanted {
			chans.Signal(s.untidy)
		}
	}, nil
}

// Tree returns the hashes of a desktop's copy, even while that is in use. It returns nil if there is none to be opened.
func (s *Shelf) Tree(ctx context.Context, name string, spec ledger.Spec) *hashtree.Tree {
	if m, _ := s.find(name).view(ctx, sized(spec).ID); m != nil {
		if tree := m.Tree(); tree.Pages() == page.Count(spec.MemoryBytes) {
			return tree
		}
	}
	return nil
}

// Erase durably removes the copy of a deleted desktop. It fails while that is in use.
func (s *Shelf) Erase(name, id string) error {
	sl := s.slot(name)
	if sl.try() {
		if desktopOf(sl.status().id) == id {
			sl.remove()
		}
		sl.release()
	} else if desktopOf(sl.status().id) == id { // otherwise the turn is a later desktop's, perhaps for good
		return errors.New("its memory is in use")
	}
	return cmp.Or(os.RemoveAll(filepath.Join(s.cfg.Dir, copies.Folder(name, id))), vfs.OS.SyncDir(s.cfg.Dir))
}

// tidy removes the copies that are not wanted, and closes those that are idle, until ctx ends.
func (s *Shelf) tidy(ctx context.Context) {
	for rest(ctx, s.untidy) {
		s.makeRoom()
		for _, sl := range s.all() {
			if !sl.status().obsolete() && !sl.status().idle() || !sl.try() {
				continue
			}
			if st := sl.status(); st.obsolete() {
				sl.remove()
			} else if st.idle() {
				sl.close()
			}
			sl.release()
		}
	}
}

// rest waits for a second or for news, and reports whether to go on.
func rest(ctx context.Context, news <-chan struct{}) bool {
	select {
	case <-time.After(clock.UntilBeat(time.Second)):
	case <-news:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Close closes the copies, once nothing uses them.
func (s *Shelf) Close() {
	for _, sl := range s.all() {
		sl.close()
	}
}
