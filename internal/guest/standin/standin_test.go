package standin

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

func TestMove(t *testing.T) {
	flip := func(p []byte) []byte { p[page.Size-1] ^= 1; return p }
	for _, c := range []struct{ name, tracker, damage string }{
		{"kernel tracker", process.TrackKernel, ""},
		{"comparing tracker", process.TrackCompare, ""},
		{"flipped page", process.TrackAuto, "memory"},
		{"flipped block", process.TrackAuto, "disk"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := observed(t, c.tracker, 8*mib, busy)
			source, destination := r.create("source"), r.create("destination")
			require.NoError(t, r.observer.SetFine("d", true))
			run(source, 1)
			require.True(t, r.next(source, probe.Started).Booted)
			r.next(source, probe.Ready)
			for range 3 {
				r.next(source, probe.Beat)
				r.round(source, destination)
			}

			r.pause(source)
			stopped := r.next(source, probe.Stopped)
			r.round(source, destination)
			r.copyDisk(source, destination)
			image := r.memoryOf(source)
			require.True(t, bytes.Equal(image, r.memoryOf(destination)))
			switch c.damage {
			case "memory":
				require.NoError(t, destination.Memory().Write(77, flip(slices.Clone(image[77*page.Size:][:page.Size]))))
			case "disk":
				disk := r.disk("destination").Disk
				require.NoError(t, disk.WriteAt(t.Context(), flip(disk.Bytes()[9*page.Size:][:page.Size]), 9*page.Size))
			}

			run(destination, 2)
			source.Retire()
			started := r.next(destination, probe.Started)
			require.Equal(t, probe.Event{Kind: probe.Started, At: started.At, Epoch: 2, From: 1, Progress: stopped.Progress}, started)
			require.Greater(t, started.At, stopped.At)
			require.NotZero(t, stopped.Progress.Done)
			departed, arrived := r.next(source, probe.Departed).Digest, r.next(destination, probe.Arrived).Digest
			require.Equal(t, probe.Digest{Epoch: 1, Steps: stopped.Progress.Steps, Memory: arrived.Memory, Disk: arrived.Disk, Overlay: arrived.Overlay}, arrived)
			require.Empty(t, departed.Err)
			require.Equal(t, c.damage != "memory", departed.Memory == arrived.Memory)
			require.Equal(t, c.damage != "disk", departed.Disk == arrived.Disk)
			require.Equal(t, c.damage != "disk", departed.Overlay == arrived.Overlay)

			<-source.Done()
			require.True(t, bytes.Equal(image, r.memoryOf(source)))
			require.NoError(t, source.Close())
			require.NoDirExists(t, filepath.Join(r.options.Dir, "source"))
		})
	}
}

func TestHashingFillsNoHolesAndDirtiesNothing(t *testing.T) {
	r := observed(t, process.TrackKernel, 4*mib, "dirty_mib_s = 0")
	source, destination := r.create("source"), r.create("destination")
	run(source, 1)
	r.next(source, probe.Ready)
	r.pause(source)
	copied := r.round(source, destination)
	run(destination, 2)
	r.next(destination, probe.Arrived)

	written, err := destination.Tracker().Scan()
	require.NoError(t, err)
	require.Empty(t, written)
	data, err := destination.Memory().Data()
	require.NoError(t, err)
	require.Len(t, data, copied)
	require.Less(t, copied, destination.Memory().Pages()*8/10)
}

func TestOnwardMoveDoesNotWaitForHashing(t *testing.T) {
	r := observed(t, process.TrackAuto, 4*mib, "disk_write_kib_s = 0\ndisk_read_kib_s = 0")
	first, second := r.create("first"), r.create("second")
	run(first, 1)
	r.next(first, probe.Ready)
	r.pause(first)
	r.round(first, second)
	r.copyDisk(first, second)
	first.Retire()

	disk := r.disk("second")
	disk.hold.Lock()
	require.NoError(t, r.observer.SetFine("d", true))
	run(second, 2)
	<-disk.requests
	r.next(second, probe.Beat)
	r.pause(second)
	second.Retire()
	disk.hold.Unlock()

	digests := map[probe.Kind]probe.Digest{}
	for _, e := range r.until(second, probe.Gone) {
		digests[e.Kind] = e.Digest
	}
	require.Equal(t, r.next(first, probe.Departed).Digest, digests[probe.Arrived])
	require.EqualValues(t, 2, digests[probe.Departed].Epoch)
}

func TestSlowDiskHoldsUpThePauseButNotTheHeartbeat(t *testing.T) {
	r := observed(t, process.TrackAuto, mib, busy)
	g, disk := r.create("g"), r.disk("g")
	require.NoError(t, r.observer.SetFine("d", true))
	disk.hold.Lock()
	run(g, 1)
	<-disk.requests
	for r.next(g, probe.Beat).Progress.Done == 0 {
		continue
	}

	g.Pause()
	r.next(g, probe.Stopped)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, g.Still(ctx), context.DeadlineExceeded)
	disk.hold.Unlock()
	require.NoError(t, g.Still(t.Context()))
	require.EqualValues(t, 1, disk.count.Load())

	g.Resume()
	require.ErrorIs(t, g.Still(t.Context()), process.ErrNotPaused)
	r.next(g, probe.Ready)
}

