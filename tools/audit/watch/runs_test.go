package watch

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// region makes memory as a desktop's process does, which the test's own process plays.
func region(t *testing.T) (*os.File, []byte) {
	fd, err := unix.MemfdCreate("region", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "region")
	require.NoError(t, file.Truncate(windowSize))
	mapped, err := unix.Mmap(fd, 0, windowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Munmap(mapped), file.Close() })
	return file, mapped
}

func TestAStandbyWorksOnlyOnceItWritesItsMemoryItself(t *testing.T) {
	_, control := region(t)
	control[0] = 1
	memory, mapped := region(t)
	p, trail, window := &process{pid: os.Getpid(), memory: memory}, new(trail), make([]byte, windowSize)
	worked := func() bool {
		for before := processorTime(p.pid); processorTime(p.pid) == before; {
			runtime.Gosched()
		}
		return trail.worked(p, window)
	}

	for round := range byte(3) {
		_, err := memory.WriteAt([]byte{round + 1}, 0)
		require.NoError(t, err)
		require.False(t, worked(), "its daemon filled it")
	}
	mapped[0]++
	require.True(t, worked())
	require.False(t, worked(), "it was only woken")
}

func TestWorkAtTheFirstLookAtAProcessCountsFromTheLookBefore(t *testing.T) {
	d, window := New(nil, []history.Desktop{{Name: "d", Role: history.Busy}}).desktops["d"], make([]byte, windowSize)
	d.look(window)
	started := history.Now()
	memory, mapped := region(t)
	mapped[0]++
	p := &process{pid: os.Getpid(), memory: memory}
	d.processes = append(d.processes, p)
	d.look(window)
	run := d.trails[p].run
	require.True(t, run.Holds(started), "%+v", run)
	require.LessOrEqual(t, run.Sure.To, run.Sure.From, "none of it is sure")
}
