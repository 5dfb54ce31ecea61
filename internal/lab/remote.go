package lab

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Remote describes a cluster that the lab did not start. Its operator shapes the links and injects the faults.
type Remote struct {
	API    *client.Client // an admin's, that lists every node
	Listen string         // for the desktops' reports
	Links  string         // a program that is given "shaped" or "unshaped", and returns once the links are; may be empty
	Inject string         // a program that begins and ends the scenario's faults; may be empty if it has none
	Faults string         // the operator's log of faults; may be empty
}

// mostBeats is how many heartbeats other machines may report a second. Each is a packet of its own, and the lab has one machine to take them.
const mostBeats = 5000

// mostCalls is how many unary calls may be under way to other machines. A call that finds its node's connection full
// dials one of its own, so a fleet's creates would take more open files than a process may have.
const mostCalls = 4096

var errNotOurs = errors.New("the lab cannot do that to a cluster that it did not start")

// check refuses a scenario that needs the lab's own machines.
func (r Remote) check(s *scenario.Scenario) error {
	if len(faultKinds(s)) > 0 && r.Inject == "" {
		return fmt.Errorf("the scenario has faults: %w; give --inject a program that can, or take them out, inject them yourself, and list them for --faults", errNotOurs)
	}
	for _, site := range s.Sites {
		if site.Images != scenario.AllImages {
			return fmt.Errorf("site %s has images = %q: %w", site.Name, site.Images, errNotOurs)
		}
	}
	_, err := readFaultLog(r.Faults)
	return err
}

// remote is both the venue and the bed of such a run.
type remote struct {
	*run
	Remote
	ctx     context.Context
	probe   *probe.Observer
	nodes   map[cluster.Site][]cluster.Node
	clients map[cluster.Node]*client.Client
	links   string   // as last told
	undos   sync.Map // of every fault that has begun
}

func (r *remote) listen(ctx context.Context) (_ *probe.Observer, err error) {
	r.hush = time.Duration(len(r.desktops)/mostBeats) * time.Second
	r.probe, err = probe.ListenTCP(ctx, r.Listen, r.hear)
	return r.probe, err
}

func (r *remote) start(ctx context.Context, _ context.CancelCauseFunc) (bed, func(*report.Report) error, error) {
	r.ctx, r.nodes, r.clients = ctx, map[cluster.Site][]cluster.Node{}, map[cluster.Node]*client.Client{}
	for _, site := range r.plan.Sites {
		if err := r.meet(ctx, site.Name); err != nil {
			return nil, nil, fmt.Errorf("reach site %s: %w", site.Name, err)
		}
	}
	r.slots = semaphore.NewWeighted(int64(mostSlots * len(r.nodes[""]))) // the work is theirs, and not this machine's
	r.asking = semaphore.NewWeighted(mostCalls)
	r.say("importing the base images")
	group, importing := errgroup.WithContext(ctx)
	for _, site := range r.plan.Sites {
		group.Go(func() error {
			for _, b := range r.traces.bases(r.plan, site, r.plan.Desktops) {
				if _, err := r.clients[r.nodes[site.Name][0]].Import(importing, b.name(), "", b); err != nil {
					return fmt.Errorf("import an image at %s: %w", site.Name, err)
				}
			}
			return nil
		})
	}
	return r, r.leave, group.Wait()
}

// meet finds a site's nodes, and a client for each.
func (r *remote) meet(ctx context.Context, site cluster.Site) error {
	status, err := r.API.Status(ctx, &apiv1.StatusRequest{Site: string(site)})
	if err != nil {
		return err
	}
	for _, s := range status.GetSites() {
		for _, n := range s.GetNodes() {
			pinned, node, err := r.API.At(ctx, n.GetName())
			if err != nil {
				return err
			}
			r.clients[node], r.nodes[site], r.nodes[""] = pinned, append(r.nodes[site], node), append(r.nodes[""], node)
		}
	}
	if len(r.nodes[site]) == 0 {
		return fmt.Errorf("it lists no nodes: %v", status.GetSites())
	}
	return nil
}

// leave deletes the run's desktops and lets the sites copy ahead again, even after Ctrl-C.
func (r *remote) leave(result *report.Report) error {
	result.Shaper, result.DataFS = "external", "unknown"
	if err := r.takeFaultLog(r.Faults); err != nil {
		result.Invalidate(err.Error())
	}
	if err := r.probe.Doubt(); err != nil {
		result.Invalidate(err.Error())
	}
	var mended error
	for _, undo := range r.undos.Range {
		mended = errors.Join(mended, undo.(func() error)())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), repairLimit)
	defer cancel()
	return errors.Join(mended, r.setUplinks(ctx, true, true), r.together(ctx, "deleting", r.desktops, func(ctx context.Context, d *desktop) error {
		if _, err := ask(ctx, r.run, d.where, api.DeleteDesktop, &apiv1.DeleteDesktopRequest{Name: d.ID, Keep: durationpb.New(0)}); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	}))
}

func (r *remote) setShaped(shaped bool) error {
	links := map[bool]string{true: "shaped", false: "unshaped"}[shaped]
	if r.Links == "" || links == r.links {
		return nil
	}
	r.links = links
	if err := r.probe.Doubt(); err != nil {
		r.say("the run will not be valid: %v", err)
	}
	r.say("waiting for %s to make the links %s", r.Links, links)
	return execute(r.ctx, r.Links, links)
}

// inject has the operator's program begin a fault, and end it even after Ctrl-C.
func (r *remote) inject(s strike) (testbed.Undo, error) {
	args := []string{string(s.Kind), s.String()}
	switch s.Kind {
	case scenario.SlowLink:
		args = append(args, fmt.Sprint(s.Mbit))
	case scenario.SlowDisk:
		args = append(args, fmt.Sprint(s.Sync.Milliseconds()))
	}
	undo := sync.OnceValue(func() error {
		return execute(context.WithoutCancel(r.ctx), r.Inject, append([]string{"end"}, args...)...)
	})
	r.undos.Store(&undo, undo)
	return undo, execute(r.ctx, r.Inject, append([]string{"begin"}, args...)...)
}

func (r *remote) Snapshot(node cluster.Node) error {
	return execute(r.ctx, r.Inject, "snapshot", string(node))
}

func execute(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, output)
	}
	return nil
}

func (r *remote) Nodes(site cluster.Site) []cluster.Node { return slices.Clone(r.nodes[site]) }
func (r *remote) api(node cluster.Node) api              { return r.clients[node] }

// The lab cannot see into another's links or machines.
func (*remote) stats() (network.Stats, error)             { return network.Stats{}, nil }
func (*remote) Usage(cluster.Node) (testbed.Usage, error) { return testbed.Usage{}, nil }
