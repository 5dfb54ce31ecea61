package snapshots

import (
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// tendEvery is how often a node looks over its albums. It does nothing for one that has not changed.
const tendEvery = 2 * time.Second

// ErrNoSnapshot means that a node does not have the snapshot that was asked for.
var ErrNoSnapshot = archive.ErrNoMoment

// A Port is what a Shelf needs of the rest of the node.
type Port interface {
	// Writer returns that of a desktop which this node hosts, under a lease and with no attempt open, once it has had a write acknowledged.
	Writer(name string) *replica.Writer

	// Cramped says that a rollback waits for room on this node's disk. It holds for a second.
	Cramped(name string)

	// Find calls done with the node that answers for a desktop.
	Find(name string, done func(cluster.Node, error))
}

// Config says what a Shelf works with.
type Config struct {
	FS        vfs.FS
	ReserveFS vfs.FS // FS with a claim on the last of its space
	Dir       string // the node's data folder
	Folders   *copies.Folders
	Schedule  Schedule
	Ship      Ship // may be nil

	// Measure, unless it is nil, returns the size and the free space of a folder's file system. It blocks.
	Measure func(dir string) (size, free int64, _ error)

	// ScrubEvery is how often each album is read through for rot. Zero means never.
	ScrubEvery time.Duration

	// Speaks, unless it is nil, returns the protocol version that a node was last heard to speak, or zero.
	Speaks func(cluster.Node) int
}

// A Desktop is one of those that have had a name.
type Desktop struct{ Name, ID string }

// A Shelf is all that a node has of snapshots, and does for them.
type Shelf struct {
	node  *port.Node
	port  Port
	cfg   Config
	alarm *loop.Alarm

	albums    map[string][]*album // by name
	curators  map[string]*curator
	surveys   map[uint64]*survey // by round
	loans     map[loanKey]*loan
	fetching  map[pool]int
	taking    int // scheduled snapshots
	settling  bool
	scrubbing bool
	closing   bool // the site is drained, and its desktops have left
	lostSites int
	space     space
	sent      int64 // bytes of parts, to other sites

	spent    map[cluster.Node]spending
	advanced clock.Time // when a rollback last reached a stage on its way
}

// Open lists the node's albums. It blocks.
func Open(node *port.Node, p Port, cfg Config) (*Shelf, error) {
	s := &Shelf{
		node: node, port: p, cfg: cfg,
		albums: map[string][]*album{}, curators: map[string]*curator{}, surveys: map[uint64]*survey{}, loans: map[loanKey]*loan{}, fetching: map[pool]int{},
		space: space{thinned: map[Desktop]int64{}}, spent: map[cluster.Node]spending{},
	}
	s.alarm = loop.NewAlarm(node.Loop, s.tend)
	folders, err := cfg.FS.List(s.dir())
	for _, folder := range folders {
		if name, id := copies.SplitFolder(folder); name != "" {
			s.albums[name] = append(s.albums[name], &album{Shelf: s, Desktop: Desktop{name, id}})
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return s, err
}

func (s *Shelf) dir() string { return path.Join(s.cfg.Dir, DirName) }

// Schedule returns the one that the node goes by.
func (s *Shelf) Schedule() Schedule { return s.cfg.Schedule }

// Start is called once, when the daemon has joined its site.
func (s *Shelf) Start() { s.tend() }

func (s *Shelf) all() (all []*album) {
	for _, name := range slices.Sorted(maps.Keys(s.albums)) {
		all = append(all, s.albums[name]...)
	}
	return all
}

func (s *Shelf) tend() {
	if s.node.Joined() == 0 || len(s.albums) == 0 {
		return
	}
	s.alarm.In(tendEvery)
	s.followDrain()
	for _, a := range s.all() {
		a.tend()
	}
}

// FollowDesktop is called with each record that has changed.
func (s *Shelf) FollowDesktop(rec *ledger.Desktop) {
	for _, a := range s.albums[rec.Name] {
		a.tend()
	}
	s.announceErasure(rec)
	if s.curators[rec.Name] != nil || s.cfg.Schedule.Every != 0 || rec.Revival.Epoch != 0 || rec.RollingBack() || s.album(Desktop{rec.Name, rec.Spec.ID}) != nil {
		if c := s.curator(rec.Name); c != nil {
			c.follow()
		}
	}
}

// Follow is called after each change to the ledger.
func (s *Shelf) Follow() {
	if lost := len(s.node.State().LostSites); lost != s.lostSites {
		s.lostSites = lost
		for _, name := range slices.Sorted(maps.Keys(s.curators)) {
			s.curators[name].stir(s.spread())
		}
	}
}

// spread returns a wait for what may be asked of all a node's desktops at once.
func (s *Shelf) spread() time.Duration {
	return time.Duration(s.node.Rand.Int64N(int64(len(s.curators)+1) * int64(20*time.Millisecond)))
}

// Receive takes this package's messages, and ignores any other.
func (s *Shelf) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Ask:
		s.answer(from, msg)
	case Holds:
		if v := s.surveys[msg.Round]; v != nil {
			v.heard(from, msg)
		}
	case Order:
		s.obey(from, msg)
	case Nudge:
		if c := s.curator(msg.Name); c != nil && c.ID == msg.ID {
			c.nudged(from)
		} else if s.knowsErased(msg.Desktop) {
			s.node.Send(from, Erased(msg))
		} else if c != nil && !s.speaksBelow(from, ledger.Version7) {
			s.node.Send(from, Disowned(msg))
		}
	case Disowned:
		if a := s.album(msg.Desktop); a != nil {
			a.disowned++
		}
	case AskDeletions:
		s.tellDeletions(from, msg)
	case Deletions:
		s.deletionsCame(from, msg)
	case Erased:
		s.erased(msg.Desktop)
	case AskPart:
		s.lend(from, msg)
	case Part:
		if f, r := s.awaiting(from, msg.Ticket); f != nil {
			f.came(r, msg)
		}
	case NoPart:
		if f, r := s.awaiting(from, msg.Ticket); f != nil {
			f.declined(r, msg.Yet)
		}
	}
}

// album returns nil if the node has none of the desktop's.
func (s *Shelf) album(d Desktop) *album {
	if i := slices.IndexFunc(s.albums[d.Name], func(a *album) bool { return a.ID == d.ID }); i >= 0 {
		return s.albums[d.Name][i]
	}
	return nil
}

// newAlbum is album, but begins one if need be.
func (s *Shelf) newAlbum(d Desktop) *album {
	a := s.album(d)
	if a == nil {
		a = &album{Shelf: s, Desktop: d}
		s.albums[d.Name] = append(slices.Clip(s.albums[d.Name]), a)
		a.loaded(func() {})
		s.alarm.In(tendEvery)
	}
	return a
}

// Has reports whether the node may have anything of a desktop's snapshots. Deletions count only once the desktop has ended, since they are kept until then.
func (s *Shelf) Has(name, id string) bool {
	a := s.album(Desktop{name, id})
	return a != nil && (a.archive == nil || a.ending || len(a.held) > 0 || a.tally.Count == 0 || s.node.State().Ended(name, id))
}

// Holds reports whether the node has a snapshot.
func (s *Shelf) Holds(d Desktop, id ID) bool { return s.album(d).holds(id) }

// Sound returns the name's desktop of which the node has all the snapshots, with no damage that it knows of.
func (s *Shelf) Sound(name string, ids []ID) (Desktop, bool) {
	for _, a := range s.albums[name] {
		if !slices.ContainsFunc(ids, func(id ID) bool { return !a.holds(id) || slices.Contains(a.suspect, id) }) {
			return a.Desktop, true
		}
	}
	return Desktop{}, false
}

// Spec returns the desktop's latest that the site knows of, or else the one that the node has stored with its snapshots.
func (s *Shelf) Spec(d Desktop) (spec ledger.Spec) {
	if known := s.node.State().Desktop(d.Name).Spec; known.ID == d.ID && known.MemoryBytes > 0 {
		spec = known
	} else if a := s.album(d); a != nil {
		spec = a.note.Spec
	}
	return spec
}

// Layers returns those beneath the node's snapshots, which outlive the standby that the ledger would keep them for.
func (s *Shelf) Layers() (layers []page.Hash) {
	for _, a := range s.all() {
		if len(a.held) > 0 && !s.node.State().Ended(a.Name, a.ID) {
			layers = append(layers, a.note.Spec.Layers...)
		}
	}
	return layers
}

// Held returns the node's snapshots of a desktop, newest first.
func (s *Shelf) Held(d Desktop) []Snapshot {
	if a := s.album(d); a != nil {
		return a.held
	}
	return nil
}

// Latest returns the node's newest snapshot of each desktop that has had a name, by the desktop's ID.
func (s *Shelf) Latest(name string) map[string]Snapshot {
	latest := map[string]Snapshot{}
	for _, a := range s.albums[name] {
		if len(a.held) > 0 {
			latest[a.ID] = a.held[0]
		}
	}
	return latest
}

// Usage is what a node's snapshots cost.
type Usage struct {
	Snapshots   int
	Bytes, Sent int64
}

// Usage returns the node's.
func (s *Shelf) Usage() Usage {
	u := Usage{Sent: s.sent}
	for _, a := range s.all() {
		u.Snapshots, u.Bytes = u.Snapshots+len(a.held), u.Bytes+a.contents.Blocks+a.contents.Maps
	}
	return u
}

// Read opens this node's copy of a snapshot. The caller closes it, and stops reading once Holds is false.
func (s *Shelf) Read(d Desktop, id ID, done func(*archive.Reader, error)) {
	a := s.album(d)
	if !a.holds(id) {
		done(nil, ErrNoSnapshot)
		return
	}
	var r *archive.Reader
	a.work(func(ar *archive.Archive) (err error) {
		r, err = ar.Read(id)
		return err
	}, func(err error) { done(r, err) })
}

// Failed is called with any error from reading a snapshot. If that shows damage, the node has its copies replaced.
func (s *Shelf) Failed(d Desktop, id ID, err error) {
	if a := s.album(d); a.holds(id) {
		a.failed(id, err)
	}
}
