package copies

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A node deletes a desktop's folder only if its ledger has a record that it may (D7). Any other that it has no use for becomes
//
//	aside/NAME.ID@DOUBT-EPOCH-N
//
// where EPOCH is the one that the ledger then had for the name, and N makes the name new. So setting aside writes no file, and works on a full disk.
const asideFormat = "%s@%s-%d-%d"

// asideEvery is how often a node that has anything aside looks at it again, since an operator may remove it by hand.
const asideEvery = time.Second

// An asideCopy is one folder in aside.
type asideCopy struct {
	ledger.Aside
	folder string
	epoch  cluster.Epoch
	label  *Label // nil if it has none that can be read

	standby bool // it has a checkpoint
}

func readAside(fs vfs.FS, dir, folder string) asideCopy {
	c := asideCopy{folder: folder}
	was, rest, _ := strings.Cut(strings.ToValidUTF8(folder, "?"), "@") // an operator may put anything here, and the API carries only UTF-8
	doubt, rest, _ := strings.Cut(rest, "-")
	_, _ = fmt.Sscanf(rest, "%d-", &c.epoch)
	if c.Name, c.ID = SplitFolder(was); c.Name == "" {
		c.Name, c.ID = was, ""
	}
	c.Doubt = cmp.Or(ledger.Doubt(doubt), ledger.Unlisted)
	c.label, _ = ReadLabel(fs, path.Join(dir, folder))
	checkpoints, _ := fs.List(path.Join(dir, folder, "checkpoints"))
	c.standby = len(checkpoints) > 0
	return c
}

// asides is the keeper of what a node has set aside. It tells the ledger, and drops a copy once the doubt about it has ended.
type asides struct {
	node      *port.Node
	folders   *Folders
	alarm     *loop.Alarm
	kept      []asideCopy // by folder; replaced, never changed
	moves     int         // how many folders have been added to kept
	dropping  string      // the folder that is being removed
	busy      bool
	reporting bool
}

// openAsides blocks.
func openAsides(f *Folders) (s *asides, err error) {
	s = &asides{node: f.node, folders: f}
	s.alarm = loop.NewAlarm(f.node.Loop, s.work)
	if err := vfs.EnsureDir(f.cfg.FS, s.dir()); err != nil {
		return nil, err
	}
	s.kept, err = s.scan(nil)
	return s, err
}

func (s *asides) dir() string { return path.Join(s.folders.cfg.Dir, "aside") }

func (s *asides) find(in []asideCopy, folder string) (int, bool) {
	return slices.BinarySearchFunc(in, folder, func(c asideCopy, folder string) int { return cmp.Compare(c.folder, folder) })
}

// scan blocks.
func (s *asides) scan(known []asideCopy) (found []asideCopy, _ error) {
	folders, err := s.folders.cfg.FS.List(s.dir())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return known, err
	}
	for _, folder := range folders {
		if i, ok := s.find(known, folder); ok {
			found = append(found, known[i])
		} else {
			found = append(found, readAside(s.folders.cfg.FS, s.dir(), folder))
		}
	}
	return found, nil
}

