package websock

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"
)

// A browser holds back new WebSockets, for up to seconds, once many are opening or many have failed. One that is given up counts as failed.
// So an attempt outlasts its caller and serves the next, and a failure is repeated for a while with no new attempt.
const (
	attemptFor   = 8 * time.Second
	unclaimedFor = time.Second
)

var (
	attempts sync.Map // by URL
	pace     = rate.NewLimiter(40, 6)

	errRefused = errors.New("the browser cannot connect to it, or does not trust its certificate")
)

type attempt struct {
	done   chan struct{}
	stream net.Conn // once done, unless it has failed; for whoever takes the attempt out of attempts
}

// Dial returns the stream at a path of the node at an address. A browser makes its own connections, and has its own trust.
func Dial(ctx context.Context, _ func(ctx context.Context, network, address string) (net.Conn, error), _ *tls.Config, address, path string) (net.Conn, error) {
	for url := "wss://" + address + path; ; {
		found, begun := attempts.Load(url)
		if !begun {
			if err := pace.Wait(ctx); err != nil {
				return nil, err
			}
			if found, begun = attempts.LoadOrStore(url, &attempt{done: make(chan struct{})}); !begun {
				go found.(*attempt).run(url)
			}
		}
		a := found.(*attempt)
		select {
		case <-a.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if a.stream == nil {
			return nil, errRefused
		} else if attempts.CompareAndDelete(url, a) {
			return a.stream, nil
		}
	}
}

func (a *attempt) run(url string) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptFor)
	defer cancel()
	if socket, _, err := websocket.Dial(ctx, url, nil); err == nil {
		a.stream = Stream(socket)
	}
	close(a.done)
	time.Sleep(unclaimedFor)
	if attempts.CompareAndDelete(url, a) && a.stream != nil {
		a.stream.Close()
	}
}
