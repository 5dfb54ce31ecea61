package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The defaults that setting a node up shares with [Load].
const (
	DefaultNodePath   = "/etc/driftdesk/node.toml"
	DefaultDataDir    = "/var/lib/driftdesk"
	DefaultRunDir     = "/run/driftdesk"
	DefaultPort       = 7400
	DefaultAPIPort    = 7401
	DefaultUplinkMbit = 100
	DefaultSiteLease  = 7 * 24 * time.Hour

	identityDir  = "identity"
	authorityDir = "authority"
)

// The bounds of [Node.TimeScale].
const (
	MinTimeScale = 0.001
	MaxTimeScale = 100_000
)

const (
	unsetSize Size = -1      // which no file can say
	leastSize Size = 1 << 20 // a smaller one lacks its unit
)

var (
	trackers     = []string{"auto", "kernel", "compare"}
	accelerators = []string{"auto", "tcg", "kvm"}
)

// A Node is one daemon's settings. [Load] fills in every default and makes every path absolute.
type Node struct {
	Name         cluster.Node `toml:"name"`                    // SITE/NAME, as in the roster
	DataDir      string       `toml:"data_dir,omitempty"`      // for what outlives a reboot
	RunDir       string       `toml:"run_dir,omitempty"`       // for what must not outlive a reboot
	Identity     string       `toml:"identity,omitempty"`      // the folder of the node's keys, certificate and roster, which it must be able to write to
	Authority    string       `toml:"authority,omitempty"`     // the folder that holds the cluster's key if this node is a signer
	Listen       string       `toml:"listen,omitempty"`        // for other nodes; by default DefaultPort on all addresses
	APIListen    string       `toml:"api_listen,omitempty"`    // for clients; by default DefaultAPIPort
	Memory       Size         `toml:"memory,omitempty"`        // for desktops; by default 80% of the machine's, or of its cgroup's limit
	UplinkMbit   Mbit         `toml:"uplink_mbit,omitempty"`   // the rate of the site's uplink, outwards
	DownlinkMbit Mbit         `toml:"downlink_mbit,omitempty"` // and inwards, if that differs
	ScrubEvery   Duration     `toml:"scrub_every,omitempty"`   // how often each layer and snapshot is read through for rot
	CollectAfter Duration     `toml:"collect_after,omitempty"` // how long a layer that nothing needs is kept
	Tracker      string       `toml:"tracker,omitempty"`       // how dirty pages are found: "auto", "kernel" or "compare"
	QEMU         string       `toml:"qemu,omitempty"`          // the program that runs virtual machines: a path, or a name on the PATH
	LogLevel     slog.Level   `toml:"log_level,omitempty"`
	LogFormat    string       `toml:"log_format,omitempty"` // "json", or else text

	Agreed

	// Keys are those that the file has, such as "snapshots.every".
	Keys []string `toml:"-"`

	// StandbyQuota caps the disk for desktops that run elsewhere, which keeps the rest free. There is none by default, since standbys give way
	// when the disk fills, and each that is evicted makes a first visit. Set it where other programs share the file system. See journal/standby-quota.md.
	StandbyQuota Size `toml:"standby_quota,omitempty"`

	// Page has the node serve the users' page, so that they need only a browser. There is none by default, since it needs the operator's own certificate.
	// Set it once there is one that browsers trust. See journal/users-page.md.
	Page *Page `toml:"page,omitempty"`

	// NoPreload keeps likely standbys out of spare memory. That gains up to half of the node's free memory for other uses, such as the page cache;
	// what that is worth was not measured. It is off because loading took 1.2 s of a 1.6 s return for 2 GiB, and 5 s for 8 GiB.
	// Turn it on where other programs share the machine's RAM. See journal/standbys.md.
	NoPreload bool `toml:"no_preload,omitempty"`

	// MoveUnverified lets a desktop leave this node although no pause has room to read all of its memory. That gains the moves of desktops
	// that are too large for the node's cores, which read 5 to 20 GB/s each. It is off because such a desktop runs for seconds before its memory is known to be right.
	// Turn it on where 'doctor' says that desktops are too large, and they must move all the same. See journal/checking-memory.md.
	MoveUnverified bool `toml:"move_unverified,omitempty"`

	// SharedLayers are read-only folders of base layers. A node neither fetches nor stores a layer that is in one; the gain was not measured.
	// There are none by default, since Driftdesk needs no shared storage and cannot mend such a folder.
	// Name one where nodes share a machine or a read-only volume. journal/image-layers.md has the layers' design, and nothing on this setting.
	SharedLayers []string `toml:"shared_layers,omitempty"`

	// QEMUAccel is "tcg" for software emulation, "kvm", with which guests run on the processor itself, or "auto" for that where it works. That gain was not measured.
	// KVM is off because it has never been run, so neither its freeze nor its dirty tracking is known.
	// Turn it on once 'driftdesk lab try-kvm' has passed on the site's own machines. See journal/qemu-guest.md.
	QEMUAccel string `toml:"qemu_accel,omitempty"`

	// MetricsListen serves metrics and health in plain HTTP, so that a scraper needs no token or certificate. There is no gain in speed to measure.
	// It is off because it tells all who reach it how large and how busy the site is.
	// Turn it on for a scraper that cannot send a token, on loopback or a trusted network. See journal/monitoring.md.
	MetricsListen string `toml:"metrics_listen,omitempty"`

	// TimeScale is the true seconds that one second stands for in the user's day. It never scales round trips, leases or the freeze.
	// It lets the lab play a day in 13 minutes. It is off because it makes every forecast and deadline wrong for real users,
	// so turn it on only in the lab. See journal/day-simulator.md.
	TimeScale float64 `toml:"time_scale,omitempty"`
}

