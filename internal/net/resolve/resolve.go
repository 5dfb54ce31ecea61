// Package resolve turns host names into addresses, in a way that outlives the name server.
//
// Only the first use of a name waits for a lookup. After that the name keeps its last good addresses, for however
// long lookups fail, and is looked up again in the background. That is safe because nodes prove who they are by
// their keys: an address that is out of date can fail, but cannot mislead.
package resolve

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// A name that is in use is looked up this often. So is one that nothing uses, until it has an address.
	refreshEvery = 30 * time.Second

	// retryEvery spaces the lookups of a name that is wanted, and has no address that works.
	retryEvery = time.Second

	lookupTimeout = 30 * time.Second
)

// A Lookup returns a host's addresses, best first. Unless it is strict, it may leave out a family whose query failed.
type Lookup func(ctx context.Context, host string, strict bool) ([]netip.Addr, error)

// System asks the machine's name service. It is shared by the whole process, as that service is.
var System = New(func(ctx context.Context, host string, strict bool) ([]netip.Addr, error) {
	return (&net.Resolver{StrictErrors: strict}).LookupNetIP(ctx, "ip", host)
})

// A Resolver remembers the addresses of the names that it is asked for. It is safe for concurrent use.
type Resolver struct {
	lookup Lookup

	mu      sync.Mutex // guards names, and their fields
	names   map[string]*name
	changed bool // since the addresses were last saved
}

type name struct {
	ips     []netip.Addr  // the last good answer; replaced, never changed in place
	worked  netip.Addr    // took the latest connection
	err     error         // of the latest lookup
	ended   time.Time     // when the latest lookup did
	pending chan struct{} // closed when the lookup in progress ends; nil if there is none
}

// New returns a Resolver that knows no name yet.
func New(lookup Lookup) *Resolver { return &Resolver{lookup: lookup, names: map[string]*name{}} }

// Addresses returns what a HOST:PORT stands for, best first. Without an error there is at least one.
func (r *Resolver) Addresses(ctx context.Context, address string) ([]netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(address); err == nil {
		return []netip.AddrPort{netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port())}, nil
	}
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("address %s: %w", address, err)
	}
	if host == "" {
		return []netip.AddrPort{netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(port))}, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.name(host)
	if len(n.ips) > 0 {
		r.refresh(host, refreshEvery)
	} else if pending := r.refresh(host, retryEvery); pending != nil {
		r.mu.Unlock()
		select {
		case <-pending:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	if len(n.ips) == 0 && n.err != nil {
		return nil, n.err
	} else if len(n.ips) == 0 {
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
	var all []netip.AddrPort
	for _, ip := range n.ips {
		if found := netip.AddrPortFrom(ip, uint16(port)); ip == n.worked {
			all = slices.Insert(all, 0, found)
		} else {
			all = append(all, found)
		}
	}
	return all, nil
}

// Failure returns the error of the latest lookup of a HOST:PORT's name, or nil.
func (r *Resolver) Failure(address string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if host := hostName(address); r.names[host] != nil {
		if r.names[host].err != nil {
			r.refresh(host, retryEvery) // or a name that has gone out of use would fail for good
		}
		return r.names[host].err
	}
	return nil
}

// hostName returns the name in a HOST:PORT, or "" if it has an IP address or nothing there.
func hostName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
		return ""
	}
	return host
}

// name needs the lock.
func (r *Resolver) name(host string) *name {
	if r.names[host] == nil {
		r.names[host] = new(name)
	}
	return r.names[host]
}

// refresh starts a lookup, unless one has ended within age. It returns the one in progress, if any. It needs the lock.
func (r *Resolver) refresh(host string, age time.Duration) <-chan struct{} {
	n := r.name(host)
	if n.pending == nil && time.Since(n.ended) >= age {
		n.pending = make(chan struct{})
		go func(old []netip.Addr) { // nobody waits for it, since it holds nothing and ends within lookupTimeout
			ips, err := r.update(host, old)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.changed = r.changed || len(ips) != len(old) || len(missing(ips, old)) > 0
			close(n.pending)
			n.ips, n.err, n.ended, n.pending = ips, err, time.Now(), nil
		}(n.ips)
	}
	return n.pending
}

// update returns the addresses that a host is to have in place of old, which are those again if the lookup fails.
func (r *Resolver) update(host string, old []netip.Addr) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ips, err := r.lookup(ctx, host, false)
	if err != nil {
		return old, err
	}
	// The IPv4 and IPv6 addresses take a query each. If one family has vanished, its query may merely have failed.
	vanished := slices.DeleteFunc(slices.Clone(old), func(was netip.Addr) bool {
		return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() == was.Is4() })
	})
	if len(vanished) > 0 {
		if sure, err := r.lookup(ctx, host, true); err == nil {
			ips = sure
		} else {
			ips = append(ips, vanished...)
		}
	}
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	return ips, nil
}

// missing returns the elements of all that are not among some.
func missing[T comparable](all, some []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return slices.Contains(some, v) })
}
