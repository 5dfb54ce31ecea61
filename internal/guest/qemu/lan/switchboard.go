package lan

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	redialEvery = 20 * time.Millisecond

	// A daemon that hangs up so often in a row is of the release before, since an upgrade has been undone. It is then asked seldom, as it logs each refusal.
	olderAfter, askOlderEvery = 3, 10 * time.Second

	// maxLetters is how many frames wait while the guest is stopped.
	maxLetters = 4096
)

// A switchboard keeps a line to whichever daemon the node has, for as long as the process lasts. A nil one has none.
type switchboard struct {
	line     *guestnet.Line // as of the last collect, so that nothing goes on a new one before its holders are named
	refusals atomic.Int32

	mu      sync.Mutex // guards the rest
	letters []letter
	latest  *guestnet.Line
}

type letter struct {
	guestnet.Frame
	at clock.Time
}

func newSwitchboard(cfg Config) *switchboard {
	s := new(switchboard)
	go func() {
		for {
			if s.connect(cfg); s.hasHolders() {
				time.Sleep(redialEvery)
			} else {
				time.Sleep(askOlderEvery)
			}
		}
	}()
	return s
}

// connect returns once the line has ended.
func (s *switchboard) connect(cfg Config) {
	conn, err := ask(cfg.Daemon, guestnet.Request{Guest: cfg.Guest, Line: true})
	if errors.Is(err, io.EOF) {
		s.refusals.Add(1)
		cfg.Wake()
		return
	}
	if s.refusals.Store(0); err != nil {
		return
	}
	line := guestnet.NewLine(conn)
	s.mu.Lock()
	s.latest = line
	s.mu.Unlock()
	cfg.Wake()
	line.Run(func(f guestnet.Frame) {
		defer cfg.Wake()
		s.mu.Lock()
		defer s.mu.Unlock()
		if f.Body = bytes.Clone(f.Body); len(s.letters) < maxLetters || f.Kind == guestnet.Gone {
			s.letters = append(s.letters, letter{f, clock.Now()})
		}
	})
}

func (s *switchboard) hasHolders() bool { return s != nil && s.refusals.Load() < olderAfter }

func (s *switchboard) send(f guestnet.Frame) { s.line.Send(f) }

// collect returns the frames that have come since the last call, and whether the line is a new one.
func (s *switchboard) collect() (letters []letter, renewed bool) {
	if s == nil {
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	letters, renewed, s.letters, s.line = s.letters, s.line != s.latest, nil, s.latest
	return letters, renewed
}
