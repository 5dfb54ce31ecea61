package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

const (
	// A file in Notes.Dir holds one ledger.Event in CBOR. Its name begins with the time, and so sorts them.
	noteSuffix = ".event"

	// storeWithin keeps a disk that hangs from holding up the call.
	storeWithin = 2 * time.Second
)

// Notes records what happens outside the ledger. That needs no quorum, so an event waits on disk until the site has one.
type Notes struct {
	Dir  string
	Site *site.Handle
	Log  *slog.Logger
}

// Note records something that the caller has done.
func (l *Ledger) Note(ctx context.Context, action, subject, detail string) {
	stored := l.Notes.Add(ledger.Event{By: ledger.Actor{Name: auth.CallerOf(ctx).Name}, Action: action, Subject: subject, Detail: detail})
	_ = clock.Pause(ctx, storeWithin, stored) // the change has been made either way
}

// Add does not wait. It returns a channel that is closed once the event is stored.
func (n Notes) Add(e ledger.Event) <-chan struct{} {
	path, stored := filepath.Join(n.Dir, fmt.Sprintf("%020d-%s%s", time.Now().UnixNano(), rand.Text(), noteSuffix)), make(chan struct{})
	go func() {
		defer close(stored)
		if err := errors.Join(vfs.OS.MkdirAll(n.Dir), vfs.WriteFile(vfs.OS, path, wire.Append(nil, e))); err != nil {
			n.Log.Warn("cannot store an event, so it is lost if this daemon ends before its site has it", "action", e.Action, "error", err)
		}
		n.record(path, e)
	}()
	return stored
}

// record has the ledger take an event, however long that takes, and then removes its file.
func (n Notes) record(path string, e ledger.Event) {
	recorded := func(err error) {
		if err == nil || errors.Is(err, ledger.ErrExists) {
			go os.Remove(path) // off the loop; if it fails, the next daemon offers the event again
		}
	}
	n.Site.Do(func() {
		n.Site.Agent.Propose(ledger.Order{Command: ledger.Once{ID: filepath.Base(path)}, Event: e}, func(err error) {
			if recorded(err); errors.Is(err, ledger.ErrTooNew) {
				n.Site.Agent.Propose(ledger.Order{Command: ledger.Barrier{}, Event: e}, recorded)
			}
		})
	})
}

// Resume takes up the events that an earlier daemon left.
func (n Notes) Resume() {
	left, _ := fs.Glob(os.DirFS(n.Dir), "*"+noteSuffix) // fails only for a bad pattern
	for _, name := range left {
		var e ledger.Event
		path := filepath.Join(n.Dir, name)
		content, err := os.ReadFile(path)
		if err = errors.Join(err, wire.Decode(content, &e)); err != nil {
			n.Log.Error("cannot read a stored event", "file", path, "error", err)
			continue
		}
		n.record(path, e)
	}
}
