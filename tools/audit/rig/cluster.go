// Package rig gives an audit its cluster: real daemons of a given binary on the lab's testbed, commands
// that run on any of its machines, and faults.
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/watch"
)

// FailoverAfter is the nodes' setting of that name.
const FailoverAfter = 3 * time.Second

// Sites are 30 to 50 ms apart.
var Sites = []string{"north", "south", "west"}

// sizes gives one site a spare node, to which replicas, standbys and votes can go.
var sizes = map[string]int{"north": 3, "south": 4, "west": 3}

// Options describe a cluster.
type Options struct {
	Dir      string // holds the nodes' disks while they run, and their logs for good
	Binary   string
	Old      string // the binary of an earlier release, on which every node starts; may be empty
	Seed     uint64
	Desktops []history.Desktop // each that has a user gets a laptop
	Log      *history.Log
	Watcher  *watch.Watcher
}

// A Cluster is safe for concurrent use.
type Cluster struct {
	Options
	bed     *testbed.Cluster
	links   *network.Network
	scratch string // for client files and sockets
	admin   config.Client
	apis    map[string]string // each node's address for clients
	files   atomic.Int64      // counts those in scratch

	struckTwice sync.Map // has the sites where faults have overlapped

	mu   sync.Mutex // guards the rest
	old  []string   // the nodes that run Old
	lost string     // the site that is gone, if one is
}

// Start returns a cluster that is ready. It needs root.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	c := &Cluster{Options: o, apis: map[string]string{}}
	if c.scratch, err = os.MkdirTemp("", "audit-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	options := testbed.Options{
		Dir: o.Dir, Executable: filepath.Join(c.scratch, "launch"), FailoverAfter: FailoverAfter, Seed: o.Seed,
		OwnDisks: true, SlowDisks: true, Env: []string{"GOMAXPROCS=2"},
		OnExit: func(node cluster.Node, err error) {
			if slices.Contains(c.Nodes(""), string(node)) {
				o.Log.Fail(history.Daemons, "", "%v", err)
			}
		},
	}
	for i, site := range Sites {
		link := network.Conditions{Mbit: 100, Queue: 50 * time.Millisecond, Delay: time.Duration(i+1) * 5 * time.Millisecond, LossPercent: 0.1}
		options.Sites = append(options.Sites, testbed.Site{Name: cluster.Site(site), Nodes: sizes[site], Link: link})
	}
	for _, d := range o.Desktops {
		if d.Role != history.Ordered {
			options.Roamers = append(options.Roamers, laptop(d.Name))
		}
	}
	// Each node has a binary of its own, as it would on a machine of its own.
	err = os.WriteFile(options.Executable, fmt.Appendf(nil, "#!/bin/sh\nexec '%s'/\"$DRIFTDESK_NODE\" \"$@\"\n", c.scratch), 0o700)
	for _, node := range c.Nodes("") {
		err = errors.Join(err, c.install(node, cmp.Or(o.Old, o.Binary)))
	}
	if err != nil {
		return nil, err
	}
	if c.bed, err = testbed.Start(ctx, options); err != nil {
		return nil, err
	}
	if c.links, err = c.bed.Network(); err != nil {
		return nil, err
	}
	if c.admin, err = c.bed.Admin(); err != nil {
		return nil, err
	}
	for i, node := range c.Nodes("") {
		c.apis[node] = c.admin.API[i]
	}
	return c, nil
}

// install takes effect when the node's daemon next starts.
func (c *Cluster) install(node, binary string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.old = slices.DeleteFunc(c.old, func(n string) bool { return n == node }); binary == c.Old {
		c.old = append(c.old, node)
	}
	path := filepath.Join(c.scratch, node)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(binary, path+".new"), os.Rename(path+".new", path))
}

// OldNodes returns those that have yet to be upgraded.
func (c *Cluster) OldNodes() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.old)
}

// Close ends every node, and leaves only their logs.
func (c *Cluster) Close() (err error) {
	if c.bed != nil {
		err = c.bed.Close()
	}
	return errors.Join(err, os.RemoveAll(c.scratch))
}

// Sites returns those that have not been lost.
func (c *Cluster) Sites() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(Sites), func(site string) bool { return site == c.lost })
}

// Nodes returns a site's nodes, or for an empty name those of every site that has not been lost.
func (c *Cluster) Nodes(site string) (nodes []string) {
	if site == "" {
		for _, site := range c.Sites() {
			nodes = append(nodes, c.Nodes(site)...)
		}
		return nodes
	}
	for i := range sizes[site] {
		nodes = append(nodes, fmt.Sprint(site, "/", i+1))
	}
	return nodes
}

// Path returns a new name in a private folder, which is short enough for a socket.
func (c *Cluster) Path(suffix string) string {
	return filepath.Join(c.scratch, fmt.Sprint(c.files.Add(1), suffix))
}

func (c *Cluster) clientFile(path string, settings config.Client) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// adminFile returns an admin's client file that lists the given nodes.
func (c *Cluster) adminFile(nodes ...string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := filepath.Join(c.scratch, strings.ReplaceAll(strings.Join(nodes, ","), "/", "")+".toml")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	settings := c.admin
	settings.API = nil
	for _, node := range nodes {
		settings.API = append(settings.API, c.apis[node])
	}
	return path, c.clientFile(path, settings)
}

func laptop(desktop string) network.Roamer {
	return network.Roamer{Name: cluster.Site(desktop), Link: network.Conditions{Mbit: 50, Queue: 50 * time.Millisecond, Delay: 2 * time.Millisecond, LossPercent: 0.5}}
}

// Travel takes the laptop of a desktop's user to the first of some sites, each of which is 15 ms further than the one before.
func (c *Cluster) Travel(desktop string, sites []string) error {
	trips := map[cluster.Site]time.Duration{}
	for i, site := range sites {
		trips[cluster.Site(site)] = time.Duration(i) * 15 * time.Millisecond
	}
	return c.links.Place(laptop(desktop), trips)
}

func (c *Cluster) listen(node string) (listener net.Listener, err error) {
	err = c.links.Do(cluster.Node(node), func() (err error) {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	})
	return listener, err
}
