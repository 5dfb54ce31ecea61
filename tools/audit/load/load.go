// Package load is the users and the operators of an audit's desktops. It reaches the cluster only by running
// driftdesk, speaks the desktops' protocols with clients of its own, and logs all that it sends and gets back.
package load

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

const (
	// hot touches only history.HotPages, and fills the rest with content that tells one boot from another.
	hot     = "hot_mib = 0.25\nhot_percent = 100\nzipf = 0\n"
	dense   = hot + "memory_mix = { zero = 50, text = 45, random = 5 }\n"
	sparse  = hot + "memory_mix = { zero = 95, base = 2, text = 3 }\n"
	working = "dirty_mib_s = 16\noverlay_mib = 1\ndisk_write_kib_s = 128\n"
)

var standIns = map[history.Role]struct{ memory, workload string }{
	history.Quiet:   {"8MiB", dense + "dirty_mib_s = 4\ndisk_off = true\n"},
	history.Busy:    {"8MiB", dense + working},
	history.Large:   {"512MiB", sparse + working}, // the least that is loaded ahead
	history.Ordered: {"1MiB", "dirty_mib_s = 0\ndisk_off = true\nmemory_mix = { random = 100 }\n"},
}

// The names of the images.
const (
	standInImage = "noise"
	linuxImage   = "linux"
)

// Desktops returns those of an audit.
func Desktops(linux bool) []history.Desktop {
	all := []history.Desktop{{Name: "large", Role: history.Large}}
	for _, name := range []string{kept, remade, commuter} {
		all = append(all, history.Desktop{Name: name, Role: history.Ordered})
	}
	for i := range rig.Sites {
		all = append(all, history.Desktop{Name: fmt.Sprint("quiet", i), Role: history.Quiet}, history.Desktop{Name: fmt.Sprint("busy", i), Role: history.Busy})
	}
	if linux {
		all = append(all, history.Desktop{Name: "linux", Role: history.Linux})
	}
	return all
}

// A Load is all the clients of a cluster.
type Load struct {
	cluster  *rig.Cluster
	desktops []*desktop

	life, working context.Context // requests that are under way when the work ends still get their answers
	endWork       context.CancelFunc
	workers       sync.WaitGroup

	wan sync.RWMutex // is read by each step that needs the WAN, and written while a site is cut off for long
}

// A desktop is the ways to one.
type desktop struct {
	history.Desktop
	*rig.Cluster
	token    string // its user's client file
	operator *operator
	disk     *disk // nil unless the audit writes it
	services map[string]*rig.Server
	notes    notes
}

// Create imports the images and boots the desktops. linuxDisk is the small guest's, if a desktop needs it.
func Create(ctx context.Context, c *rig.Cluster, linuxDisk string) (*Load, error) {
	l := &Load{cluster: c, life: ctx}
	l.working, l.endWork = context.WithCancel(ctx)
	images := map[string]string{standInImage: c.Path(".raw")}
	if err := os.WriteFile(images[standInImage], baseImage(), 0o600); err != nil {
		return nil, err
	}
	if linuxDisk != "" {
		images[linuxImage] = linuxDisk
	}
	for name, file := range images {
		for _, site := range rig.Sites {
			if err := c.At(c.Nodes(site)[0]).Run(ctx, "image", "import", file, "--name", name).Failure(); err != nil {
				return nil, fmt.Errorf("import %s: %w", file, err)
			}
		}
	}
	for i, planned := range c.Desktops {
		d := &desktop{Desktop: planned, Cluster: c, token: c.Path(".toml"), services: map[string]*rig.Server{}}
		d.operator = &operator{desktop: d, draw: d.newDraw("operator")}
		if d.Role == history.Quiet || d.Name == kept || d.Name == commuter {
			d.disk = newDisk(d)
		}
		c.Log.Add(planned)
		if err := errors.Join(d.create(ctx, rig.Sites[i%len(rig.Sites)]), c.Ask(ctx, "token", "issue", d.Name, "--out", d.token).Failure()); err != nil {
			return nil, fmt.Errorf("create %s: %w", d.Name, err)
		}
		l.desktops = append(l.desktops, d)
	}
	return l, nil
}

