package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

type onlyConsole struct{ *console }

func (onlyConsole) Accept(string) (uint8, error) { return consoleService, nil }

func (c onlyConsole) Serve(conn *session.Conn) {
	conn.TakeSlowly()
	c.serve(conn)
}

// readsOf fails where its pipe would have a reader wait.
type readsOf struct{ *session.Pipe }

func (r readsOf) Read(p []byte) (int, error) {
	n, err := r.Pipe.Read(p)
	if n == 0 && err == nil {
		err = io.ErrNoProgress
	}
	return n, err
}

// A consoleRig is a console, a client of it, and a guest that reads only when it is told to. The two ends work only during run.
type consoleRig struct {
	*testing.T
	*console
	now     clock.Time
	client  *session.Client
	server  *session.Server
	replies [][]byte
	outage  bool // every packet is lost
}

func newConsoleRig(t *testing.T) *consoleRig {
	c, err := newConsole(new(transcript))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(c.stdin.Close(), c.stdout.Close(), unix.Close(c.typed), unix.Close(c.echoed)))
	})
	r := &consoleRig{T: t, console: c, now: clock.Time(time.Hour)}
	r.client = session.NewClient(r.now, 1)
	r.server = session.NewServer(r.now, session.ServerConfig{
		Plan: sessionPlan, Memory: make([]byte, sessionPlan.Size()), Boot: 1, Epoch: 1, Handler: onlyConsole{c},
		Send: func(_, packet []byte) { r.replies = append(r.replies, bytes.Clone(packet)) },
	})
	return r
}

func (r *consoleRig) run() {
	for range 100 {
		r.now = r.now.Add(time.Millisecond)
		r.client.Step(r.now, func(packet []byte) {
			if !r.outage {
				r.server.Receive(r.now, []byte("route"), packet)
			}
		})
		r.listen()
		for conn := range r.server.Conns(consoleService) {
			onlyConsole{r.console}.Serve(conn)
		}
		r.server.Step(r.now, time.Millisecond)
		for _, packet := range r.replies {
			if !r.outage {
				r.client.Receive(r.now, packet)
			}
		}
		r.replies = nil
	}
}

func (r *consoleRig) dial() *session.Pipe {
	pipe := r.client.Dial("console", func() {})
	r.run()
	accepted, err := pipe.Accepted()
	require.True(r, accepted, err)
	return pipe
}

func (r *consoleRig) paste(pipe *session.Pipe, text string) {
	n, err := pipe.Write([]byte(text))
	require.NoError(r, err)
	require.Len(r, text, n)
	r.run()
}

func (r *consoleRig) guestReads() string {
	r.run()
	got := make([]byte, pipeSize)
	return string(got[:moved(unix.Read(r.unread, got))])
}

func TestTheEndOfATokenStopsAPasteIntoTheConsole(t *testing.T) {
	r := newConsoleRig(t)
	r.paste(r.dial(), strings.Repeat("a", 10_000))
	require.Len(t, r.guestReads()+r.guestReads(), 2*maxTyped)
	r.run()
	r.server.Receive(r.now, nil, session.DismissalOf(r.client.ID()))
	require.Len(t, r.guestReads(), maxTyped)
	require.Empty(t, r.guestReads())
}

func TestPastesReachTheConsoleWholeAndInTurn(t *testing.T) {
	r := newConsoleRig(t)
	pipes := []*session.Pipe{r.dial(), r.dial(), r.dial()}
	var sent, got string
	for i, pipe := range slices.Backward(pipes) {
		text := strings.Repeat(fmt.Sprint(i), 4000)
		if r.paste(pipe, text); i != 1 {
			pipe.Close()
		}
		sent, got = sent+text, got+r.guestReads()
	}
	r.line = session.Line{} // as after a move
	for more := r.guestReads(); more != ""; more = r.guestReads() {
		got += more
	}
	require.Equal(t, sent, got)
}

func TestALongPasteStaysWholeThroughAnOutage(t *testing.T) {
	const buffer = session.MinBuffer / 4 * 5 // a connection's
	for name, writes := range map[string][]int{"in one write": {30 << 10}, "whose first write just fills the buffer": {buffer, 10 << 10}} {
		t.Run(name, func(t *testing.T) {
			r := newConsoleRig(t)
			first, want := r.dial(), ""
			for _, size := range writes {
				r.paste(first, strings.Repeat("a", size))
				want += strings.Repeat("a", size)
			}
			r.paste(r.dial(), "bbbb")
			var got string
			for i := range 200 {
				if r.outage = i < 100; i == 70 { // as while the host's daemon restarts
					require.Len(t, got, buffer)
					r.line = session.Line{} // as after a move
				}
				got += r.guestReads()
			}
			require.True(t, want+"bbbb" == got, "the second begins at %d of %d", strings.Index(got, "b"), len(got))
		})
	}
}

func TestAPasteWhoseClientHasGoneHoldsUpNoOther(t *testing.T) {
	r := newConsoleRig(t)
	r.paste(r.dial(), strings.Repeat("a", 30<<10))
	r.server.Receive(r.now, nil, r.client.Farewell())
	r.client = session.NewClient(r.now, 100)
	r.paste(r.dial(), "b")
	var got string
	for range 100 {
		got += r.guestReads()
	}
	require.Equal(t, "b", strings.TrimLeft(got, "a"))
}

func TestAPasteWhoseClientHasDiedHoldsUpNoOtherForLong(t *testing.T) {
	r := newConsoleRig(t)
	r.paste(r.dial(), strings.Repeat("a", 30<<10))
	r.client = session.NewClient(r.now, 100)
	r.paste(r.dial(), "b")
	var got string
	for end := r.now.Add(30 * time.Second); r.now < end; {
		got += r.guestReads()
	}
	require.Equal(t, "b", strings.TrimLeft(got, "a"))
}

func TestAConsolesReaderThatFallsBehind(t *testing.T) {
	r := newConsoleRig(t)
	c, pipe, run := r.console, r.dial(), r.run
	const unread = 16 * mib
	for c.said < unread {
		c.said += mib / 2
		run()
	}
	_, err := io.CopyN(io.Discard, readsOf{pipe}, unread)
	require.NoError(t, err, "a reader that has stood still")

	c.said += uint64(len(c.output)) + 1 // before any of it can be sent
	run()
	_, err = pipe.Read(make([]byte, 1))
	require.ErrorIs(t, err, session.ErrBehind, "what it has read must not pass for the whole")
	openbug.Shows(t, "console-drops-slow-reader", func(t openbug.T) { require.NoError(t, err) })
}

func TestAPasteOutlastsALongOutageThatHoldsUpNobody(t *testing.T) {
	r := newConsoleRig(t)
	paste := strings.Repeat("a", 30<<10)
	r.paste(r.dial(), paste)
	r.paste(r.dial(), "b") // of the same client
	r.outage = true
	var got string
	for end := r.now.Add(3 * pasteSilentFor); r.now < end; {
		r.outage = r.outage && end.Sub(r.now) > pasteSilentFor
		got += r.guestReads()
	}
	require.Equal(t, paste+"b", got)
}

func TestNothingThatARevokedUserTypedReachesTheGuestLater(t *testing.T) {
	r := newConsoleRig(t)
	r.paste(r.dial(), "reboot\n")
	r.server.Receive(r.now, nil, session.DismissalOf(r.client.ID()))
	late := r.guestReads()
	openbug.Shows(t, "input-after-revocation", func(t openbug.T) { require.Empty(t, late) })
}
