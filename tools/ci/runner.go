package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

// A stage runs its lanes at once, and ends before the next begins.
type stage struct {
	name   string
	lanes  []lane
	last   lane // runs once the others have ended
	needed bool // later stages cannot run if this one fails. Any other failure ends nothing, so that one run shows them all
}

// A lane runs its jobs in turn.
type lane []job

// A job is one command.
type job struct {
	name    string
	dir     string
	command []string
	maySkip *regexp.Regexp // set if it prints the events of "go test -json", and matches PACKAGE.TEST
	need    turn.Need      // if set, it waits for a turn
	each    turn.Need      // if set, its tests wait for turns of their own
}

// A span is the time for which something ran.
type span struct{ from, to time.Time }

// A runner runs stages, and gathers what failed.
type runner struct {
	workshop
	queue   *turn.Queue
	began   time.Time
	sockets atomic.Int64 // how many it has made

	mu       sync.Mutex // guards what follows
	out      io.Writer
	failures []failure
	stages   []string // a line for each that has ended
}

func (r *runner) printf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, format, args...)
}

func (r *runner) clock() int { return int(time.Since(r.began).Seconds()) }

func (r *runner) run(ctx context.Context, stages []stage) {
	for _, s := range stages {
		r.printf("== stage %s (at %d s)\n", s.name, r.clock())
		from := time.Now()
		var lanes sync.WaitGroup
		for _, jobs := range s.lanes {
			lanes.Go(func() { r.runLane(ctx, jobs, s.needed) })
		}
		lanes.Wait()
		r.runLane(ctx, s.last, s.needed)
		r.stages = append(r.stages, fmt.Sprintf("%s took %.0f s: %v", s.name, time.Since(from).Seconds(), r.queue.Weather(from, time.Now())))
		if ctx.Err() != nil {
			r.failures = append(r.failures, failure{job: "stage " + s.name, span: span{from, time.Now()}, reason: context.Cause(ctx).Error()})
		}
		if ctx.Err() != nil || s.needed && len(r.failures) > 0 {
			return
		}
	}
}

func (r *runner) runLane(ctx context.Context, jobs lane, needed bool) {
	for _, j := range jobs {
		if ctx.Err() != nil || !r.runJob(ctx, j) && needed {
			return
		}
	}
}

func (r *runner) runJob(ctx context.Context, j job) (passed bool) {
	t := newTranscript(j, r.printf)
	err := r.execute(ctx, j, t)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	failures := t.close(err)
	verdict := "ok"
	if len(failures) > 0 {
		verdict = "FAILED"
	}
	r.printf("== %s: %s in %.0f s and %.0f core-seconds (at %d s)\n", j.name, verdict, time.Since(t.began).Seconds(), t.cost.Seconds(), r.clock())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, failures...)
	return len(failures) == 0
}

func (r *runner) execute(ctx context.Context, j job, t *transcript) error {
	if j.need != (turn.Need{}) {
		end, err := r.queue.Take(ctx, j.need)
		if err != nil {
			return err
		}
		defer end()
		t.began = time.Now()
	}
	cmd := exec.CommandContext(ctx, j.command[0], j.command[1:]...)
	cmd.Dir, cmd.SysProcAttr = j.dir, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if j.each != (turn.Need{}) {
		listener, err := net.Listen("unix", r.path(fmt.Sprint("turns", r.sockets.Add(1))))
		if err != nil {
			return err
		}
		var serving sync.WaitGroup
		defer serving.Wait()
		defer listener.Close()
		serving.Go(func() {
			turn.Serve(listener, func(ctx context.Context, test string) (func(), error) {
				end, err := r.queue.Take(ctx, needOf(test, j.each))
				if err == nil {
					t.admitted(test)
				}
				return end, err
			})
		})
		cmd.Env = append(cmd.Environ(), turn.SocketVariable+"="+listener.Addr().String())
	}
	err := stream(cmd, t.hear)
	if ended := cmd.ProcessState; ended != nil {
		t.cost = ended.UserTime() + ended.SystemTime()
	}
	return err
}

// stream runs a command, and passes on each line of its output and errors.
func stream(cmd *exec.Cmd, hear func(line []byte)) error {
	from, to, err := os.Pipe()
	if err != nil {
		return err
	}
	defer from.Close()
	cmd.Stdout, cmd.Stderr = to, to
	if err := errors.Join(cmd.Start(), to.Close()); err != nil {
		return err
	}
	for lines := bufio.NewReader(from); ; {
		line, err := lines.ReadBytes('\n')
		if len(line) > 0 {
			hear(line)
		}
		if err != nil {
			return cmd.Wait()
		}
	}
}