// Defaults returns the settings of a node whose file is empty.
func Defaults() (Node, error) {
	memory, err := machineMemory()
	if err != nil {
		return Node{}, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	return Node{
		DataDir:      DefaultDataDir,
		RunDir:       DefaultRunDir,
		Authority:    authorityDir,
		Listen:       fmt.Sprint(":", DefaultPort),
		APIListen:    fmt.Sprint(":", DefaultAPIPort),
		Identity:     identityDir,
		Memory:       min(memory, MemoryLimit()) / 5 * 4,
		UplinkMbit:   DefaultUplinkMbit,
		ScrubEvery:   Duration(7 * 24 * time.Hour),
		CollectAfter: Duration(24 * time.Hour),
		Agreed:       DefaultAgreed(),
		Tracker:      "auto",
		QEMU:         "qemu-system-x86_64",
		QEMUAccel:    "tcg",
		TimeScale:    1,
	}, nil
}

// LayersDir returns the folder of the node's own layers.
func (n Node) LayersDir() string { return filepath.Join(n.DataDir, "layers") }

// Load reads a node's settings.
// Relative paths in the file are taken from the file's folder.
func Load(path string) (Node, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Node{}, err
	}
	n, err := Defaults()
	if err != nil {
		return Node{}, err
	}
	n.StandbyQuota = unsetSize
	err = load(path, &n, func(data []byte) error {
		var table map[string]any
		if err := cmp.Or(n.check(), Decode(data, &table)); err != nil {
			return err
		}
		n.Keys = keysOf(table)
		n.StandbyQuota = max(n.StandbyQuota, 0)
		n.resolvePaths(dir)
		return nil
	})
	return n, err
}

func (n *Node) check() error {
	switch {
	case n.Name == "":
		return errors.New(`name is missing: give this node's name in the roster, such as "downtown/1"`)
	case slices.Contains([]string{n.DataDir, n.RunDir, n.Identity, n.Authority, n.QEMU}, ""):
		return errors.New("data_dir, run_dir, identity, authority and qemu cannot be empty: leave a key out for its default")
	case n.ScrubEvery < Duration(time.Minute) || n.CollectAfter < Duration(time.Minute):
		return errors.New("scrub_every and collect_after must be at least 1m")
	case !(n.TimeScale >= MinTimeScale && n.TimeScale <= MaxTimeScale):
		return fmt.Errorf("time_scale is %v, and must be from %v to %v", n.TimeScale, MinTimeScale, MaxTimeScale)
	case n.Memory < leastSize:
		return errors.New(`memory must be above zero, and written with its unit, as in "64GiB"`)
	case n.StandbyQuota != unsetSize && n.StandbyQuota < leastSize:
		return errors.New(`standby_quota must be at least "1MiB", which keeps next to none: write its unit, or leave the key out for no limit`)
	case !slices.Contains([]string{"", "text", "json"}, n.LogFormat):
		return fmt.Errorf(`log_format %.40q is neither "text" nor "json"`, n.LogFormat)
	case !slices.Contains(trackers, n.Tracker):
		return fmt.Errorf("tracker %.40q is not one of %q", n.Tracker, trackers)
	case !slices.Contains(accelerators, n.QEMUAccel):
		return fmt.Errorf("qemu_accel %.40q is not one of %q", n.QEMUAccel, accelerators)
	}
	if n.Page != nil {
		if err := n.Page.check(); err != nil {
			return err
		}
	}
	if n.MetricsListen != "" {
		if err := cluster.CheckAddress("metrics_listen", n.MetricsListen); err != nil {
			return err
		}
	}
	return errors.Join(cluster.CheckAddress("listen", n.Listen), cluster.CheckAddress("api_listen", n.APIListen), CheckUplink(n.UplinkMbit), CheckDownlink(n.DownlinkMbit), n.Check())
}

// Lull returns how long a site must be calm before it rebalances by itself. In the lab that still outlasts a restart.
func (n *Node) Lull() time.Duration {
	return max(time.Duration(float64(3*time.Minute)/cmp.Or(n.TimeScale, 1)), 10*time.Second)
}

// Logger returns the daemon's log. A line of JSON names its node, since it is meant to be mixed with others'.
func (n *Node) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: n.LogLevel}
	if n.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options)).With("daemon", n.Name)
	}
	return slog.New(slog.NewTextHandler(w, options))
}

// CheckUplink says why no uplink can have this rate, if none can.
func CheckUplink(mbit Mbit) error { return checkRate("uplink_mbit", mbit) }

// CheckDownlink is CheckUplink for the way in, where zero means the same as the way out.
func CheckDownlink(mbit Mbit) error {
	if mbit == 0 {
		return nil
	}
	return checkRate("downlink_mbit", mbit)
}

func checkRate(key string, mbit Mbit) error {
	if !(mbit >= 1 && mbit <= 1e6) {
		return fmt.Errorf("%s is %v, and must be from 1 to 1000000", key, mbit)
	}
	return nil
}

func (n *Node) resolvePaths(dir string) {
	paths := []*string{&n.DataDir, &n.RunDir, &n.Identity, &n.Authority}
	for i := range n.SharedLayers {
		paths = append(paths, &n.SharedLayers[i])
	}
	if n.Page != nil {
		paths = append(paths, &n.Page.Certificate, &n.Page.Key, &n.Page.Files)
	}
	if strings.Contains(n.QEMU, "/") {
		paths = append(paths, &n.QEMU)
	}
	for _, path := range paths {
		*path = inFolder(dir, *path)
	}
}

func inFolder(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}
