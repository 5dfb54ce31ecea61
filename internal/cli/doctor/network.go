package doctor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	dialTimeout = 3 * time.Second
	mostSkew    = time.Second
	atOnce      = 64

	syncClocks = "install chrony or systemd-timesyncd on every node"
)

func network(ctx context.Context, node config.Node) []Finding {
	if node.Name == "" {
		return []Finding{freePorts(node)}
	}
	identity, err := pki.LoadIdentity(node.Identity)
	var book *roster.Book
	if err == nil {
		book, err = roster.Open(node.Identity, identity.Trust())
	}
	if err != nil {
		return []Finding{{"ports", Fail, fmt.Sprintf("cannot read the node's keys: %v", err), "run this as root"}}
	}

	view := book.View()
	if view.Removed(node.Name) {
		return []Finding{{"ports", Fail, fmt.Sprintf("no node answers %s, which has been removed from its cluster", node.Name),
			"delete its settings, keys and data, and join it under a new name"}}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(view.Members)), view.Removed)
	troubles := make([][]Finding, len(names))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, name := range names {
		group.Go(func() error {
			if troubles[i] = reach(ctx, identity, view.Members[name].Contact); name == node.Name && troubles[i] != nil {
				if own := freePorts(node); own.Level == OK {
					troubles[i] = []Finding{{"ports", Warn, "this node's ports are free, so its daemon is not running", "systemctl start driftdesk"}}
				}
			}
			return nil
		})
	}
	_ = group.Wait() // nothing above fails

	findings := slices.Concat(troubles...)
	for _, f := range []Finding{
		fine("ports", "all %d nodes answer on TCP and UDP", len(names)),
		fine("mtu", "the largest datagram reaches each node that answers"),
		fine("clocks", "each node that answers is within %v of this one", mostSkew),
	} {
		if !slices.ContainsFunc(findings, func(other Finding) bool { return other.Check == f.Check }) {
			findings = append(findings, f)
		}
	}
	return append(findings, usersPage(node.Page, view.Members[node.Name].API)...)
}

func freePorts(node config.Node) Finding {
	for _, address := range []string{node.Listen, node.APIListen} {
		tcp, err := net.Listen("tcp", address)
		if err == nil {
			defer tcp.Close()
			var udp net.PacketConn
			if udp, err = net.ListenPacket("udp", address); err == nil {
				defer udp.Close()
			}
		}
		if err != nil {
			return Finding{"ports", Fail, err.Error(), "stop the program that has the port, which 'ss -tulpn' names, or choose another"}
		}
	}
	return fine("ports", "%s and %s are free", node.Listen, node.APIListen)
}

// reach returns what is wrong between this machine and a node.
func reach(ctx context.Context, identity *pki.Identity, to cluster.Contact) (findings []Finding) {
	shut := func(protocol, address string, err error) []Finding {
		remedy := fmt.Sprintf("let %s to %s through every firewall on the way", protocol, address)
		if errors.Is(err, unix.ECONNREFUSED) {
			remedy = "start its daemon, or " + remedy
		}
		return []Finding{{"ports", Fail, fmt.Sprintf("%s does not answer on %s: %v", to.Node, protocol, err), remedy}}
	}
	for _, address := range []string{to.Address, to.API} {
		conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
		if err != nil {
			return shut("TCP", address, err)
		}
		conn.Close()
	}
	ahead, err := wan.Knock(ctx, identity, to, false)
	if err != nil {
		return shut("UDP", to.Address, err)
	}
	if ahead.Abs() > mostSkew {
		findings = append(findings, Finding{"clocks", Warn, fmt.Sprintf("the clock of %s is %v ahead of this one's", to.Node, ahead.Round(time.Millisecond)), syncClocks})
	}
	if _, err := wan.Knock(ctx, identity, to, true); err != nil {
		findings = append(findings, Finding{"mtu", Fail, fmt.Sprintf("small datagrams reach %s, but not the largest: %v", to.Node, err), "raise the path's MTU to 1500, tunnels included"})
	}
	return findings
}
