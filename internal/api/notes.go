package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// A file in Config.Notes holds one ledger.Event in CBOR. Its name begins with the time, and so sorts them.
	noteSuffix = ".event"

	// storeWithin keeps a disk that hangs from holding up the call.
	storeWithin = 2 * time.Second
)

// note records a change that is not the ledger's. Such a change needs no quorum, so the event waits on disk until the site has one.
func (s *server) note(ctx context.Context, action, subject, detail string) {
	e := ledger.Event{By: ledger.Actor{Name: callerOf(ctx).Name}, Action: action, Subject: subject, Detail: detail}
	path, stored := filepath.Join(s.Notes, fmt.Sprintf("%020d-%s%s", time.Now().UnixNano(), rand.Text(), noteSuffix)), make(chan struct{})
	go func() {
		defer close(stored)
		if err := errors.Join(vfs.OS.MkdirAll(s.Notes), vfs.WriteFile(vfs.OS, path, wire.Append(nil, e))); err != nil {
			s.Log.Warn("cannot store an event, so it is lost if this daemon ends before its site has it", "action", action, "error", err)
		}
		s.record(path, e)
	}()
	_ = pause(ctx, storeWithin, stored) // the change has been made either way
}

// record has the ledger take an event, however long that takes, and then removes its file.
func (s *server) record(path string, e ledger.Event) {
	recorded := func(err error) {
		if err == nil || errors.Is(err, ledger.ErrExists) {
			go os.Remove(path) // off the loop; if it fails, the next daemon offers the event again
		}
	}
	s.Site.Do(func() {
		s.Site.Agent.Propose(ledger.Order{Command: ledger.Once{ID: filepath.Base(path)}, Event: e}, func(err error) {
			if recorded(err); errors.Is(err, ledger.ErrTooNew) {
				s.Site.Agent.Propose(ledger.Order{Command: ledger.Barrier{}, Event: e}, recorded)
			}
		})
	})
}

// recordNotes takes up the events that an earlier daemon left.
func (s *server) recordNotes() {
	left, _ := fs.Glob(os.DirFS(s.Notes), "*"+noteSuffix) // fails only for a bad pattern
	for _, name := range left {
		var e ledger.Event
		path := filepath.Join(s.Notes, name)
		content, err := os.ReadFile(path)
		if err = errors.Join(err, wire.Decode(content, &e)); err != nil {
			s.Log.Error("cannot read a stored event", "file", path, "error", err)
			continue
		}
		s.record(path, e)
	}
}
