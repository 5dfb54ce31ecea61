package main

import (
	"bytes"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const driftdeskName = "driftdesk"

//go:embed settings.toml
var ownSettings []byte

// A setting is one way to run QEMU's migration. settings.toml describes its fields.
type setting struct {
	DowntimeLimit int `toml:"downtime_limit"`
	Arguments     []string
	Capabilities  []string
	Parameters    qmp.Args
	Mirror        qmp.Args
	TLS           bool
	TCP           map[string]string
}

type options struct {
	work, mirror  string
	contenders    []string
	settings      map[string]setting
	paths         []path
	trials, moves int
	memory        int64
	stay          time.Duration
}

func parseOptions(args []string) (o options, err error) {
	const usage = "usage: versus [flags] WORK"
	flags := flag.NewFlagSet("versus", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintln(flags.Output(), usage)
		flags.PrintDefaults()
	}
	contenders := flags.String("contenders", driftdeskName+",best", "driftdesk and names of QEMU's settings, separated by commas")
	settings := flags.String("settings", "", "a `FILE` of QEMU's settings, in place of settings.toml")
	links := flags.String("links", "20ms:0,80ms:1", "round trips, each with its loss in percent, or \"fast\", separated by commas")
	flags.Int64Var(&o.memory, "memory", office.MemoryBytes>>20, "each guest's, in `MiB`")
	flags.IntVar(&o.trials, "trials", 3, "first visits and returns for each contender")
	flags.DurationVar(&o.stay, "stay", time.Minute, "the least time between a first visit and its return")
	flags.IntVar(&o.moves, "moves", 20, "further moves in a row, for Driftdesk")
	flags.StringVar(&o.mirror, "mirror", "", "the Debian mirror to build the image from (default: this machine's apt source)")
	if err := flags.Parse(args); err != nil {
		return o, err
	}
	if flags.NArg() != 1 {
		return o, errors.New(usage)
	}
	if o.trials < 1 || o.moves < 0 || o.stay < 0 {
		return o, errors.New("-trials must be 1 or more, and neither -moves nor -stay negative")
	}
	if o.memory <<= 20; o.memory <= 0 {
		return o, errors.New("-memory must be 1 or more")
	}
	if o.settings, err = loadSettings(*settings); err != nil {
		return o, fmt.Errorf("-settings: %w", err)
	}
	known := append(slices.Sorted(maps.Keys(o.settings)), driftdeskName)
	for name := range strings.SplitSeq(*contenders, ",") {
		if !slices.Contains(known, name) || slices.Contains(o.contenders, name) {
			return o, fmt.Errorf("-contenders: %q is named twice, or is none of %s", name, strings.Join(known, ", "))
		}
		o.contenders = append(o.contenders, name)
	}
	for text := range strings.SplitSeq(*links, ",") {
		p, err := parsePath(text)
		if err != nil {
			return o, fmt.Errorf("-links: %q is not like 80ms:1: %w", text, err)
		}
		o.paths = append(o.paths, p)
	}
	o.work, err = filepath.Abs(flags.Arg(0))
	return o, err
}

func loadSettings(file string) (settings map[string]setting, err error) {
	text := ownSettings
	if file != "" {
		if text, err = os.ReadFile(file); err != nil {
			return nil, err
		}
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = errors.New(unknown.String())
	}
	return settings, err
}
