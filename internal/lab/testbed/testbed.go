// Package testbed runs a cluster of real node processes on one machine, and breaks it on request.
//
// As root, each node has its own network, mount and PID namespaces, and sites
// are joined by shaped links. A node shares the machine's files, so it reaches
// a unix socket of the caller's by path, but its process IDs mean nothing
// outside. Without root, nodes run on loopback and nothing is shaped.
//
// No process, mount or device outlives the caller, however that ends.
package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A Site has nodes named NAME/1, NAME/2 and so on.
type Site struct {
	Name         cluster.Site
	Nodes        int
	Link         network.Conditions // its rates are also the nodes' uplink_mbit and downlink_mbit
	Memory       config.Size        // for desktops, on each node; zero means no limit
	SharedLayers []string           // absolute paths of read-only folders of base layers
}

// Options describe a cluster.
type Options struct {
	// Dir is made if missing, and serves one cluster at a time. The nodes' keys
	// and data are in lab-cluster/, which Close removes. Their logs stay in logs/.
	Dir   string
	Sites []Site
	// Roamers are users' machines in the cluster's Network. On loopback there are none.
	Roamers []network.Roamer
	// Executable is run as "Executable node --config FILE". Empty means the running one.
	Executable   string
	otherRelease bool // it was given, and so may be of any
	// Env is added to the caller's environment for every daemon, and so is DRIFTDESK_NODE, the node's name.
	Env             []string
	FailoverAfter   time.Duration      // zero means the nodes' default
	SiteLease       time.Duration      // likewise
	TimeScale       float64            // likewise
	Snapshots       config.Snapshots   // likewise
	GuestAllow      []config.Target    // likewise
	GuestDNS        config.NameServers // likewise
	QEMU, QEMUAccel string             // likewise
	LogLevel        slog.Level
	Seed            uint64 // for the links' loss and jitter
	// Page, if set, is served by every node. Its address is taken to be the first node's.
	Page *config.Page
	// OwnDisks gives each node an ext4 on a loop device, which PowerLoss and
	// FillDisk need. It takes root and mkfs.ext4, and makes syncs slower, so it is off but for tests of those faults.
	// Its cost was not measured. See journal/lab-nodes.md.
	OwnDisks bool

	// DiskBytes is the size of each of those disks, if they are to be smaller than usual.
	DiskBytes int64
	// SlowDisks passes every sync through the node's supervisor, which SlowDisk needs. It adds some tens of microseconds to each,
	// so it is off but for tests of that fault. See journal/slow-disks.md.
	SlowDisks bool
	// Loopback runs the cluster as if without root. That spares the namespaces and shaped links, which was not measured.
	// It is off because times then say nothing of a WAN, so turn it on for tests that judge none. See journal/lab-network.md.
	Loopback bool
	// OnExit, if set, is called from another goroutine when a daemon exits though
	// no fault ended it. The error names the node and quotes the end of its log.
	// It must not call the cluster's methods.
	OnExit func(cluster.Node, error)
}

// ErrLoopback refuses what needs namespaces.
var ErrLoopback = errors.New("the cluster runs on loopback, where links are not shaped and disks are plain folders: this needs root")

// A Cluster is safe for concurrent use until it is closed.
type Cluster struct {
	options Options
	folder  *folder
	network *network.Network // nil on loopback
	ports   ports
	nodes   []*node
	byName  map[cluster.Node]*node
}