func TestLeaseRunsOutWithNoDaemonAndTheNextOneAdopts(t *testing.T) {
	r := observed(t, process.TrackAuto, mib, busy)
	g := r.create("g")
	run(g, 3)
	r.next(g, probe.Ready)
	until := clock.Now().Add(100 * time.Millisecond)
	g.Lease(until)
	require.NoError(t, g.Close())

	events := r.until(g, probe.Stopped)
	stopped := events[len(events)-1]
	require.True(t, stopped.LeaseExpired)
	require.LessOrEqual(t, stopped.At, until)

	adopted := r.readopt()
	require.Equal(t, g.Config(), adopted.Config())
	require.EqualValues(t, 3, adopted.Epoch())
	require.False(t, adopted.Paused())
	held := r.memoryOf(adopted)
	require.False(t, page.IsZero(held[:page.Size]))
	written, err := adopted.Tracker().Scan()
	require.NoError(t, err)
	require.NotEmpty(t, written)
	require.True(t, bytes.Equal(held, r.memoryOf(adopted)))

	adopted.Lease(clock.Now().Add(time.Hour))
	events = append(events, r.until(g, probe.Started)...)
	require.Equal(t, stopped.Progress, events[len(events)-1].Progress)
	for _, e := range events {
		require.False(t, e.Kind == probe.Sent && e.At >= until, "a request was sent with no lease")
	}
}

func TestRebootReadsBackEveryAcknowledgedWrite(t *testing.T) {
	r := observed(t, process.TrackAuto, mib, busy)
	killed := r.create("killed")
	run(killed, 1)
	require.NoError(t, r.observer.Churn(t.Context(), "d", 50, 50))
	killed.Kill()

	// Each block may hold its last acknowledged write, or one that was in flight.
	allowed, inFlight := map[page.Number][]probe.Print{}, map[uint64]probe.Request{}
	for _, e := range r.until(killed, probe.Gone) {
		if e.Kind == probe.Sent {
			inFlight[e.Request.ID] = e.Request
		}
		if e.Kind == probe.Sent || e.Kind == probe.Answered {
			sent := inFlight[e.Request.ID]
			for i, print := range sent.Prints {
				n := sent.First + page.Number(i)
				if e.Kind == probe.Answered {
					allowed[n] = nil
				} else if allowed[n] == nil {
					allowed[n] = []probe.Print{probe.Fingerprint(make([]byte, page.Size))}
				}
				allowed[n] = append(allowed[n], print)
			}
		}
	}
	require.Greater(t, len(allowed), 3*mib/page.Size-1)
	delete(allowed, 0) // a boot may rewrite the superblock

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, r.observer.ReadBack(ended, "d")) // the order stands, so the next boot writes nothing
	rebooted := r.create("rebooted")
	r.copyDisk(killed, rebooted)
	run(rebooted, 2)
	require.True(t, r.next(rebooted, probe.Started).Booted)
	for _, e := range r.until(rebooted, probe.Finished) {
		for i, print := range e.Request.Prints {
			if n := e.Request.First + page.Number(i); allowed[n] != nil {
				require.Contains(t, allowed[n], print)
				delete(allowed, n)
			}
		}
	}
	require.Empty(t, allowed)
}

func TestWithoutAnObserver(t *testing.T) {
	t.Run("follows its Args", func(t *testing.T) {
		r := newRig(t, process.TrackAuto, mib, busy)
		g := r.create("g")
		run(g, 1)
		for r.disk("g").count.Load() < 10 {
			<-r.disk("g").requests
		}
		r.pause(g)
		require.True(t, bytes.HasPrefix(r.disk("g").Bytes(), []byte("DDSTAND")))
		g.Retire()
		<-g.Done()
	})
	t.Run("never opens a disk that is off", func(t *testing.T) {
		r := newRig(t, process.TrackAuto, mib, "disk_off = true")
		g := r.create("g")
		run(g, 1)
		require.Eventually(t, func() bool { return !page.IsZero(r.memoryOf(g)[mib-page.Size:]) }, patience, time.Millisecond)
		r.pause(g)
		_, opened := r.disks.Load("g")
		require.False(t, opened)
	})
}

func TestNewGuestDoesNothingAndDeadOneIsSweptAway(t *testing.T) {
	r := newRig(t, process.TrackKernel, mib, "")
	g := r.create("g")
	require.True(t, g.Paused())
	require.NoError(t, g.Still(t.Context()))
	g.Lease(clock.Now().Add(time.Hour))
	g.Resume() // with no epoch
	r.pause(g)
	data, err := g.Memory().Data()
	require.NoError(t, err)
	require.Empty(t, data)

	g.Kill()
	<-g.Done()
	require.True(t, g.Exited())
	require.ErrorIs(t, g.Still(t.Context()), process.ErrExited)
	_, err = g.Tracker().Scan()
	require.ErrorIs(t, err, memory.ErrEnded)
	guests, err := r.Adopt(t.Context())
	require.NoError(t, err)
	require.Empty(t, guests)
	require.NoDirExists(t, filepath.Join(r.options.Dir, "g"))
}

func TestCreateSaysWhyItFails(t *testing.T) {
	r := newRig(t, process.TrackAuto, mib, "")
	t.Setenv(probe.SocketVariable, filepath.Join(t.TempDir(), "nobody"))
	for want, c := range map[string]guest.Config{
		"multiple of 4096":   {ID: "g", MemoryBytes: mib + 1},
		"at least 64 KiB":    {ID: "g", MemoryBytes: page.Size},
		"unknown key":        {ID: "g", MemoryBytes: mib, Args: "dirty = 1"},
		"not a file name":    {ID: "a/b", MemoryBytes: mib},
		"reach the observer": {ID: "g", MemoryBytes: mib},
	} {
		_, err := r.Create(t.Context(), c)
		require.ErrorContains(t, err, want)
	}
	left, err := os.ReadDir(r.options.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
