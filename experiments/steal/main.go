// Command steal runs a command as if a virtual machine's host withheld its cores. It needs root, and the freezer of cgroup v1.
//
//	steal [flags] COMMAND...
//
// It deals the command's threads among groups, which stand for cores, and stops each group at random. As with real steal, a
// thread stands still wherever it is, no other core takes it over, and the machine looks idle meanwhile.
// journal/withheld-cores.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	freezer   = "/sys/fs/cgroup/freezer"
	dealEvery = 250 * time.Millisecond
)

var (
	cores   = flag.Int("cores", 32, "how many groups stop by themselves; with 1, everything stops at once")
	stolen  = flag.Duration("stolen", 10*time.Millisecond, "the mean length of a stop")
	given   = flag.Duration("given", 10*time.Millisecond, "the mean time between stops")
	longest = flag.Duration("longest", 100*time.Millisecond, "the longest stop")
	after   = flag.Duration("after", 0, "how long the host is calm at first")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, err := os.MkdirTemp(freezer, "steal")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.Remove(root)) }()
	groups := make([]string, *cores+1)
	for i := range groups {
		groups[i] = filepath.Join(root, fmt.Sprint(i))
		if err := os.Mkdir(groups[i], 0o700); err != nil {
			return err
		}
		defer func(group string) { err = errors.Join(err, os.Remove(group)) }(groups[i])
	}
	// The kernel patches its own code whenever the first group freezes or the last thaws, so an empty one stays frozen.
	if err := write(groups[0], "freezer.state", "FROZEN"); err != nil {
		return err
	}
	groups = groups[1:]

	var host sync.WaitGroup
	defer host.Wait()
	defer stop()
	host.Go(func() { deal(ctx, groups) })
	for _, group := range groups {
		host.Go(func() { withhold(ctx, group) })
	}
	enter := []string{"-c", `echo $$ >"$0"/tasks && exec "$@"`, groups[0]}
	cmd := exec.CommandContext(ctx, "sh", append(enter, flag.Args()...)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

// deal moves each new thread, which begins in its maker's group.
func deal(ctx context.Context, groups []string) {
	dealt := map[string]bool{}
	for clock.Sleep(ctx, dealEvery) == nil {
		for _, group := range groups {
			threads, _ := os.ReadFile(filepath.Join(group, "tasks"))
			for thread := range strings.FieldsSeq(string(threads)) {
				if !dealt[thread] {
					dealt[thread] = true
					_ = write(groups[rand.IntN(len(groups))], "tasks", thread) // it may have ended
				}
			}
		}
	}
}

func withhold(ctx context.Context, group string) {
	draw := func(mean time.Duration) time.Duration { return time.Duration(rand.ExpFloat64() * float64(mean)) }
	for calm := *after; clock.Sleep(ctx, calm+draw(*given)) == nil; calm = 0 {
		frozen := write(group, "freezer.state", "FROZEN")
		time.Sleep(min(draw(*stolen), *longest))
		if err := errors.Join(frozen, write(group, "freezer.state", "THAWED")); err != nil {
			log.Print(err)
			return
		}
	}
}

func write(group, file, text string) error {
	return os.WriteFile(filepath.Join(group, file), []byte(text), 0)
}
