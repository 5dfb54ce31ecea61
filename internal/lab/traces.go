package lab

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
	"github.com/driftdesk/driftdesk/internal/guest/standin/tape"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A recording is a trace that some of a run's desktops replay.
type recording struct {
	*trace.Trace
	number    int // stands for its name, which nodes must not see
	disk      *os.File
	diskBytes int64
	tape      string // a path, once it has been converted
}

// recordings are a run's, by the names that its profiles give them.
type recordings map[string]*recording

// openTraces opens the plan's traces, and gives their desktops the sizes that were recorded.
func openTraces(plan *scenario.Plan, dir string) (recordings, error) {
	all := recordings{}
	for _, d := range plan.Desktops {
		name := d.Profile.Trace
		switch {
		case name == "":
			continue
		case dir == "":
			return nil, fmt.Errorf("group %s replays the trace %q: name the folder that holds it with --traces", d.Group.Name, name)
		case all[name] == nil:
			t, err := openRecording(filepath.Join(dir, name), len(all)+1)
			if err != nil {
				all.close()
				return nil, fmt.Errorf("group %s: %w", d.Group.Name, err)
			}
			all[name] = t
		}
		d.Profile = all[name].size(d.Profile)
	}
	return all, nil
}

// size gives a desktop room for its services beyond the recorded memory, so that a user disturbs none of that.
func (t *recording) size(p workload.Profile) workload.Profile {
	for room := page.Count(workload.MinServing); ; {
		p = p.Sized(t.Pages()+room, t.diskBytes)
		needed := page.Count(int64(service.Size(apps.All(), p.MemoryBytes())))
		if needed <= room {
			return p
		}
		room = needed
	}
}

func openRecording(dir string, number int) (*recording, error) {
	t, err := trace.Open(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, trace.BaseFile)
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	disk, err := os.Open(path)
	return &recording{Trace: t, number: number, disk: disk, diskBytes: info.Size()}, err
}

func (all recordings) close() {
	for _, t := range all {
		t.disk.Close()
	}
}

// convert puts the recording's tape in dir.
func (t *recording) convert(ctx context.Context, dir string) error {
	t.tape = filepath.Join(dir, fmt.Sprint("tape-", t.number))
	if err := tape.Convert(ctx, t.Trace, t.tape); err != nil {
		return fmt.Errorf("prepare a trace: %w", err)
	}
	return nil
}
