package outbound

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// A guest knows one name server, guestnet.NameServer, behind which the node tries each of its own.
const (
	// nextAfter is how long a server has before the next is asked too. It leaves a third the time to answer before a guest's 5 s are up.
	nextAfter = time.Second

	answerWithin = 5 * time.Second

	// lastFor is how long a server that has failed goes after the others.
	lastFor = 30 * time.Second

	maxQuestions = 4 // of one flow at once
)

var (
	errNoNameServer = errors.New("/etc/resolv.conf names no name server: set guest_dns")
	errDeclined     = errors.New("the name server could not or would not answer")
)

// nameServers returns them in the order in which to try them now.
func (s server) nameServers() ([]netip.AddrPort, error) {
	if len(s.Allow) == 0 { // or its queries would carry data out
		return nil, errNotListed
	}
	servers := s.NameServers
	if len(servers) == 0 {
		servers = resolve.SystemSettings().Servers
	}
	var sound, failed []netip.AddrPort
	for _, server := range servers {
		if at, ok := s.failed.Load(server); ok && time.Since(at.(time.Time)) < lastFor {
			failed = append(failed, server)
		} else {
			sound = append(sound, server)
		}
	}
	if len(servers) == 0 {
		return nil, errNoNameServer
	}
	return append(sound, failed...), nil
}

// first returns the first success of an attempt at each server in turn, or else the last outcome. It drops any other success.
func first[T any](ctx context.Context, failed *sync.Map, servers []netip.AddrPort, attempt func(context.Context, netip.AddrPort) (T, error), drop func(T)) (result T, err error) {
	type outcome struct {
		server netip.AddrPort
		result T
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	outcomes, next := make(chan outcome), time.After(0)
	var asked []netip.AddrPort // and yet to answer
	defer func() {
		cancel()
		for range asked {
			if o := <-outcomes; o.err == nil {
				drop(o.result)
			}
		}
	}()
	for len(servers)+len(asked) > 0 {
		select {
		case <-next:
			for _, slow := range asked {
				failed.Store(slow, time.Now())
			}
			if len(servers) > 0 {
				server := servers[0]
				servers, asked, next = servers[1:], append(asked, server), time.After(nextAfter)
				go func() {
					result, err := attempt(ctx, server)
					outcomes <- outcome{server, result, err}
				}()
			}
		case o := <-outcomes:
			i := slices.Index(asked, o.server)
			if asked = slices.Delete(asked, i, i+1); o.err == nil {
				failed.Delete(o.server)
				return o.result, nil
			}
			if !errors.Is(err, errDeclined) { // which is an answer, and better than none
				result, err = o.result, o.err
			}
			next = time.After(0)
		}
	}
	return result, err
}

// connectToNames is connect for the guest's name server.
func (s server) connectToNames(ctx context.Context, udp bool, servers []netip.AddrPort, workers *sync.WaitGroup) (net.Conn, error) {
	if !udp {
		dial := func(ctx context.Context, to netip.AddrPort) (net.Conn, error) { return s.connect(ctx, false, to) }
		return first(ctx, s.failed, servers, dial, abort)
	}
	ours, theirs := net.Pipe() // on which each write is one read
	workers.Go(func() {
		var questions errgroup.Group
		questions.SetLimit(maxQuestions)
		buffer := make([]byte, guestnet.MaxChunk)
		for n, err := ours.Read(buffer); err == nil; n, err = ours.Read(buffer) {
			question := bytes.Clone(buffer[:n])
			questions.Go(func() error {
				ask := func(ctx context.Context, to netip.AddrPort) ([]byte, error) { return s.ask(ctx, to, question) }
				answer, err := first(ctx, s.failed, servers, ask, func([]byte) {})
				if answer != nil {
					_, err = ours.Write(answer)
				}
				return err
			})
		}
		_ = questions.Wait() // a guest asks again for an answer that it lacks
	})
	return theirs, nil
}

// ask returns a server's answer, with errDeclined if a resolver would then try its next.
func (s server) ask(ctx context.Context, to netip.AddrPort, question []byte) ([]byte, error) {
	const codeAt, serverFailure, notImplemented, refused, longestAnswer = 3, 2, 4, 5, 8 << 10
	socket, err := s.connect(ctx, true, to)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if _, err := socket.Write(question); err != nil {
		return nil, err
	}
	answer := make([]byte, longestAnswer)
	n, err := socket.Read(answer)
	if err != nil {
		return nil, err
	}
	if code := answer[codeAt] & 0xf; code == serverFailure || code == notImplemented || code == refused {
		err = errDeclined
	}
	return answer[:n], err
}
