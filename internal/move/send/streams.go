package send

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	dialWithin = 1500 * time.Millisecond
	keepIdle   = 3 * time.Minute
	maxIdle    = 4 // to one node
)

// streams keeps connections between sessions. A new one costs two round trips, and then about six more to fill the link.
type streams struct {
	cfg move.Config

	mu   sync.Mutex
	idle map[cluster.Node][]*stream
}

type stream struct {
	*wan.Conn
	to     cluster.Node
	uplink int64 // its rate when the stream was dialled: TCP's measurements are of no use on another link
	expiry *time.Timer
}

func newStreams(cfg move.Config) *streams {
	return &streams{cfg: cfg, idle: map[cluster.Node][]*stream{}}
}

func (p *streams) get(ctx context.Context, to cluster.Node) (*stream, error) {
	uplink := p.cfg.Link.Policy().Rate
	for s := p.take(to, nil); s != nil; s = p.take(to, nil) {
		if _, err := s.Stats(); err == nil && s.uplink == uplink {
			return s, nil
		}
		s.Close()
	}
	ctx, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	conn, err := p.cfg.Transport.Dial(ctx, to, protocol.Service)
	if err != nil {
		return nil, err
	}
	return &stream{Conn: conn, to: to, uplink: uplink}, nil
}

// take removes the given idle stream, or for nil the latest, and returns it if it was there.
func (p *streams) take(to cluster.Node, s *stream) *stream {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle, i := p.idle[to], len(p.idle[to])-1
	if s != nil {
		i = slices.Index(idle, s)
	}
	if i < 0 {
		return nil
	}
	s = idle[i]
	s.expiry.Stop()
	if p.idle[to] = slices.Delete(idle, i, i+1); len(p.idle[to]) == 0 {
		delete(p.idle, to)
	}
	return s
}

// put takes a stream whose session has ended cleanly.
func (p *streams) put(s *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle[s.to]) == maxIdle {
		s.Close()
		return
	}
	p.idle[s.to] = append(p.idle[s.to], s)
	s.expiry = time.AfterFunc(keepIdle, func() {
		if p.take(s.to, s) != nil {
			s.Close()
		}
	})
}

func (p *streams) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, idle := range p.idle {
		for _, s := range idle {
			s.expiry.Stop()
			s.Close()
		}
	}
	clear(p.idle)
}
