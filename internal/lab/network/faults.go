package network

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An Undo ends a fault. Calling it again does nothing more. Faults may overlap,
// and each holds until its own Undo. None tells a sender that a packet was dropped.
type Undo func() error

// IsolateNode cuts a node off from its LAN and from the WAN.
func (n *Network) IsolateNode(node cluster.Node) (Undo, error) {
	h, err := n.host(node)
	if err != nil {
		return nil, err
	}
	return n.block(string(node), func(blocked bool) error { return n.fabric.do(func() error { return disable(h.port, blocked) }) })
}

// disable stops or starts a bridge's forwarding on one port. The far end keeps its carrier.
func disable(port netlink.Link, disabled bool) error {
	const stateDisabled, stateForwarding = 0, 3
	state := byte(stateForwarding)
	if disabled {
		state = stateDisabled
	}
	header := nl.NewIfInfomsg(unix.AF_BRIDGE)
	header.Index = int32(port.Attrs().Index)
	settings := nl.NewRtAttr(unix.IFLA_PROTINFO|unix.NLA_F_NESTED, nil)
	settings.AddRtAttr(unix.IFLA_BRPORT_STATE, []byte{state})
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK)
	request.AddData(header)
	request.AddData(settings)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// IsolateSite cuts a site off from the WAN. Its LAN goes on working.
func (n *Network) IsolateSite(name cluster.Site) (Undo, error) {
	s, err := n.site(name)
	if err != nil {
		return nil, err
	}
	return n.drop(way{s.subnet(), everywhere}, way{everywhere, s.subnet()})
}

// Cut drops everything between two sites. Both still reach all the others.
func (n *Network) Cut(a, b cluster.Site) (Undo, error) {
	w, err := n.way(a, b)
	if err != nil {
		return nil, err
	}
	return n.drop(w, way{w.to, w.from})
}

// CutOneWay drops what one site sends to another.
func (n *Network) CutOneWay(from, to cluster.Site) (Undo, error) {
	w, err := n.way(from, to)
	if err != nil {
		return nil, err
	}
	return n.drop(w)
}

// CutNode drops what a node sends to another node or to a site, and with in, what it receives from there instead. Both still reach all the others.
func (n *Network) CutNode(node cluster.Node, from string, in bool) (Undo, error) {
	h, err := n.host(node)
	if err != nil {
		return nil, err
	}
	var far *net.IPNet
	near := netlink.NewIPNet(h.addr.AsSlice())
	other, isNode := n.hosts[cluster.Node(from)]
	if isNode {
		far = netlink.NewIPNet(other.addr.AsSlice())
	} else if s, err := n.site(cluster.Site(from)); err == nil {
		far = s.subnet()
	} else {
		return nil, err
	}
	w := way{near, far}
	if in {
		w, h, other = way{far, near}, other, h
	}
	if !isNode || cluster.Node(from).Site() != node.Site() {
		return n.drop(w)
	}
	// Neighbours' packets cross no router, so they are sent to a hardware address that nobody has.
	return n.block(fmt.Sprint(w.from, " to ", w.to), func(blocked bool) error {
		to := mac(other.addr)
		if blocked {
			to[1] = 0xff
		}
		return h.namespace.do(func() error {
			device, err := netlink.LinkByName("eth0")
			if err != nil {
				return err
			}
			return netlink.NeighSet(&netlink.Neigh{LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT, IP: other.addr.AsSlice(), HardwareAddr: to})
		})
	})
}

// A way is the traffic from one range of addresses to another.
type way struct{ from, to *net.IPNet }

func (n *Network) way(from, to cluster.Site) (way, error) {
	a, errFrom := n.site(from)
	b, errTo := n.site(to)
	if err := errors.Join(errFrom, errTo); err != nil {
		return way{}, err
	}
	return way{a.subnet(), b.subnet()}, nil
}

// drop has the router discard traffic.
func (n *Network) drop(ways ...way) (Undo, error) {
	var undos []Undo
	undoAll := func() (err error) {
		for _, undo := range undos {
			err = errors.Join(err, undo())
		}
		return err
	}
	for _, w := range ways {
		rule := netlink.NewRule()
		rule.Priority, rule.Type, rule.Src, rule.Dst = dropPriority, unix.FR_ACT_BLACKHOLE, w.from, w.to
		undo, err := n.block(fmt.Sprint(w.from, " to ", w.to), func(blocked bool) error {
			if blocked {
				return n.router.RuleAdd(rule)
			}
			return n.router.RuleDel(rule)
		})
		if err != nil {
			return nil, errors.Join(err, undoAll())
		}
		undos = append(undos, undo)
	}
	return undoAll, nil
}

// block calls set when the first fault on something begins, and when the last one ends.
func (n *Network) block(what string, set func(blocked bool) error) (Undo, error) {
	return n.fault(func(begin bool) error {
		before := n.blocks[what]
		after := before - 1
		if begin {
			after = before + 1
		}
		if before == 0 || after == 0 {
			if err := set(begin); err != nil {
				return fmt.Errorf("block or unblock %s: %w", what, err)
			}
		}
		n.blocks[what] = after
		return nil
	})
}

// SlowLink holds a site's uplink to at most mbit each way, of which other
// tenants keep their share. It has no effect while shaping is lifted.
func (n *Network) SlowLink(name cluster.Site, mbit float64) (Undo, error) {
	s, err := n.site(name)
	if err != nil {
		return nil, err
	}
	if err := (Conditions{Mbit: mbit}).Check(); err != nil {
		return nil, err
	}
	return n.fault(func(begin bool) error {
		if begin {
			s.limits = append(s.limits, mbit)
		} else {
			i := slices.Index(s.limits, mbit)
			s.limits = slices.Delete(s.limits, i, i+1)
		}
		if !n.shaped {
			return nil
		}
		return n.shaping.apply(n.links())
	})
}

// links returns the sites' links as the slow-link faults in force leave them.
func (n *Network) links() []Conditions {
	links := make([]Conditions, len(n.sites))
	for i, s := range n.sites {
		links[i] = s.link
		for _, limit := range s.limits {
			links[i] = links[i].AtMost(limit)
		}
	}
	return links
}

// fault calls change, with the lock held, now and when the fault is undone.
func (n *Network) fault(change func(begin bool) error) (Undo, error) {
	locked := func(begin bool) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		return change(begin)
	}
	if err := locked(true); err != nil {
		return nil, err
	}
	return sync.OnceValue(func() error { return locked(false) }), nil
}
