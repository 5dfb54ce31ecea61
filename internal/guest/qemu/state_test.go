//go:build external

package qemu

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// These are as in testdata/state.s.
const (
	stateGo, stateAreas, stateArea = 0x1f000, 0x20000, 0x8000
	stateWaiting, stateDone        = 1, 2
)

// reaches returns what each processor of that guest has said, once all have come so far.
func (v vm) reaches(stage byte) (lines []string) {
	area := make([]byte, stateArea)
	for cpu := range DefaultCPUs {
		require.Eventually(v, func() bool {
			return v.Memory().Read(page.Number((stateAreas+cpu*stateArea)/page.Size), area) == nil && area[0] == stage
		}, patience, time.Millisecond)
		text, _, _ := bytes.Cut(area[0x100:], []byte{0})
		lines = append(lines, strings.Fields(string(text))...)
	}
	return lines
}

// tell ends the wait of that guest.
func (v vm) tell() []string {
	require.NoError(v, v.Memory().Write(stateGo/page.Size, bytes.Repeat([]byte{1}, page.Size)))
	return v.reaches(stateDone)
}

func TestAGuestFindsItsProcessorsAndDevicesAsItLeftThem(t *testing.T) {
	r, object, program := newRig(t, process.TrackAuto), filepath.Join(t.TempDir(), "o"), filepath.Join(t.TempDir(), "bin")
	for _, command := range [][]string{{"as", "-o", object, "testdata/state.s"}, {"ld", "-Ttext=0x7c00", "-e0", "--oformat=binary", "-o", program, object}} {
		said, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	code, err := os.ReadFile(program)
	require.NoError(t, err)
	require.NoError(t, r.Disk.WriteAt(t.Context(), code, 0))
	boot := func() vm {
		v := r.create(false)
		v.run()
		v.reaches(stateWaiting)
		return v
	}
	want := boot().tell()
	require.Contains(t, want, "mxcsr=0000ffff00005fbd")

	v := boot()
	for range 2 {
		v.pause()
		next := v.successor()
		require.NoError(t, next.Restore(t.Context()))
		ram := r.memory - Reserve
		require.True(t, bytes.Equal(v.memory()[:ram], next.memory()[:ram]), "loading the devices has changed the RAM")
		v = next
		v.run()
		require.NoError(t, v.Checkpoint(t.Context()))
	}
	got := v.tell()
	selector := func(line string) bool { return strings.HasPrefix(line, "x87_") && strings.Contains(line, "_selector=") }
	openbug.Shows(t, "move-clears-x87-selectors", func(t openbug.T) { require.True(t, slices.Equal(want, got)) })
	require.Equal(t, slices.DeleteFunc(want, selector), slices.DeleteFunc(got, selector))
}
