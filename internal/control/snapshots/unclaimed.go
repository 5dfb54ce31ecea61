package snapshots

import (
	"errors"
	"os"
	"path"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// Snapshots whose desktop no site has, and of whose erasure none knows, may be all that is left of it. They stay until an operator removes them.

// lonelyFor is the longest that an album with no replica beside it waits to ask after its desktop, since that may have forgotten its site.
const lonelyFor = 10 * time.Minute

// Disowned answers a Nudge, and says that the name has another desktop.
type Disowned struct{ Desktop }

// patience returns how long an album waits for the next survey before it asks for one.
func (a *album) patience() time.Duration {
	rest := 2 * restPeriods * a.cfg.Schedule.period()
	if a.wanted(a.Desktop) {
		return rest
	} else if a.standingOf(a.Desktop) == Leaving {
		return min(rest, leavingEvery)
	}
	return min(rest, lonelyFor)
}

// unclaimed takes a second answer, which leaves the time for any site to tell of an erasure.
func (a *album) unclaimed() bool { return a.disowned > 1 && !a.ending && !a.wanted(a.Desktop) }

// Unclaimed returns the desktops that no site has, and of which this node has an album.
func (s *Shelf) Unclaimed() (desktops []Desktop) {
	for _, a := range s.all() {
		if a.unclaimed() {
			desktops = append(desktops, a.Desktop)
		}
	}
	return desktops
}

// Folder returns that of a desktop's album.
func (s *Shelf) Folder(d Desktop) string { return path.Join(s.dir(), copies.Folder(d.Name, d.ID)) }

// lookForFolder ends an unclaimed album once an operator has removed it.
func (a *album) lookForFolder() {
	if !a.unclaimed() {
		return
	}
	var err error
	fs, folder := a.cfg.FS, a.Folder(a.Desktop)
	a.work(func(*archive.Archive) error {
		_, err = fs.List(folder)
		return nil
	}, func(error) { a.ending = a.ending || errors.Is(err, os.ErrNotExist) })
}
