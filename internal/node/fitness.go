package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// A successor that failed after it had stopped the running daemon would leave the node with none, and its desktops would reboot.
// So it first tries whatever a start could refuse.

// errIfUnfit says why this process could not take the running daemon's place. It changes nothing.
func (n *node) errIfUnfit(ctx context.Context, running *os.Process) error {
	daemon, err := procfs.NewProc(running.Pid)
	if err != nil {
		return err
	}
	if err := errIfOutsideUnit(daemon); err != nil {
		return err
	}
	_ = resolve.System.Load(vfs.OS, n.addressesPath()) // the names are otherwise looked up
	if err := n.resolveListens(ctx); err != nil {
		return err
	}
	return errors.Join(errIfTaken(n.listens(), daemon), site.ErrIfUnservable(vfs.Reading, n.cfg.DataDir, n.cfg.Name, n.hosting()))
}

// errIfOutsideUnit keeps a daemon from leaving systemd's care, which would then start another in vain, and stop none.
func errIfOutsideUnit(daemon procfs.Proc) error {
	const variable = "NOTIFY_SOCKET"
	theirs, err := daemon.Environ()
	if err != nil {
		return fmt.Errorf("read the running daemon's environment: %w", err)
	}
	managed := slices.ContainsFunc(theirs, func(entry string) bool { return strings.HasPrefix(entry, variable+"=") })
	if managed && !slices.Contains(theirs, variable+"="+os.Getenv(variable)) {
		return errors.New("systemd runs this node's daemon, and would lose track of one that is started here: use 'systemctl reload driftdesk'")
	}
	return nil
}

// A listen is an address that the daemon binds.
type listen struct {
	key      string
	address  *string // which is empty if the key is not in use
	networks []string
}

func (n *node) listens() []listen {
	both := []string{"tcp", "udp"}
	return []listen{{"listen", &n.cfg.Listen, both}, {"api_listen", &n.cfg.APIListen, both}, {"metrics_listen", &n.cfg.MetricsListen, []string{"tcp"}}}
}

// errIfTaken names an address that could not be bound once the daemon has gone.
func errIfTaken(listens []listen, daemon procfs.Proc) error {
	claimed := map[string][]netip.AddrPort{}
	for _, l := range listens {
		if *l.address == "" {
			continue
		}
		resolved, err := net.ResolveTCPAddr("tcp", *l.address)
		if err != nil {
			return fmt.Errorf("%s: %w", l.key, err)
		}
		address := resolved.AddrPort()
		for _, network := range l.networks {
			if slices.ContainsFunc(claimed[network], overlaps(address)) {
				return fmt.Errorf("%s: the node's file gives port %d to another key too", l.key, address.Port())
			}
			claimed[network] = append(claimed[network], address)
			if err := tryBind(network, *l.address); err != nil && (!errors.Is(err, unix.EADDRINUSE) || !holdsAlone(daemon, network, address)) {
				return fmt.Errorf("%s: %w", l.key, err)
			}
		}
	}
	return nil
}

func tryBind(network, address string) (err error) {
	var socket io.Closer
	if network == "udp" {
		socket, err = net.ListenPacket(network, address)
	} else {
		socket, err = net.Listen(network, address)
	}
	if err != nil {
		return err
	}
	return socket.Close()
}

// overlaps returns a test for the addresses that cannot be bound beside a.
func overlaps(a netip.AddrPort) func(netip.AddrPort) bool {
	every := func(a netip.Addr) bool { return !a.IsValid() || a.IsUnspecified() }
	return func(b netip.AddrPort) bool {
		x, y := a.Addr().Unmap().WithZone(""), b.Addr().Unmap().WithZone("")
		return a.Port() == b.Port() && (x == y || every(x) || every(y))
	}
}

// holdsAlone reports whether the daemon has a socket in the address's way, and no other process has.
//
//nolint:staticcheck // the tables in /proc are slower than netlink, which is nothing to a reload
func holdsAlone(daemon procfs.Proc, network string, address netip.AddrPort) (holds bool) {
	proc, _ := procfs.NewDefaultFS()         // where the daemon was found
	own, _ := daemon.FileDescriptorTargets() // none, if it has ended
	tcp4, _ := proc.NetTCP()                 // a kernel may lack either family
	tcp6, _ := proc.NetTCP6()
	udp4, _ := proc.NetUDP()
	udp6, _ := proc.NetUDP6()
	sockets := slices.Concat(tcp4, tcp6)
	if network == "udp" {
		sockets = procfs.NetTCP(slices.Concat(udp4, udp6))
	}
	for _, s := range sockets {
		local, _ := netip.AddrFromSlice(s.LocalAddr)
		if network == "tcp" && s.St != unix.BPF_TCP_LISTEN || !overlaps(address)(netip.AddrPortFrom(local, uint16(s.LocalPort))) {
			continue
		}
		if holds = slices.Contains(own, fmt.Sprintf("socket:[%d]", s.Inode)); !holds {
			break
		}
	}
	return holds
}
