// Command recorder boots a scripted Linux desktop under QEMU and records its writes to memory and disk as a trace.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/tools/internal/office"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	day, dayMemory   = "day", 4 << 30
	full, fullMemory = "full", 8 << 30
)

var activities = []string{"idle", "office", "heavy", day, full}

type options struct {
	work, mirror, activity string
	length                 time.Duration
	ticks                  []time.Duration
	memory                 config.Size
	seed                   uint
	compress               bool
}

func (o options) worksADay() bool { return o.activity == day || o.activity == full }

func main() {
	o, err := parseOptions(os.Args[1:])
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = run(ctx, o)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "recorder:", err)
		os.Exit(1)
	}
}

func parseOptions(args []string) (o options, err error) {
	const usage = "usage: recorder [flags] WORK idle|office|heavy|day|full"
	flags := flag.NewFlagSet("recorder", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintln(flags.Output(), usage)
		flags.PrintDefaults()
	}
	flags.StringVar(&o.mirror, "mirror", "", "the Debian mirror to build the image from (default: this machine's apt source)")
	flags.DurationVar(&o.length, "length", time.Minute, "the desktop's running time to record")
	flags.BoolVar(&o.compress, "z", false, "compress the steps with zstd")
	flags.TextVar(&o.memory, "memory", config.Size(0), "the guest's memory (default 2GiB, 4GiB for day and 8GiB for full)")
	flags.UintVar(&o.seed, "seed", 1, "decides what a day reads and does, and in which order")
	ticks := flags.String("ticks", "100ms", "times between scans, separated by commas and repeated in a cycle")
	if err := flags.Parse(args); err != nil {
		return o, err
	}
	if o.activity = flags.Arg(1); flags.NArg() != 2 || !slices.Contains(activities, o.activity) {
		return o, errors.New(usage)
	}
	if o.memory == 0 {
		o.memory = cmp.Or(map[string]config.Size{day: dayMemory, full: fullMemory}[o.activity], office.MemoryBytes)
	}
	if o.memory < 1<<30 || o.memory%(1<<20) != 0 {
		return o, errors.New("-memory must be whole MiB, and at least 1GiB")
	}
	if o.length <= 0 {
		return o, errors.New("-length must be more than 0")
	}
	for text := range strings.SplitSeq(*ticks, ",") {
		tick, err := time.ParseDuration(text)
		if err != nil || tick < time.Millisecond {
			return o, fmt.Errorf("-ticks: %q is not a time of 1ms or more", text)
		}
		o.ticks = append(o.ticks, tick)
	}
	if o.activity == full && (len(o.ticks) > 1 || o.length%o.ticks[0] != 0) {
		return o, errors.New("full needs one time for -ticks, and a -length that is a multiple of it")
	}
	o.work, err = filepath.Abs(flags.Arg(0))
	return o, err
}

// run records in a scratch folder, which replaces the activity's trace only once it is complete.
func run(ctx context.Context, o options) error {
	final := filepath.Join(o.work, "trace", o.activity)
	if o.worksADay() {
		final += fmt.Sprint("-", o.seed)
	}
	scratch := final + ".new"
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	if err := office.BuildImage(ctx, o.work, o.mirror); err != nil {
		return err
	}
	if o.activity == full {
		if err := office.GatherFiles(ctx, o.work); err != nil {
			return err
		}
	}
	if err := session(ctx, o, scratch); err != nil {
		return fmt.Errorf("%w (the guest's console log is in %s)", errors.Join(err, context.Cause(ctx)), scratch)
	}
	if err := os.RemoveAll(final); err != nil {
		return err
	}
	if err := os.Rename(scratch, final); err != nil {
		return err
	}
	slog.Info("recorded", "trace", final)
	return nil
}
