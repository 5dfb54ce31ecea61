package session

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
	// DialWithin is how long a node may take to accept a stream.
	DialWithin = 1500 * time.Millisecond

	keepIdle = 3 * time.Minute
	maxIdle  = 4 // to one node
)

// Streams keeps connections between sessions. A new one costs two round trips, and then about six more to fill the link.
type Streams struct {
	cfg move.Config

	mu   sync.Mutex
	idle map[cluster.Node][]*stream
}

type stream struct {
	*wan.Conn
	to     cluster.Node
	link   link // when the stream was dialled: TCP's measurements are of no use on another
	expiry *time.Timer
}

type link struct {
	rate     int64
	slowPort bool
}

// NewStreams returns a pool that has none.
func NewStreams(cfg move.Config) *Streams {
	return &Streams{cfg: cfg, idle: map[cluster.Node][]*stream{}}
}

func (p *Streams) get(ctx context.Context, to cluster.Node) (*stream, error) {
	now := link{p.cfg.Link.Settings().Rate, p.cfg.Link.SlowPort()}
	for s := p.take(to, nil); s != nil; s = p.take(to, nil) {
		if s.Wake() == nil && s.link == now {
			return s, nil
		}
		s.Close()
	}
	ctx, cancel := context.WithTimeout(ctx, DialWithin)
	defer cancel()
	conn, err := p.cfg.Transport.Dial(ctx, to, protocol.Service)
	if err != nil {
		return nil, err
	}
	return &stream{Conn: conn, to: to, link: now}, nil
}

// take removes the given idle stream, or for nil the latest, and returns it if it was there.
func (p *Streams) take(to cluster.Node, s *stream) *stream {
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
func (p *Streams) put(s *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle[s.to]) == maxIdle || s.Rest() != nil {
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

// Close closes those that are idle.
func (p *Streams) Close() {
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
