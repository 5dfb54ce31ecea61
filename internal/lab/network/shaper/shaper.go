// Package shaper gives packets between TUN devices the rate, queue, delay and
// loss of the uplinks that they cross.
//
// There is one device for each site, and the kernel routes a packet into the
// device of the site that it is going to. The third byte of an IPv4 address is
// its site's index. The packet crosses the source's link upward and the
// destination's downward, and is then written back to the same device. A site that
// has been given distances is a roamer: between it and another site, a packet
// crosses that distance in place of the other's link.
//
// The work is done in a child process at real-time priority, out of reach of
// the caller's garbage collector and of a busy machine. It ends with the caller.
package shaper

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/reexec"
)

const role reexec.Role = "driftdesk-shaper"

func init() { role.Play(serve) }

// Traffic counts the bytes of the IP packets that crossed an uplink, those lost on the wire included.
type Traffic struct {
	Up, Down uint64 // out of the site, and into it
}

// Stats covers a shaper's whole life.
type Stats struct {
	Traffic  []Traffic     // for each site
	Lateness time.Duration // 99th percentile of how long after its time a packet was delivered
}

// A request sets the links and a roamer's distances, if it has any. The first has the links and starts the work.
type request struct {
	Seed  uint64
	Links []Conditions

	Roamer    int
	Distances []time.Duration
}

// A Shaper is a running shaper process. It is safe for concurrent use.
type Shaper struct {
	child *reexec.Child[request, Stats]
}

// Start shapes the packets of devices, which are non-blocking TUN devices
// without packet information, one for each link. The caller may then close them.
func Start(devices []*os.File, links []Conditions, seed uint64) (*Shaper, error) {
	cmd := role.Command()
	cmd.ExtraFiles = devices
	// No port waits for the Go scheduler, and packets are reused, so the collector has no need to run.
	// Signals to preempt a port would only wake it.
	cmd.Env = []string{fmt.Sprint("GOMAXPROCS=", len(links)+2), "GOGC=off", "GOMEMLIMIT=1GiB", "GODEBUG=asyncpreemptoff=1"}
	child, err := startUrgent(func() (*reexec.Child[request, Stats], error) { return reexec.Start[request, Stats](cmd) })
	if err != nil {
		return nil, err
	}
	if _, err := child.Call(request{Seed: seed, Links: links}); err != nil {
		child.Close()
		return nil, err
	}
	return &Shaper{child}, nil
}

// startUrgent calls start at real-time priority, which every thread of the new
// process inherits. Where that is not allowed the process runs as any other,
// and its lateness tells whether that mattered.
func startUrgent[T any](start func() (T, error)) (T, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if before, err := unix.SchedGetAttr(0, 0); err == nil && unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0) == nil {
		defer unix.SchedSetAttr(0, before, 0) //nolint:errcheck // Giving priority up is always allowed.
	}
	return start()
}

// Set changes the links. Packets that are past a queue keep their times.
func (s *Shaper) Set(links []Conditions) error {
	_, err := s.child.Call(request{Links: links})
	return err
}

// Place makes a site a roamer, and sets its delay one way to each site.
func (s *Shaper) Place(roamer int, distances []time.Duration) error {
	_, err := s.child.Call(request{Roamer: roamer, Distances: distances})
	return err
}

// Stats returns the figures so far.
func (s *Shaper) Stats() (Stats, error) { return s.child.Call(request{}) }

// Close ends the process.
func (s *Shaper) Close() error { return s.child.Close() }

// serve is the child process. Its ports' goroutines end with it.
func serve() error {
	const firstDevice = 3
	var c *core
	return reexec.Serve(func(r request) (Stats, error) {
		if c == nil {
			c = newCore(r.Links, r.Seed)
			for site := range r.Links {
				go func() {
					fmt.Fprintf(os.Stderr, "%s: %v\n", role, c.port(site).run(firstDevice+site))
					os.Exit(1)
				}()
			}
		}
		if c.set(r.Links); r.Distances != nil {
			c.distances[r.Roamer].Store(&r.Distances)
		}
		return c.stats(), nil
	})
}
