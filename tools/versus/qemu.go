package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

// A migrator moves a guest by QEMU's own means, between machines that all have the base image.
type migrator struct {
	kit
	setting
	path         path
	dir, program string

	links          *network.Network
	source, target *process // the target only during a move
}

// A process is a QEMU. After its first error it carries out no more commands.
type process struct {
	node cluster.Node
	qmp  *qmp.Client
	top  string // the block node that takes the guest's writes
	kill func()
	err  error
}

func machineAt(site cluster.Site) cluster.Node { return cluster.Node(site + "/1") }

// spareMachine is where a drain takes the guest.
const spareMachine = cluster.Node(home + "/2")

func (m *migrator) Nodes(site cluster.Site) []cluster.Node {
	if site == home {
		return []cluster.Node{machineAt(home), spareMachine}
	}
	return []cluster.Node{machineAt(site)}
}

func (m *migrator) overlays() string { return filepath.Join(m.dir, "overlays") }

func (m *migrator) overlay(name cluster.Site) string {
	return filepath.Join(m.overlays(), string(name)+".qcow2")
}

func (m *migrator) boot(ctx context.Context) (err error) {
	var all []network.Site
	for _, name := range sites(m.trials) {
		all = append(all, network.Site{Name: name, Nodes: m.Nodes(name), Link: m.path.uplink(name)})
	}
	if m.links, err = network.New(all, 0); err != nil {
		return err
	}
	if err := os.Mkdir(m.overlays(), 0o700); err != nil {
		return err
	}
	if err := office.CreateOverlay(ctx, m.overlay(home), m.disk, "raw"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(m.overlays(), "keys.psk"), fmt.Appendf(nil, "qemu:%x\n", rand.Text()), 0o600); err != nil {
		return err
	}
	m.source, err = m.start(ctx, machineAt(home))
	return err
}

// start runs the same machine as Driftdesk's driver does, on the site's overlay.
func (m *migrator) start(ctx context.Context, node cluster.Node, more ...string) (*process, error) {
	for _, end := range []string{tlsClient, tlsServer} { // with the cipher that Driftdesk uses, which is the quickest
		more = append(more, "-object", fmt.Sprintf("tls-creds-psk,id=%s,endpoint=%[1]s,priority=NORMAL:-CIPHER-ALL:+AES-128-GCM,dir=%s", end, optionValue(m.overlays())))
	}
	ctx, cancel := context.WithCancel(ctx)
	cmd := office.Command(ctx, m.program, slices.Concat([]string{
		"-machine", "pc-i440fx-7.2", "-accel", fmt.Sprint("tcg,thread=single,tb-size=", guest.CodeCache(m.memory+qemu.Reserve)>>20),
		"-cpu", "Nehalem", "-smp", fmt.Sprint(office.CPUs), "-m", fmt.Sprint(m.memory, "B"),
		"-nodefaults", "-nic", "none", "-display", "none", "-device", "VGA", "-serial", "null", "-qmp", "stdio",
		"-blockdev", "qcow2,node-name=overlay,file.driver=file,file.filename=" + optionValue(m.overlay(node.Site())),
		"-device", "virtio-blk-pci,drive=overlay",
	}, m.Arguments, more)...)
	cmd.Stdout = nil
	input, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, m.links.Do(node, func() error {
		if err := m.tuneTCP(); err != nil {
			return err
		}
		return cmd.Start()
	})); err != nil {
		cancel()
		return nil, fmt.Errorf("start QEMU: %w", err)
	}
	p := &process{node: node, top: "overlay", kill: func() {
		cancel()
		_ = cmd.Wait() // it was killed
	}}
	p.qmp, p.err = qmp.Open(struct {
		io.Reader
		io.Writer
	}{output, input})
	return p, p.err
}

const tlsClient, tlsServer = "client", "server"

// secure adds one end's credentials to a command's arguments, if the setting has TLS.
func (m *migrator) secure(end string, args qmp.Args) qmp.Args {
	if m.TLS {
		args["tls-creds"] = end
	}
	return args
}

// tuneTCP acts on the network namespace of the calling thread.
func (m *migrator) tuneTCP() error {
	set := func(name, value string) error {
		return os.WriteFile("/proc/sys/net/ipv4/tcp_"+filepath.Base(name), []byte(value), 0)
	}
	err := set("congestion_control", "bbr")
	for name, value := range m.TCP {
		err = errors.Join(err, set(name, value))
	}
	return err
}

func (m *migrator) Network() (*network.Network, error) { return m.links, nil }

func (m *migrator) Close() error {
	for _, p := range []*process{m.source, m.target} {
		if p != nil {
			p.kill()
		}
	}
	if m.links == nil {
		return nil
	}
	return errors.Join(m.links.Close(), os.RemoveAll(m.overlays()))
}

func (p *process) do(command string, args qmp.Args) { p.query(command, args, nil) }

func (p *process) query(command string, args qmp.Args, result any) {
	if p.err == nil {
		p.err = p.qmp.Execute(command, args, result)
	}
}
