package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Site i is 10.201.i.0/24. Its nodes count from .1, and its router is .254.
const (
	maxSites = 256
	maxNodes = 253
	gateway  = 254
)

const ethernetHeader = 14

var everywhere = &net.IPNet{IP: net.IP{10, 201, 0, 0}, Mask: net.CIDRMask(16, 32)}

type site struct {
	name   cluster.Site
	index  int
	link   Conditions
	limits []float64 // Mbit/s of each slow-link fault in force

	distances []time.Duration // a roamer's, one way, by the sites' indexes; nil for a site
}

type host struct {
	namespace namespace
	addr      netip.Addr
	port      netlink.Link // on the site's bridge
}

func (s *site) addr(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 201, byte(s.index), byte(host)})
}

func (s *site) subnet() *net.IPNet { return onLAN(s.addr(0)) }

// device names one of the site's devices in the fabric.
func (s *site) device(kind string) string { return fmt.Sprint(kind, s.index) }

func onLAN(addr netip.Addr) *net.IPNet {
	return &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(24, 32)}
}

func mac(addr netip.Addr) net.HardwareAddr { return append([]byte{2, 0}, addr.AsSlice()...) }

func named(name string) netlink.LinkAttrs {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.Flags = name, net.FlagUp
	return attrs
}

func (ns namespace) netlink() (h *netlink.Handle, err error) {
	err = ns.do(func() (err error) {
		h, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		return err
	})
	return h, err
}

func (n *Network) addSite(spec Site) error {
	s := &site{name: spec.Name, index: len(n.sites), link: spec.Link}
	n.sites = append(n.sites, s)
	bridge := &netlink.Bridge{LinkAttrs: named(s.device("lan")), MulticastSnooping: new(false)}
	if err := n.router.LinkAdd(bridge); err != nil {
		return fmt.Errorf("add a bridge: %w", err)
	}
	members := []netip.Addr{s.addr(gateway)}
	for i := range spec.Nodes {
		members = append(members, s.addr(i+1))
	}

	if _, err := n.plug(bridge, s.device("up"), n.fabric, s.device("down"), s.addr(gateway), members); err != nil {
		return err
	}
	for i, node := range spec.Nodes {
		if _, ok := n.hosts[node]; ok {
			return fmt.Errorf("node %s is listed twice", node)
		}
		// Saved metrics would carry a lifted link's round trip over to later connections.
		ns, err := newNamespace(map[string]string{"tcp_no_metrics_save": "1"})
		if err != nil {
			return err
		}
		h := &host{namespace: ns, addr: s.addr(i + 1)}
		n.hosts[node] = h
		if h.port, err = n.plug(bridge, fmt.Sprint(s.device("port"), "-", i+1), ns, "eth0", h.addr, members); err != nil {
			return err
		}
	}
	return nil
}

// plug joins a namespace to a LAN by a veth pair, and returns the bridge's end.
// The first member is the gateway. Every neighbour is fixed, because failed ARP
// would tell a node that it is cut off, and the kernel's ARP table is small.
// Without ARP the bridge must be told too, or it would flood LAN traffic up the uplink.
func (n *Network) plug(bridge netlink.Link, portName string, ns namespace, name string, addr netip.Addr, members []netip.Addr) (netlink.Link, error) {
	port := netlink.NewVeth(named(portName))
	port.MasterIndex = bridge.Attrs().Index
	port.PeerName, port.PeerHardwareAddr, port.PeerNamespace = name, mac(addr), netlink.NsFd(ns.handle)
	if err := n.router.LinkAdd(port); err != nil {
		return nil, fmt.Errorf("add a veth pair: %w", err)
	}
	h, err := ns.netlink()
	if err != nil {
		return nil, err
	}
	defer h.Close()
	device, err := h.LinkByName(name)
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		n.router.NeighAdd(&netlink.Neigh{LinkIndex: port.Index, Family: unix.AF_BRIDGE, State: netlink.NUD_NOARP, Flags: netlink.NTF_MASTER, HardwareAddr: mac(addr)}),
		h.LinkSetUp(&netlink.Device{LinkAttrs: named("lo")}),
		h.LinkSetUp(device),
		h.AddrAdd(device, &netlink.Addr{IPNet: onLAN(addr)}))
	for _, other := range members {
		if other != addr {
			err = errors.Join(err, h.NeighAdd(&netlink.Neigh{LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT, IP: other.AsSlice(), HardwareAddr: mac(other)}))
		}
	}
	if addr != members[0] {
		err = errors.Join(err, h.RouteAdd(&netlink.Route{Gw: members[0].AsSlice()}))
	}
	if err != nil {
		return nil, fmt.Errorf("set up %s: %w", addr, err)
	}
	return port, nil
}

// forwarded returns the kernel's count of what crossed each uplink's veth pair.
func (n *Network) forwarded() ([]Traffic, error) {
	traffic := make([]Traffic, len(n.sites))
	for i, s := range n.sites {
		up, err := n.router.LinkByName(s.device("up"))
		if err != nil {
			return nil, fmt.Errorf("read the counters of site %s: %w", s.name, err)
		}
		c := up.Attrs().Statistics
		traffic[i] = Traffic{Up: c.TxBytes - ethernetHeader*c.TxPackets, Down: c.RxBytes - ethernetHeader*c.RxPackets}
	}
	return traffic, nil
}
