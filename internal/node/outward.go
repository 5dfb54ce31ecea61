package node

import (
	"context"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/holder"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// addressesLast is how long the list of the cluster's addresses serves guests' connections.
const addressesLast = time.Second

func (n *node) newExchange(outwardSocket string) *outbound.Exchange {
	return outbound.NewExchange(outbound.ExchangeConfig{
		Self: n.cfg.Name, Dir: filepath.Join(n.cfg.RunDir, "holders"), Log: n.log, Send: n.mail.tunnel, Uplink: n.mail.link.Admit,
		Epoch: func(g outbound.Guest) cluster.Epoch { return g.(guest.Control).Epoch() },
		Start: func(dir, desktop string) error {
			child, err := process.Spawn(dir, holder.Command, holder.Spec{Desktop: desktop, Node: n.cfg.Name, Daemon: outwardSocket})
			if err == nil {
				go child.Wait() //nolint:errcheck // it only reaps the child, which may outlive this daemon
			}
			return err
		},
	})
}

// serveOutward makes guests' outward connections until ctx ends.
func (n *node) serveOutward(ctx context.Context, listener net.Listener) error {
	var mu sync.Mutex // guards the next two
	var nodes outbound.Nodes
	var listed time.Time
	return outbound.Serve(ctx, listener, outbound.Config{
		InForce: n.guestPolicy, Log: n.log, Dial: outbound.Dialer.DialContext,
		Uplink: n.mail.link.AdmitOutside, Exchange: n.mail.exchange, NoOutward: qemu.NoOutward,
		Confirm: func(ctx context.Context) bool {
			confirmed, _ := loop.Await(ctx, n.site.Real, func(done func(bool, error)) { // an error confirms nothing
				n.site.Agent.Confirm(func(confirmed bool) { done(confirmed, nil) })
			})
			return confirmed
		},
		Find: func(id string) (outbound.Guest, bool) {
			m := n.machines.Find(id)
			return m, m != nil
		},
		Nodes: func(ctx context.Context) (_ outbound.Nodes, err error) {
			mu.Lock()
			defer mu.Unlock()
			if time.Since(listed) > addressesLast {
				if nodes, err = n.ownAddresses(ctx); err == nil {
					listed = time.Now()
				}
			}
			return nodes, err
		},
	})
}

// ownAddresses lists this machine's addresses and the roster's. It leaves out a name that has never had one, and so leads nowhere.
func (n *node) ownAddresses(ctx context.Context) (nodes outbound.Nodes, _ error) {
	interfaces, err := net.InterfaceAddrs()
	if err != nil {
		return nodes, err
	}
	for _, a := range interfaces {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			nodes.Hosts = append(nodes.Hosts, prefix.Addr())
		}
	}
	addPort := func(address string) {
		_, text, _ := net.SplitHostPort(address)
		if port, err := strconv.ParseUint(text, 10, 16); err == nil && !slices.Contains(nodes.Ports, uint16(port)) {
			nodes.Ports = append(nodes.Ports, uint16(port))
		}
	}
	for _, address := range []string{n.cfg.Listen, n.cfg.APIListen, n.cfg.MetricsListen} {
		addPort(address)
	}
	known, cancel := context.WithCancel(ctx)
	cancel() // so that no lookup is waited for; keepAddresses makes them
	for _, address := range n.rosterAddresses() {
		addPort(address)
		found, _ := resolve.System.Addresses(known, address)
		for _, a := range found {
			nodes.Hosts = append(nodes.Hosts, a.Addr().Unmap())
		}
	}
	return nodes, nil
}
