package network

import (
	"errors"
	"fmt"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/network/shaper"
)

// The router's rules, in the order that it tries them. The main table comes last.
const (
	dropPriority   = 1 + iota // faults, which so also catch the packets that are inside the shaper
	returnPriority            // what the shaper wrote goes to the main table
	divertPriority            // while shaped, everything else goes to divertTable
)

// divertTable routes each site's addresses to its TUN device.
const divertTable = 100

// tun shapes with package shaper.
type tun struct {
	network *Network
	shaper  *shaper.Shaper
	// lifted is what went round the shaper, less the kernel's count at the start
	// of the present lifted period if there is one. It wraps round.
	lifted   []Traffic
	diverted bool
}

func newTUN(n *Network, seed uint64) (*tun, error) {
	var devices []*os.File
	for _, s := range n.sites {
		device, err := n.addTUN(s)
		if err != nil {
			return nil, fmt.Errorf("add a TUN device: %w", err)
		}
		defer device.Close()
		devices = append(devices, device)
	}
	running, err := shaper.Start(devices, n.links(), seed)
	if err != nil {
		return nil, err
	}
	for _, s := range n.sites {
		if s.distances != nil {
			if err := running.Place(s.index, s.distances); err != nil {
				return nil, errors.Join(err, running.Close())
			}
		}
	}
	return &tun{network: n, shaper: running, lifted: make([]Traffic, len(n.sites))}, nil
}

func (n *Network) addTUN(s *site) (*os.File, error) {
	request, err := unix.NewIfreq(s.device("tun"))
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	var fd int
	if err := n.fabric.do(func() (err error) {
		fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		return os.NewSyscallError("open /dev/net/tun", err)
	}); err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	device, err := n.router.LinkByName(request.Name())
	if err == nil {
		back := netlink.NewRule()
		back.Priority, back.IifName, back.Table = returnPriority, request.Name(), unix.RT_TABLE_MAIN
		err = errors.Join(
			n.router.QdiscReplace(&netlink.GenericQdisc{QdiscType: "noqueue", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_ROOT}}),
			n.router.LinkSetTxQLen(device, 16384),
			n.router.LinkSetUp(device),
			n.router.RouteAdd(&netlink.Route{Table: divertTable, Dst: s.subnet(), LinkIndex: device.Attrs().Index}),
			n.router.RuleAdd(back))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), request.Name()), nil
}

func (*tun) name() string { return "tun" }

func divertRule() *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority, rule.Table = divertPriority, divertTable
	return rule
}

func (t *tun) apply(links []Conditions) error {
	if err := t.shaper.Set(links); err != nil || t.diverted {
		return err
	}
	forwarded, err := t.network.forwarded()
	if err != nil {
		return err
	}
	if err := t.network.router.RuleAdd(divertRule()); err != nil {
		return fmt.Errorf("route through the shaper: %w", err)
	}
	t.diverted = true
	add(t.lifted, forwarded)
	return nil
}

func (t *tun) lift() error {
	forwarded, err := t.network.forwarded()
	if err != nil {
		return err
	}
	if err := t.network.router.RuleDel(divertRule()); err != nil {
		return fmt.Errorf("route round the shaper: %w", err)
	}
	t.diverted = false
	for i, f := range forwarded {
		t.lifted[i].Up -= f.Up
		t.lifted[i].Down -= f.Down
	}
	return nil
}

func (t *tun) stats() (shaper.Stats, error) {
	stats, err := t.shaper.Stats()
	if err != nil {
		return stats, err
	}
	add(stats.Traffic, t.lifted)
	if !t.diverted {
		forwarded, err := t.network.forwarded()
		if err != nil {
			return stats, err
		}
		add(stats.Traffic, forwarded)
	}
	return stats, nil
}

func (t *tun) close() error { return t.shaper.Close() }

func add(sum, more []Traffic) {
	for i, m := range more {
		sum[i].Up += m.Up
		sum[i].Down += m.Down
	}
}
