// Package places shares a bounded number of places among holders who do not trust each other.
package places

import (
	"net/netip"
	"slices"
	"sync"
)

// A Pool always has room for a holder that has little: when it is full, the holder that has most gives up its oldest place.
type Pool[Holder comparable] struct {
	each, all int

	mu    sync.Mutex // guards the rest
	held  map[Holder][]*place
	taken int
}

type place struct{ evict func() }

// New returns a Pool of all places, of which one holder may have each.
func New[Holder comparable](each, all int) *Pool[Holder] {
	return &Pool[Holder]{each: each, all: all, held: map[Holder][]*place{}}
}

// Take gives a holder a place, unless it has as many as it may. If the place goes to another, that one's call of Take calls evict,
// which must not block. Leave frees the place, and may be called again, or after evict.
func (p *Pool[Holder]) Take(holder Holder, evict func()) (leave func(), ok bool) {
	p.mu.Lock()
	if len(p.held[holder]) >= p.each {
		p.mu.Unlock()
		return func() {}, false
	}
	own := &place{evict}
	p.held[holder] = append(p.held[holder], own)
	if p.taken++; p.taken > p.all {
		greediest := holder
		for other, places := range p.held {
			if len(places) > len(p.held[greediest]) || len(p.held[greediest]) == 1 && greediest == holder {
				greediest = other
			}
		}
		oldest := p.held[greediest][0]
		p.free(greediest, oldest)
		defer oldest.evict()
	}
	p.mu.Unlock()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.free(holder, own)
	}, true
}

func (p *Pool[Holder]) free(holder Holder, own *place) {
	i := slices.Index(p.held[holder], own)
	if i < 0 {
		return
	}
	p.taken--
	if p.held[holder] = slices.Delete(p.held[holder], i, i+1); len(p.held[holder]) == 0 {
		delete(p.held, holder)
	}
}

// Neighbourhood returns who stands behind an IP:PORT: its address, or for IPv6 its /64, all of which one machine can use.
func Neighbourhood(address string) string {
	parsed, _ := netip.ParseAddrPort(address) // all that do not parse count as one
	ip := parsed.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return prefix.String()
}
