package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// mostProcesses is how many small desktops get a process each.
const mostProcesses = 256

// local is a cluster that the lab starts on this machine, in a folder.
type local struct {
	*run
	dir string
}

func (l local) socket() string { return filepath.Join(l.dir, "probe") }

func (l local) listen(context.Context) (*probe.Observer, error) {
	return probe.Listen(l.socket(), l.hear)
}

func (l local) start(ctx context.Context, abort context.CancelCauseFunc) (bed, func(*report.Report) error, error) {
	options := Testbed(l.plan.Scenario, l.dir)
	options.Env, options.LogLevel = []string{probe.SocketVariable + "=" + l.socket()}, l.options.LogLevel
	small := slices.DeleteFunc(slices.Clone(l.desktops), func(d *desktop) bool { return d.Profile.MemoryBytes() > standin.MaxShared })
	shared := len(small) > mostProcesses
	if shared {
		l.say("%d small desktops share a process on each node", len(small))
		options.Env = append(options.Env, standin.ShareVariable+"=1")
	}
	options.OnExit = func(node cluster.Node, err error) {
		if !l.faults.active(node) {
			abort(err)
		}
	}
	for i, site := range l.plan.Sites {
		options.Sites[i].SharedLayers = l.images.folders[site.Images]
	}
	// Whatever ran before, such as a build, may have left gigabytes that the kernel would write out all at once, half a minute into the run.
	if err := syncDisk(l.dir); err != nil {
		return nil, nil, err
	}
	l.say("starting %d sites", len(options.Sites))
	starting, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	machines, err := testbed.Start(starting, options)
	if err != nil {
		return nil, nil, fmt.Errorf("start the cluster: %w", err)
	}
	if _, err := machines.Network(); err != nil {
		l.say("without root the nodes run on loopback: links are not shaped")
	}

	var longestSync report.Millis
	var canary errgroup.Group
	watching, stopWatching := context.WithCancel(ctx)
	canary.Go(func() error {
		longest, err := l.watchDisk(watching, l.dir)
		longestSync = report.Millis(longest)
		return err
	})
	return realBed{machines}, func(result *report.Report) error {
		stopWatching()
		stats, err := l.bed.stats()
		err = errors.Join(err, canary.Wait(), machines.Close())
		for _, site := range options.Sites {
			for _, node := range machines.Nodes(site.Name) {
				err = errors.Join(err, l.noteMissedWrites(machines.LogPath(node)))
			}
		}
		result.Shaper, result.ShaperLateness, result.DataFS = machines.Shaper(), report.Millis(stats.Lateness), machines.DataFS()
		result.LongestSync, result.SharedProcesses = longestSync, shared
		return err
	}, nil
}

// Testbed returns the cluster that a scenario needs, in dir, with no images.
func Testbed(s *scenario.Scenario, dir string) testbed.Options {
	options := testbed.Options{Dir: dir, FailoverAfter: s.FailoverAfter, TimeScale: s.TimeScale, Seed: s.Rand("links").Uint64()}
	for _, site := range s.Sites {
		options.Sites = append(options.Sites, testbed.Site{Name: site.Name, Nodes: site.Nodes, Link: network.Conditions{
			Mbit: site.UplinkMbit, DownMbit: site.DownlinkMbit, Queue: site.Queue, Delay: site.Delay, Jitter: site.Jitter,
			LossPercent: site.LossPercent, LossBurst: site.LossBurst, OtherMbit: site.OtherMbit,
		}})
	}
	for _, kind := range faultKinds(s) {
		options.OwnDisks = options.OwnDisks || kind == scenario.PowerLoss || kind == scenario.PowerCut || kind == scenario.DiskFull
		options.SlowDisks = options.SlowDisks || kind == scenario.SlowDisk
	}
	return options
}
