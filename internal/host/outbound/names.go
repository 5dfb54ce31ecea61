package outbound

import (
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

var errNoNameServer = errors.New("/etc/resolv.conf names no name server: set guest_dns")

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

// lookUp returns the first good answer of each server in turn, and whose it is, or else one that declines, or nil.
func (s server) lookUp(ctx context.Context, over transport, servers []netip.AddrPort, question []byte) (answer []byte, by netip.AddrPort) {
	type outcome struct {
		server netip.AddrPort
		answer []byte
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	outcomes, next := make(chan outcome), time.After(0)
	var asked []netip.AddrPort // and yet to answer
	defer func() {
		cancel()
		for range asked {
			<-outcomes
		}
	}()
	for len(servers)+len(asked) > 0 {
		select {
		case <-next:
			for _, slow := range asked {
				s.failed.Store(slow, time.Now())
			}
			if len(servers) > 0 {
				server := servers[0]
				servers, asked, next = servers[1:], append(asked, server), time.After(nextAfter)
				go func() { outcomes <- outcome{server, s.ask(ctx, over, server, question)} }()
			}
		case o := <-outcomes:
			i := slices.Index(asked, o.server)
			if asked = slices.Delete(asked, i, i+1); settles(o.answer) {
				s.failed.Delete(o.server)
				return o.answer, o.server
			}
			if answer == nil {
				answer = o.answer
			}
			next = time.After(0)
		}
	}
	return answer, netip.AddrPort{}
}

// settles reports whether a resolver would take an answer, and not try its next server.
func settles(answer []byte) bool {
	const serverFailure, notImplemented, refused = 2, 4, 5
	return len(answer) > codeAt && !slices.Contains([]byte{serverFailure, notImplemented, refused}, answer[codeAt]&0xf)
}

// connectToNames is connect for the guest's name server.
func (s server) connectToNames(ctx context.Context, udp bool, servers []netip.AddrPort, workers *sync.WaitGroup) net.Conn {
	over := transport{udp}
	ours, theirs := newDuplex()
	workers.Go(func() {
		defer ours.Close()
		var questions errgroup.Group
		questions.SetLimit(maxQuestions)
		for question := over.read(ours); question != nil; question = over.read(ours) {
			if !udp && asksForZone(question) {
				_ = questions.Wait() // as below
				s.transfer(ctx, servers, question, ours)
				return
			}
			questions.Go(func() error {
				if answer, _ := s.lookUp(ctx, over, servers, question); answer != nil {
					return over.write(ours, s.censor(ctx, answer))
				} else if !udp { // on which it would wait for ever
					return theirs.Close()
				}
				return nil
			})
		}
		_ = questions.Wait() // a guest asks again for an answer that it lacks
	})
	return theirs
}

// ask returns a server's answer, or nil.
func (s server) ask(ctx context.Context, over transport, to netip.AddrPort, question []byte) []byte {
	socket, err := s.connect(ctx, over.udp, to)
	if err != nil {
		return nil
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { guestnet.Abort(socket) })()
	if over.write(socket, question) != nil {
		return nil
	}
	return over.read(socket)
}
