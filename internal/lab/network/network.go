// Package network builds the lab's network: a namespace for each node, a LAN
// for each site, and one shaped uplink for each site. It needs root, changes
// nothing in the caller's namespace, and leaves nothing behind after a crash.
//
//	node namespaces │ fabric namespace
//	eth0 ───────────┼─ port ─┐
//	eth0 ───────────┼─ port ─┼─ bridge ─ up ═══ down ─ router ─ the other sites
//	eth0 ───────────┼─ port ─┘                           └─ TUN devices and the shaper
//
// Where the kernel has netem, it shapes what "up" and "down" send. Elsewhere, and
// wherever there is a [Roamer], one routing rule diverts the router's traffic through
// package shaper. Lifted, packets stay in the kernel either way. Addresses never
// change, so connections survive the switch.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network/shaper"
)

// Conditions describe a site's uplink.
type Conditions = shaper.Conditions

// Traffic counts the bytes that crossed an uplink each way.
type Traffic = shaper.Traffic

// A Site is a LAN of nodes behind one uplink.
type Site struct {
	Name  cluster.Site
	Nodes []cluster.Node
	Link  Conditions
}

// Stats covers a network's whole life.
type Stats struct {
	// Traffic counts shaped and lifted periods alike.
	Traffic map[cluster.Site]Traffic
	// Lateness is the 99th percentile of how long after its time a shaped packet
	// was delivered. Netem does not measure it, and reports zero.
	Lateness time.Duration
}

// shaping is a way to give the uplinks their properties. It starts out lifted.
type shaping interface {
	name() string
	// apply shapes the sites' uplinks, or changes how.
	apply(links []Conditions) error
	// lift undoes apply.
	lift() error
	stats() (shaper.Stats, error)
	close() error
}

// A Network is safe for concurrent use until it is closed.
type Network struct {
	fabric  namespace
	router  *netlink.Handle // inside fabric
	sites   []*site
	hosts   map[cluster.Node]*host
	shaping shaping

	mu     sync.Mutex // guards what follows, each site's limits, and every use of router and shaping
	shaped bool
	blocks map[string]int // faults in force, by what they block
}

// New builds a network with its links shaped. The seed decides loss and jitter.
// Without the privilege to make namespaces, the error is fs.ErrPermission.
func New(sites []Site, seed uint64, roamers ...Roamer) (*Network, error) {
	if err := check(sites, len(roamers)); err != nil {
		return nil, err
	}
	fabric, err := newNamespace(map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"})
	if err != nil {
		return nil, err
	}
	n := &Network{fabric: fabric, hosts: map[cluster.Node]*host{}, blocks: map[string]int{}}
	if err := n.build(sites, roamers, seed); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func check(sites []Site, roamers int) error {
	if len(sites) == 0 || len(sites) > maxSites {
		return fmt.Errorf("a network has 1 to %d sites, not %d", maxSites, len(sites))
	}
	if len(sites)+roamers > maxSites {
		return fmt.Errorf("a network of %d sites has room for %d roamers, not %d", len(sites), maxSites-len(sites), roamers)
	}
	for _, s := range sites {
		if len(s.Nodes) > maxNodes {
			return fmt.Errorf("site %s has %d nodes, and a LAN holds %d", s.Name, len(s.Nodes), maxNodes)
		}
		if err := s.Link.Check(); err != nil {
			return fmt.Errorf("uplink of site %s: %w", s.Name, err)
		}
	}
	return nil
}

func (n *Network) build(sites []Site, roamers []Roamer, seed uint64) (err error) {
	if n.router, err = n.fabric.netlink(); err != nil {
		return err
	}
	for _, s := range sites {
		if err := n.addSite(s); err != nil {
			return fmt.Errorf("build site %s: %w", s.Name, err)
		}
	}
	if err := n.addRoamers(roamers); err != nil {
		return err
	}
	if kernel := (netem{n}); len(roamers) == 0 && kernel.available() {
		n.shaping = kernel
	} else {
		own, err := newTUN(n, seed)
		if err != nil {
			return err
		}
		n.shaping = own
	}
	return n.SetShaped(true)
}

// Close takes the network down. A node's namespace lasts until its processes and connections have ended too.
func (n *Network) Close() (err error) {
	if n.shaping != nil {
		err = n.shaping.close()
	}
	if n.router != nil {
		n.router.Close()
	}
	for _, h := range n.hosts {
		h.namespace.close()
	}
	n.fabric.close()
	return err
}

// Shaper names what shapes the links: "netem" or "tun".
func (n *Network) Shaper() string { return n.shaping.name() }

// Addr returns a node's address, which is not valid for an unknown node.
func (n *Network) Addr(node cluster.Node) netip.Addr {
	if h, ok := n.hosts[node]; ok {
		return h.addr
	}
	return netip.Addr{}
}

// Do calls f inside a node's namespace. The sockets that f opens and the
// processes that it starts stay there. Goroutines that it starts are outside.
func (n *Network) Do(node cluster.Node, f func() error) error {
	h, err := n.host(node)
	if err != nil {
		return err
	}
	return h.namespace.do(f)
}

// Dial connects to a numeric address from inside a node. A connection to the
// node's own address is never shaped, counted or cut.
func (n *Network) Dial(ctx context.Context, node cluster.Node, network, address string) (conn net.Conn, err error) {
	err = n.Do(node, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// SetShaped lifts or restores every link's rate, delay and loss. Isolations and
// cuts hold either way. A BBR connection that was used while lifted remembers that
// round trip, and crawls for ten seconds or more after shaping is restored.
func (n *Network) SetShaped(shaped bool) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case shaped == n.shaped:
	case shaped:
		err = n.shaping.apply(n.links())
	default:
		err = n.shaping.lift()
	}
	if err == nil {
		n.shaped = shaped
	}
	return err
}

// Stats returns the figures so far.
func (n *Network) Stats() (Stats, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	raw, err := n.shaping.stats()
	if err != nil {
		return Stats{}, err
	}
	stats := Stats{Traffic: map[cluster.Site]Traffic{}, Lateness: raw.Lateness}
	for i, s := range n.sites {
		stats.Traffic[s.name] = raw.Traffic[i]
	}
	return stats, nil
}

func (n *Network) host(node cluster.Node) (*host, error) {
	if h, ok := n.hosts[node]; ok {
		return h, nil
	}
	return nil, fmt.Errorf("the network has no node %q", node)
}

func (n *Network) site(name cluster.Site) (*site, error) {
	for _, s := range n.sites {
		if s.name == name {
			return s, nil
		}
	}
	return nil, fmt.Errorf("the network has no site %q", name)
}