func (d *desktop) create(ctx context.Context, site string) error {
	args := []string{"desktop", "create", d.Name, "--user", d.Name, "--site", site}
	shell := d.Near(d.Nodes(site)[0]) // only a command's own repeats know that an earlier try made the desktop
	if d.Role == history.Linux {
		return shell.Run(ctx, append(args, "--guest", "qemu", "--image", linuxImage, "--memory", "192MiB", "--cpus", "1")...).Failure()
	}
	workload := d.Path(".toml")
	if err := os.WriteFile(workload, []byte(standIns[d.Role].workload), 0o600); err != nil {
		return err
	}
	flags := []string{"--image", standInImage, "--memory", standIns[d.Role].memory, "--workload", workload}
	if d.Name == commuter {
		return d.createFromSheet(ctx, shell, site, flags...)
	}
	return shell.Run(ctx, append(args, flags...)...).Failure()
}

// newDraw returns the random stream that the seed, the desktop and a purpose decide.
func (d *desktop) newDraw(purpose ...any) *rand.Rand {
	stream := fnv.New64a()
	fmt.Fprint(stream, d.Name, purpose)
	return rand.New(rand.NewPCG(d.Seed, stream.Sum64()))
}

// repeat does a step again and again, until the work ends.
func (l *Load) repeat(step func()) {
	l.workers.Go(func() {
		for rig.Rest(l.working, 40*time.Millisecond) {
			step()
		}
	})
}

// repeatAbroad is repeat for a step that needs the WAN.
func (l *Load) repeatAbroad(step func()) {
	l.repeat(func() {
		l.wan.RLock()
		defer l.wan.RUnlock()
		step()
	})
}

// Start sets the users and the operators to work.
func (l *Load) Start() error {
	var lenders []*desktop
	for _, d := range l.desktops {
		if d.Role == history.Ordered {
			continue
		}
		if d.Role != history.Linux {
			lenders = append(lenders, d)
		}
		for service, talk := range d.talks() {
			if err := d.connect(l.life, service); err != nil {
				return err
			}
			l.repeat(func() { d.use(l.working, service, talk) })
		}
		places := d.newDraw("places")
		l.repeatAbroad(func() { d.roam(l.working, places) })
		l.repeatAbroad(func() { d.operator.act(l.life) })
		l.repeatAbroad(func() { d.sight(l.working) })
		if d.disk != nil {
			l.repeat(func() { d.disk.session(l.life, func(c *diskClient) { c.scribble(l.working) }) })
		}
	}
	for _, d := range lenders[:2] {
		draw := d.newDraw("loans")
		l.repeatAbroad(func() { rig.Pick(draw, lenders).lend(l.life, draw) })
	}
	return nil
}

// StartOrders sets operators to work whose orders the network holds back, and one who believes `desktop ready`.
func (l *Load) StartOrders() {
	for _, d := range l.desktops {
		if draw := d.newDraw("orders"); d.Name == commuter {
			l.repeatAbroad(func() { d.commute(l.life, l.working, draw) })
		} else if d.Role == history.Ordered {
			l.repeatAbroad(func() { d.overtake(l.life, draw) })
		}
	}
	draw := rand.New(rand.NewPCG(l.cluster.Seed, 1))
	l.repeatAbroad(func() { l.overtakeAtSite(l.life, draw) })
}

// Stop ends the work, sees the last moves to their ends, and reads the disks whole.
func (l *Load) Stop() {
	l.endWork()
	l.workers.Wait()
	l.each(func(d *desktop) {
		if d.Role == history.Ordered {
			d.settle(l.life)
		} else {
			d.operator.finish(l.life)
		}
		if d.disk != nil {
			d.disk.session(l.life, (*diskClient).sweep)
			d.disk.export(l.life)
		}
	})
}

// Reboot stops and starts each desktop that has notes, so that its last save is read back too.
func (l *Load) Reboot() {
	l.each(func(d *desktop) {
		if d.services[history.Web] != nil {
			d.reread(l.life)
		}
	})
}

// Close ends every client.
func (l *Load) Close() {
	l.endWork()
	l.workers.Wait()
	for _, d := range l.desktops {
		for _, server := range d.services {
			server.Stop()
		}
	}
}

func (l *Load) each(job func(*desktop)) {
	var all sync.WaitGroup
	for _, d := range l.desktops {
		all.Go(func() { job(d) })
	}
	all.Wait()
}