// Start starts a cluster with its links shaped, and returns once it is ready. The context bounds only this call.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.otherRelease = options.Executable != ""; !options.otherRelease {
		var err error
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	folder, err := claim(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, folder: folder, byName: map[cluster.Node]*node{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.connect(); err != nil {
		return err
	}
	if err := c.configure(); err != nil {
		return err
	}
	if err := c.each(func(n *node) error {
		if err := n.disk.reset(""); err != nil {
			return err
		}
		return n.revive()
	}); err != nil {
		return err
	}
	return c.WaitReady(ctx)
}

func (s Site) nodes() (names []cluster.Node) {
	for i := range s.Nodes {
		names = append(names, cluster.Node(fmt.Sprint(s.Name, "/", i+1)))
	}
	return names
}

// connect builds the network, if this process may.
func (c *Cluster) connect() (err error) {
	var sites []network.Site
	for _, s := range c.options.Sites {
		if s.Nodes < cluster.MinNodes {
			return fmt.Errorf("site %s has %d of the %d nodes it needs", s.Name, s.Nodes, cluster.MinNodes)
		}
		sites = append(sites, network.Site{Name: s.Name, Nodes: append(s.nodes(), visitor(s.Name)), Link: s.Link})
	}
	if !c.options.Loopback {
		if c.network, err = network.New(sites, c.options.Seed, c.options.Roamers...); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	if c.network == nil && c.options.OwnDisks {
		return fmt.Errorf("give each node a disk that can lose power or fill up: %w", ErrLoopback)
	}
	return nil
}

// configure writes every node's keys and settings, and makes its client.
func (c *Cluster) configure() error {
	const ampleMemory = 1 << 40
	var settings []config.LocalNode
	for _, s := range c.options.Sites {
		for _, name := range s.nodes() {
			address, api, err := c.addresses(name)
			if err != nil {
				return err
			}
			n := c.addNode(name, api)
			if page := c.options.Page; page != nil {
				page.Address = "https://" + c.nodes[0].api
			}
			settings = append(settings, config.LocalNode{Address: address, API: api, Earlier: c.options.otherRelease, Node: config.Node{
				Name: name, DataDir: n.disk.data(), RunDir: n.runDir,
				TimeScale: c.options.TimeScale, LogLevel: c.options.LogLevel,
				Memory: cmp.Or(s.Memory, ampleMemory), UplinkMbit: config.Mbit(s.Link.Mbit), DownlinkMbit: config.Mbit(s.Link.DownMbit), SharedLayers: s.SharedLayers,
				QEMU: c.options.QEMU, QEMUAccel: c.options.QEMUAccel, Page: c.options.Page,
				Agreed: config.Agreed{
					FailoverAfter: config.Duration(c.options.FailoverAfter), SiteLease: config.Duration(c.options.SiteLease),
					GuestAllow: c.options.GuestAllow, GuestDNS: c.options.GuestDNS, Snapshots: c.options.Snapshots,
				},
			}})
		}
	}
	if err := config.WriteLocalCluster(c.folder.state, settings); err != nil {
		return err
	}
	admin, err := c.Admin()
	if err != nil {
		return err
	}
	for _, n := range c.nodes {
		admin.API = []string{n.api}
		n.client = client.New(admin, client.WithDialer(n.dial), client.WithPatience(0))
		if err := os.WriteFile(n.log, nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addNode(name cluster.Node, api string) *node {
	settings := config.LocalNodePath(c.folder.state, name)
	home := filepath.Dir(settings)
	n := &node{
		name: name, api: api, settings: settings, options: &c.options, network: c.network,
		runDir: filepath.Join(c.folder.run, fmt.Sprint(len(c.nodes))),
		log:    filepath.Join(c.folder.logs, filepath.Base(home)+".log"),
		disk:   newDisk(home, c.options.OwnDisks, c.options.DiskBytes),
	}
	c.nodes, c.byName[name] = append(c.nodes, n), n
	return n
}

func (c *Cluster) each(f func(*node) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, n := range c.nodes {
		group.Go(func() error { return f(n) })
	}
	return group.Wait()
}

// Close ends every process and removes everything but the logs. Faults in force need no undoing.
func (c *Cluster) Close() error {
	err := c.each((*node).close)
	if c.network != nil {
		err = errors.Join(err, c.network.Close())
	}
	c.ports.release()
	return errors.Join(err, c.folder.release())
}

// Nodes returns a site's nodes in order, or for an empty name all the cluster's.
func (c *Cluster) Nodes(site cluster.Site) (names []cluster.Node) {
	for _, n := range c.nodes {
		if site == "" || n.name.Site() == site {
			names = append(names, n.name)
		}
	}
	return names
}

// Client returns an admin's client for one of the cluster's nodes, which the
// caller must not close. It repeats no call. Its traffic is not shaped or
// counted, and reaches even an isolated node.
func (c *Cluster) Client(name cluster.Node) *client.Client { return c.byName[name].client }

// Admin returns an admin's settings, which list every node's own address.
func (c *Cluster) Admin() (config.Client, error) {
	return config.LoadClient(config.LocalClientPath(c.folder.state))
}

// visitor names a machine on a site's LAN that is no node, and that no node's fault hits.
func visitor(site cluster.Site) cluster.Node { return cluster.Node(site + "/visitor") }

// DialAsVisitor connects to a node's address for clients, from the LAN of the node's own site.
func (c *Cluster) DialAsVisitor(ctx context.Context, protocol, address string) (net.Conn, error) {
	i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.api == address })
	switch {
	case i < 0:
		return nil, fmt.Errorf("no node takes clients at %s", address)
	case c.network == nil:
		return c.nodes[i].dial(ctx, protocol, address)
	}
	return c.network.Dial(ctx, visitor(c.nodes[i].name.Site()), protocol, address)
}

// LogPath returns the file that takes the output of one of the cluster's nodes, across restarts.
func (c *Cluster) LogPath(name cluster.Node) string { return c.byName[name].log }

// DataFS returns the type of the file system under the cluster's folder, such as "ext4" or "tmpfs".
func (c *Cluster) DataFS() string { return c.folder.fsType }

// Network returns the links, to lift, count or break, or else ErrLoopback. The caller must not close it.
func (c *Cluster) Network() (*network.Network, error) {
	if c.network == nil {
		return nil, ErrLoopback
	}
	return c.network, nil
}

// Shaper names what shapes the links: "netem", "tun", or on loopback "none".
func (c *Cluster) Shaper() string {
	if c.network == nil {
		return "none"
	}
	return c.network.Shaper()
}
