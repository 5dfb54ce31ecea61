package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// A step of the handshake is repeated after askEvery, and then less often, until it has had no answer for giveUpAfter.
	askEvery    = 50 * time.Millisecond
	giveUpAfter = 2 * time.Second

	socketBuffer = 4 << 20
)

// A gatewayChannel is a socket to one gateway, which has accepted the token.
type gatewayChannel struct {
	*access.Channel
	line

	// Client.mu guards the rest.
	signer *access.Signer // nil for a bearer token
	liveness
}

// carry sends a packet to the desktop. A bare acknowledgement gets no answer, so none is awaited.
func (l *gatewayChannel) carry(now clock.Time, packet []byte) {
	if !session.OnlyAcknowledges(packet) {
		l.ask(now)
	}
	l.renew()
	l.send(access.Message{Verb: access.Carry, Body: packet})
}

// renew sends the next ticket, if one is due.
func (l *gatewayChannel) renew() {
	if l.signer == nil {
		return
	}
	if ticket := l.signer.Next(time.Now()); ticket != nil {
		l.send(access.Message{Verb: access.Login, Body: ticket})
	}
}

func (l *gatewayChannel) send(m access.Message) {
	if _, err := l.socket.Write(l.Seal(m)); err != nil && !errors.Is(err, syscall.ENOBUFS) {
		l.broken = err
	}
}

// listen passes on what comes by a channel, until its socket is closed.
func (c *Client) listen(l *gatewayChannel) {
	buffer := make([]byte, access.MaxDatagram+1)
	for {
		n, err := l.socket.Read(buffer)
		switch kind, id := access.Peek(buffer[:n]); {
		case err != nil || kind == access.Stranger && id == l.ID:
			c.do(func() { l.broken = cmp.Or(err, errForgotten) })
			// The network's complaints may pass. Any other error is the socket's end.
			if _, passing := errors.AsType[syscall.Errno](err); err != nil && !passing {
				return
			}
		case kind == access.Sealed:
			if m, err := l.Open(buffer[:n]); err == nil {
				c.do(func() { c.hear(l, m) })
			}
		}
	}
}

// connect makes a channel with one gateway. It calls answered when that has shown that it is alive.
func (c *Client) connect(ctx context.Context, g *apiv1.Gateway, carriers []carrier, answered func()) (*gatewayChannel, error) {
	_, l, err := reach(ctx, c, g, carriers, func(on line) (*gatewayChannel, error) {
		if udp, ok := on.socket.(interface{ SetReadBuffer(int) error }); ok {
			if err := udp.SetReadBuffer(socketBuffer); err != nil {
				return nil, err
			}
		}
		l := &gatewayChannel{line: on}
		return l, l.shake(g.GetKey())
	})
	if err != nil {
		return nil, err
	}
	return l, blame(g, l.during(ctx, func() error {
		answered()
		if err := l.login(c.cfg.Desktop, c.cfg.Token); err != nil {
			return err
		}
		return l.socket.SetReadDeadline(time.Time{})
	}))
}

func (l *gatewayChannel) shake(key []byte) error {
	greeting, err := access.Greet(key)
	if err != nil {
		return err
	}
	began := time.Now()
	defer func() { l.liveness = newLiveness(time.Since(began)) }()
	return ask(l.socket, func() []byte { return greeting.Hello }, func(answer []byte) (done bool, err error) {
		if kind, _ := access.Peek(answer); kind == access.Welcome {
			l.Channel, err = greeting.Finish(answer)
			return true, err
		}
		return false, nil
	})
}

func (l *gatewayChannel) login(desktop, token string) error {
	shown := []byte(token)
	if pki.IsKey(token) {
		key, err := pki.ParseKey(token)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRevoked, err)
		}
		l.signer = &access.Signer{Key: key, Desktop: desktop, Gateway: l.node, Channel: l.ID}
		shown = l.signer.Next(time.Now())
	}
	question := func() []byte { return l.Seal(access.Message{Verb: access.Login, Name: desktop, Body: shown}) }
	pending := false
	hear := func(answer []byte) (bool, error) {
		var m access.Message
		if kind, _ := access.Peek(answer); kind == access.Sealed {
			m, _ = l.Open(answer) // what does not open says nothing
		}
		if err := m.Err(); err != nil {
			return true, fmt.Errorf("%w: %w", ErrRevoked, err)
		}
		pending = pending || m.Verb == access.Pending
		return m.Verb == access.Granted, nil
	}
	err := ask(l.socket, question, hear)
	if pending && errors.Is(err, errSilent) { // a search for a desktop can outlast one asking
		if err = ask(l.socket, question, hear); errors.Is(err, errSilent) {
			return fmt.Errorf("it cannot reach the site of desktop %s", desktop)
		}
	}
	return err
}

// ask repeats a question until hear is done with an answer.
func ask(socket net.Conn, question func() []byte, hear func(answer []byte) (done bool, err error)) error {
	buffer := make([]byte, access.MaxDatagram+1)
	for began := time.Now(); time.Since(began) < giveUpAfter; {
		_, err := socket.Write(question())
		if err == nil {
			err = socket.SetReadDeadline(time.Now().Add(askEvery + time.Since(began)/4))
		}
		for done := false; err == nil; {
			var n int
			if n, err = socket.Read(buffer); err == nil {
				if done, err = hear(buffer[:n]); done {
					return err
				}
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	return errSilent
}
