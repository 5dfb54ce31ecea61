// Package lab runs scenarios on a cluster. It is an outside client: it asks through the
// API, and takes every time and every verdict from what the desktops themselves report.
package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Options say where and how to run a scenario.
type Options struct {
	Dir      string // the run keeps everything in a new folder under this one
	Traces   string // holds the folders that profiles name as their trace
	KeepLogs bool   // even if the run passes
	LogLevel slog.Level
	Remote   *Remote // nil starts a cluster on this machine
	Progress io.Writer
}

// Run plays a scenario and reports on it. A run that breaks off, is interrupted or cannot start its cluster
// still has a report, marked as not valid. Nothing is left behind but the logs, and those only on request
// or if the run did not pass.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (result *report.Report, err error) {
	if options.Remote != nil {
		if err := options.Remote.check(s); err != nil {
			return nil, err
		}
	}
	plan, timeline := draw(s)
	traces, err := openTraces(plan, options.Traces)
	if err != nil {
		return nil, err
	}
	defer traces.close()
	dir, err := testbed.NewDir(options.Dir, "run-")
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	logs, layers := filepath.Join(dir, "logs"), filepath.Join(dir, "layers")
	defer func() {
		remove := dir
		if options.KeepLogs || ctx.Err() == nil && (result == nil || result.Err() != nil) {
			fmt.Fprintf(options.Progress, "The logs are in %s\n", logs)
			remove = layers
		}
		err = errors.Join(err, os.RemoveAll(remove))
	}()
	if err := errors.Join(os.Mkdir(logs, 0o700), os.Mkdir(layers, 0o700)); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(filepath.Join(logs, "lab.log"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	r := newRun(plan, timeline, traces, options, slog.New(slog.NewTextHandler(log, nil)), clock.Now)
	defer func() {
		if result == nil {
			result = new(report.Report)
			r.judge(result, r.stopListening(), err)
		}
	}()
	r.say("building base images")
	building, stop := errgroup.WithContext(ctx)
	building.Go(func() (err error) {
		if r.images, err = buildImages(stop, plan, traces, layers); err != nil {
			return fmt.Errorf("build the base images: %w", err)
		}
		return nil
	})
	for name, t := range traces {
		r.say("preparing the trace %s", name)
		building.Go(func() error { return t.convert(stop, layers) })
	}
	if err := building.Wait(); err != nil {
		return nil, err
	}
	if options.Remote != nil {
		return r.host(ctx, &remote{run: r, Remote: *options.Remote})
	}
	return r.host(ctx, local{r, dir})
}

// A venue is where a run takes place.
type venue interface {
	listen(context.Context) (*probe.Observer, error)

	// start returns a cluster that is ready. leave cleans up, and adds what it knows to the report.
	start(_ context.Context, abort context.CancelCauseFunc) (_ bed, leave func(*report.Report) error, _ error)
}

// host starts the observer and the cluster, plays the scenario on them, and ends both.
func (r *run) host(ctx context.Context, v venue) (*report.Report, error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	playing, abort := context.WithCancelCause(ctx)
	defer abort(nil)

	observer, err := v.listen(playing)
	if err != nil {
		return nil, err
	}
	wg.Go(func() { abort(observer.Run(playing)) })
	bed, leave, err := v.start(playing, abort)
	if err != nil {
		return nil, err
	}
	r.bed, r.observer = bed, observer

	failure := r.play(playing)
	if playing.Err() != nil {
		failure = context.Cause(playing)
	}
	end := r.stopListening()
	r.say("cleaning up")
	result := &report.Report{Valid: true}
	err = errors.Join(leave(result), context.Cause(ctx))
	r.judge(result, end, failure)
	result.CheckLinks()
	return result, err
}