// move sets a folder of desktops aside, durably, and returns nil if there is none. It blocks.
// The copy is returned once it has moved, even with an error, after which the call must be repeated.
func (s *asides) move(dir string, doubt ledger.Doubt, rec *ledger.Desktop) (moved *asideCopy, err error) {
	fs := s.folders.cfg.FS
	if err := fs.MkdirAll(s.dir()); err != nil {
		return nil, err
	}
	taken, err := fs.List(s.dir())
	if err != nil {
		return nil, err
	}
	var folder string
	for n := 1; n == 1 || slices.Contains(taken, folder); n++ {
		folder = fmt.Sprintf(asideFormat, path.Base(dir), doubt, rec.Epoch, n)
	}
	if err = fs.Rename(dir, path.Join(s.dir(), folder)); err == nil {
		moved = new(readAside(fs, s.dir(), folder))
		if moved.label == nil && moved.ID == rec.Spec.ID && rec.Spec.DiskBytes > 0 {
			moved.label = labelOf(rec, nil)
			_ = moved.label.write(fs, path.Join(s.dir(), folder)) // without one, the next daemon keeps all layers
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return moved, cmp.Or(fs.SyncDir(s.dir()), fs.MkdirAll(s.folders.desktopsDir()), fs.SyncDir(s.folders.desktopsDir()))
}

// add follows a move.
func (s *asides) add(c asideCopy) {
	s.node.Log.Warn("a copy of a desktop's disk has been set aside", "folder", path.Join(s.dir(), c.folder))
	if i, ok := s.find(s.kept, c.folder); !ok {
		s.kept = slices.Insert(slices.Clone(s.kept), i, c)
	}
	s.moves++
	s.alarm.In(0)
}

// follow sets the alarm for as long as there is anything to look after.
func (s *asides) follow() {
	if s.node.Joined() != 0 && len(s.kept)+len(s.node.State().Asides) > 0 {
		s.alarm.In(asideEvery)
	}
}

func (s *asides) work() {
	defer s.follow()
	if !s.node.Current() {
		return
	}
	if list := s.folders.Aside(); !s.reporting && !slices.Equal(list, s.node.State().Asides[s.node.Self.Node]) {
		s.reporting = true
		s.node.Propose(ledger.SetAside{Copies: list}, func(err error) {
			if s.reporting = false; err == nil {
				s.alarm.In(0)
			}
		})
	}
	for _, c := range s.node.State().Unburied() {
		port.ProposeOnce(s.node, ledger.EraseAside{Name: c.Name, ID: c.ID}, nil)
	}
	if s.busy {
		return
	}
	drop := func() error { return nil }
	if i := slices.IndexFunc(s.kept, s.spent); i >= 0 {
		c, ended := s.kept[i], s.node.State().Ended(s.kept[i].Name, s.kept[i].ID)
		s.dropping, drop = c.folder, func() error { return s.drop(c, ended) }
	}
	known, moves := s.kept, s.moves
	var found []asideCopy
	var err error
	s.busy = true
	s.node.Loop.Go(func() {
		if err = drop(); err == nil {
			found, err = s.scan(known)
		}
	}, func() {
		if s.busy, s.dropping = false, ""; err == nil && moves == s.moves {
			if s.kept = found; len(found) != len(known) {
				s.alarm.In(0)
			}
		}
	})
}

// spent reports whether a copy may go: its desktop has ended, or it was damaged and the disk has been made good without it.
func (s *asides) spent(c asideCopy) bool {
	rec, self := s.node.State().Desktop(c.Name), s.node.Self.Node
	switch {
	case s.node.State().Ended(c.Name, c.ID):
		return true
	case c.Doubt != ledger.Damaged || rec.Spec.ID != c.ID || rec.Salvaged != 0 && rec.Salvaged >= c.epoch || s.node.State().Orphaned(rec):
		return false
	case rec.Presence == ledger.Away: // so it has moved with a whole disk, or this was no more than a standby
		_, whole := s.folders.Checkpoint(c.Name, c.ID)
		return !c.standby || whole || !slices.Contains(rec.Copies(), self)
	}
	// A node that has no room for both copies cannot wait for a third replica.
	live := len(slices.DeleteFunc(slices.Clone(rec.Replicas), func(m cluster.Member) bool { return !s.node.State().Live(m) }))
	return rec.Started && !rec.Rotten() && (live == ledger.Replication || live == ledger.Replication-1 && s.folders.port.Space().Short())
}

// drop blocks. The private layer goes first, since only the label names it.
func (s *asides) drop(c asideCopy, ended bool) error {
	if l := c.label; ended && l != nil && l.Private && len(l.Layers) > 0 {
		if err := s.folders.cfg.Erase(ledger.Erasure{Sighting: ledger.Sighting{Name: c.Name, ID: c.ID}, Layer: l.Layers[len(l.Layers)-1]}); err != nil {
			return err
		}
	}
	return cmp.Or(s.folders.cfg.FS.RemoveAll(path.Join(s.dir(), c.folder)), s.folders.cfg.FS.SyncDir(s.dir()))
}

func (s *asides) holds(e ledger.Erasure) bool {
	return slices.ContainsFunc(s.kept, func(c asideCopy) bool { return c.Name == e.Name && c.ID == e.ID })
}

// holdsUp reports whether this node must yet drop a copy of a desktop, or tell the ledger of it, before it may answer for an erasure.
func (s *asides) holdsUp(e ledger.Erasure) bool {
	held := s.holds(e)
	listed := slices.Contains(s.node.State().KeepingAside(e.Name, e.ID), s.node.Self.Node)
	if held && s.node.State().Ended(e.Name, e.ID) || held != listed {
		s.alarm.In(0)
		return true
	}
	return false
}

// Aside returns what this node has set aside, which its ledger may not know of yet.
func (f *Folders) Aside() (list []ledger.Aside) {
	for _, c := range f.asides.kept {
		list = append(list, c.Aside)
	}
	return slices.Compact(list)
}

// AsideIsKnown reports whether the ledger has all that this node has set aside, or will of the folders that the daemon found.
func (f *Folders) AsideIsKnown() bool {
	return f.allSorted() && slices.Equal(f.Aside(), f.node.State().Asides[f.node.Self.Node])
}

func (f *Folders) allSorted() bool {
	f.sorted = f.sorted || f.swept && !f.undecided && len(f.removing) == 0
	return f.sorted
}

// AsideLayers returns the layers that the copies which this node has set aside need, and whether some copy does not say.
// That is unknown too until the folders that the daemon found are sorted, since any of them may yet be set aside.
func (f *Folders) AsideLayers() (layers []page.Hash, unknown bool) {
	unknown = !f.allSorted()
	for _, c := range f.asides.kept {
		if c.label == nil {
			unknown = true
		} else if c.folder != f.asides.dropping {
			layers = append(layers, c.label.Layers...)
		}
	}
	return layers, unknown
}
