package qemu

import (
	"bytes"
	"errors"
	"io"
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
func (c onlyConsole) Serve(conn *session.Conn)   { c.serve(conn) }

// readsOf fails where its pipe would have a reader wait.
type readsOf struct{ *session.Pipe }

func (r readsOf) Read(p []byte) (int, error) {
	n, err := r.Pipe.Read(p)
	if n == 0 && err == nil {
		err = io.ErrNoProgress
	}
	return n, err
}

// dial connects a client to the console. The two ends work only during run.
func (c *console) dial(t *testing.T) (pipe *session.Pipe, run, dismiss func()) {
	now := clock.Time(time.Hour)
	client := session.NewClient(now, 1)
	var replies [][]byte
	server := session.NewServer(now, session.ServerConfig{
		Plan: sessionPlan, Memory: make([]byte, sessionPlan.Size()), Boot: 1, Epoch: 1, Handler: onlyConsole{c},
		Send: func(_, packet []byte) { replies = append(replies, bytes.Clone(packet)) },
	})
	run = func() {
		for range 100 {
			now = now.Add(time.Millisecond)
			client.Step(now, func(packet []byte) { server.Receive(now, []byte("route"), packet) })
			for conn := range server.Conns(consoleService) {
				c.serve(conn)
			}
			server.Step(now, time.Millisecond)
			for _, packet := range replies {
				client.Receive(now, packet)
			}
			replies = nil
		}
	}
	pipe = client.Dial("console", func() {})
	run()
	accepted, err := pipe.Accepted()
	require.True(t, accepted, err)
	return pipe, run, func() { server.Receive(now, nil, session.DismissalOf(client.ID())) }
}

func TestTheEndOfATokenStopsAPasteIntoTheConsole(t *testing.T) {
	c, err := newConsole(new(transcript))
	require.NoError(t, err)
	defer func() {
		require.NoError(t, errors.Join(c.stdin.Close(), c.stdout.Close(), unix.Close(c.typed), unix.Close(c.echoed)))
	}()
	pipe, run, dismiss := c.dial(t)
	n, err := pipe.Write(make([]byte, 10_000))
	require.NoError(t, err)
	require.Equal(t, 10_000, n)
	guestReads := func() int {
		run()
		return moved(unix.Read(c.unread, make([]byte, pipeSize)))
	}
	require.Equal(t, []int{maxTyped, maxTyped}, []int{guestReads(), guestReads()})
	run()
	dismiss()
	require.Equal(t, []int{maxTyped, 0}, []int{guestReads(), guestReads()})
}

func TestAConsolesReaderThatFallsBehind(t *testing.T) {
	c := &console{transcript: new(transcript)}
	pipe, run, _ := c.dial(t)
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
	require.NotErrorIs(t, err, io.EOF, "what it has read must not pass for the whole")
	openbug.Shows(t, "console-drops-slow-reader", func(t openbug.T) { require.NoError(t, err) })
}
