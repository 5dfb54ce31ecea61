package follow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// lastWordsWithin is how long one side has to close a connection that the other has closed.
const lastWordsWithin = 10 * time.Second

// lookEvery is how often a local client that has ended its data is looked for.
const lookEvery = 5 * time.Second

// splice is join once the desktop has answered. Either side sees the end of its data only if the other has ended that.
// Any other end is a reset, where the side has one, and follows what came before it. It calls queued once no more input will be written.
func splice(end ending, local armed, remote net.Conn, queued func()) (err error) {
	defer remote.Close()
	port, isPort := remote.(interface{ Reset() })
	abort := func() {
		if local.Close(); isPort {
			port.Reset()
		}
		remote.Close()
	}
	outlast := context.AfterFunc(end.over, abort)
	defer outlast()
	passOnReset := func() {
		hangup.Flush(end.begun, local.socket(), lastWordsWithin)
		abort()
	}

	var sending sync.WaitGroup
	var unsent error
	var cutShort bool
	answered, answer := context.WithCancel(end.begun) // or no longer waited for
	heard := make(chan struct{})                      // closed once the desktop's side has no more to say
	sending.Go(func() {
		var ended bool
		ended, unsent = deliver(end.begun, remote, local, queued)
		cutShort = end.over.Err() != nil
		switch {
		case unsent == nil:
			if !isPort && leaves(local, answered.Done()) { // a silent service would keep its place for ever
				remote.Close()
			}
		case isLocal(unsent):
			abort()
		case !isPort: // closing a socket with input unread would destroy the service's last words
			_ = relayInput(end.begun, io.Discard, local)
		default:
			<-answered.Done()
			local.rearm()
			passOnReset()
		}
		if <-answered.Done(); isPort && ended && unsent == nil { // a reset would destroy the input that the guest's server has yet to read
			outlast()
			select {
			case <-heard:
			case <-end.failed:
			case <-time.After(lastWordsWithin):
			}
		}
		if end.begun.Err() != nil {
			abort()
		}
	})
	if err = relay(local, remote); isLocal(err) { // the client has gone, and what it wrote before may still be in its socket
		defer func() { abort(); <-heard }()
		go func() { _, _ = io.Copy(io.Discard, remote); close(heard) }()
	} else if err != nil {
		passOnReset()
	} else if local.complete(); !isPort { // a service cannot close just its own half
		defer time.AfterFunc(lastWordsWithin, abort).Stop()
	}
	if !isLocal(err) {
		close(heard)
	}
	answer()
	sending.Wait()
	if end.begun.Err() != nil { // and so the answer was cut off from here
		err = nil
	}
	if cutShort {
		return errUndelivered
	} else if isPort && err != nil || !isPort && errors.Is(unsent, syscall.EPIPE) { // it has been reset from here, or the service wanted no more
		unsent = nil
	}
	return cmp.Or(ofDesktop(err), ofDesktop(unsent))
}

// ofDesktop returns nil for an error that this machine's side has caused.
func ofDesktop(err error) error {
	if isLocal(err) || errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// deliver returns nil once the desktop has the client's input: all of it, or all that it had sent by the end of ctx. It also tells which.
func deliver(ctx context.Context, remote net.Conn, local armed, queued func()) (ended bool, err error) {
	err = relayInput(ctx, remote, local)
	if ended = err == nil; ended {
		closeWrite(remote)
	}
	if shared, ok := remote.(interface{ LineUp() }); ok && (err == nil || errors.Is(err, errDrained)) {
		shared.LineUp()
	}
	switch queued(); {
	case errors.Is(err, errDrained):
		err = nil
	case isLocal(err): // what came before a reset still counts, as with a direct connection
		if port, isPort := remote.(interface{ Reset() }); isPort {
			defer time.AfterFunc(lastWordsWithin, port.Reset).Stop()
		}
	case err != nil:
		return false, err
	}
	if buffered, ok := remote.(interface{ Flush() error }); ok {
		err = cmp.Or(buffered.Flush(), err)
	}
	return ended, err
}

// leaves waits for a local client that has ended its data to go altogether, and reports whether it does before it has its answer.
func leaves(local armed, answered <-chan struct{}) bool {
	for ticks := time.Tick(lookEvery); ; {
		select {
		case <-answered:
			return false
		case <-ticks:
			if local.gone() {
				return true
			}
		}
	}
}

// relay is io.Copy without the short cuts of a socket, which would pass the other side's errors off as its own.
func relay(to io.Writer, from io.Reader) error {
	_, err := io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
	return err
}

func isLocal(err error) bool { return errors.As(err, new(*net.OpError)) }

func closeWrite(conn net.Conn) {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // the other direction meets any failure too
	}
}
