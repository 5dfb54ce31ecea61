package service

import (
	"bytes"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const memoryBytes, diskBytes, noteAt = 2 << 20, 4 << 20, page.Size - 2

// A diary saves the four bytes that it is sent, across two blocks. Whenever all is durable, it says so once
// to each connection, with what it holds, how many times it has booted on this memory, and where it is.
type diary struct {
	name   string
	memory int
}

func (d diary) Name() string                  { return d.name }
func (d diary) Size(int64) (memory, disk int) { return d.memory, 2 * page.Size }
func (diary) Boot(m Machine)                  { m.Memory()[0]++ }

func (diary) Serve(m Machine, c Conn) {
	if len(c.Input()) >= 4 {
		copy(m.Disk()[noteAt:], c.Input()[:4])
		m.Save(noteAt, 4)
		c.Consume(4)
		c.State()[0] = 0
	}
}

func (diary) Tick(m Machine, conns iter.Seq[Conn]) {
	for c := range conns {
		if m.Saved() && c.State()[0] == 0 && c.Room() > 0 {
			note := []byte("none")
			if m.Disk() != nil {
				note = m.Disk()[noteAt:][:4]
			}
			c.State()[0] = 1
			c.Write(fmt.Appendf(nil, "%s %d %s", note, m.Memory()[0], m.Site()))
		}
	}
}

// A rig is a busy desktop and a client, with nothing between them.
type rig struct {
	*testing.T
	now       clock.Time
	profile   workload.Profile
	ram, disk []byte
	epoch     cluster.Epoch
	work      *workload.Workload
	host      *Host
	client    *session.Client
	replies   [][]byte
	warned    map[page.Number]bool // in this process
	failing   bool                 // the disk
}

func newRig(t *testing.T, settings string) *rig {
	profile, err := workload.Parse("dirty_mib_s = 100\nhot_percent = 0\nrewrite_percent = 50\ndisk_write_kib_s = 20000\nzipf = 0\n"+settings, memoryBytes, diskBytes)
	require.NoError(t, err)
	r := &rig{T: t, now: clock.Time(time.Hour), profile: profile, disk: bytes.Repeat([]byte("-"), diskBytes)}
	r.client = session.NewClient(r.now, 1)
	r.reboot()
	return r
}

func (r *rig) memory() workload.Memory {
	return workload.Memory{Bytes: r.ram, BeforeWrite: func(n page.Number) { r.warned[n] = true }}
}

func (r *rig) reboot() {
	r.ram, r.warned = make([]byte, memoryBytes), map[page.Number]bool{}
	for r.work = workload.Boot(r.memory(), diskBytes, r.profile, workload.NewKey("k"), 1, r.epoch+1); !r.work.Ready(); {
		r.labour(r.work.NextBatch())
	}
	r.start("north")
}

func (r *rig) move(site cluster.Site) {
	require.NoError(r, r.work.Save())
	r.ram, r.warned = bytes.Clone(r.ram), map[page.Number]bool{}
	var err error
	r.work, err = workload.Continue(r.memory())
	require.NoError(r, err)
	r.start(site)
}

func (r *rig) start(site cluster.Site) {
	r.epoch++
	r.host = NewHost(r.now, Config{
		Apps: []App{diary{"huge", memoryBytes}, diary{"one", 100}, diary{"two", 100}}, Work: r.work, MemoryBytes: memoryBytes, Site: site, Epoch: r.epoch,
		Send: func(_, packet []byte) { r.replies = append(r.replies, bytes.Clone(packet)) },
	})
}

func (r *rig) labour(b *workload.Batch) {
	_, err := r.work.Step()
	if require.NoError(r, err); b == nil || r.failing {
		return
	}
	for i := range b.Requests {
		q := &b.Requests[i]
		if q.Prepare(); q.Write {
			copy(r.disk[q.First.Offset():], q.Data)
		}
		copy(q.Data, r.disk[q.First.Offset():])
	}
	require.NoError(r, b.Commit())
}

func (r *rig) run() {
	for range 100 {
		r.now = r.now.Add(TickInterval)
		r.client.Step(r.now, func(packet []byte) { r.host.Receive(r.now, nil, packet) })
		r.host.Step(r.now, TickInterval)
		for ; len(r.replies) > 0; r.replies = r.replies[1:] {
			r.client.Receive(r.now, r.replies[0])
		}
		r.labour(r.host.NextBatch())
		r.work.Advance(TickInterval)
		r.labour(r.work.NextBatch())
	}
}

func (r *rig) dial(name string) *session.Pipe { return r.client.Dial(name, func() {}) }

// tell sends a note, and returns what comes back.
func (r *rig) tell(p *session.Pipe, note string) string {
	_, err := p.Write([]byte(note))
	require.NoError(r, err)
	r.run()
	answer := make([]byte, 100)
	n, err := p.Read(answer)
	require.NoError(r, err)
	return string(answer[:n])
}

func TestAppsKeepTheirMemoryThroughAMoveAndTheirDisksThroughAReboot(t *testing.T) {
	r := newRig(t, "overlay_mib = 0.5")
	one, two := r.dial("one"), r.dial("two")
	require.Equal(t, "---- 1 north", r.tell(one, ""))
	require.Equal(t, "---- 1 north", r.tell(two, ""))
	require.Equal(t, "1111 1 north", r.tell(one, "1111"))

	r.failing = true
	require.Empty(t, r.tell(two, "2222"), "it is not durable")
	r.move("south")
	r.failing = false
	require.Equal(t, "2222 1 south", r.tell(two, ""))

	r.work.Take(workload.Job{ID: 1, MemoryPercent: 100, OverlayPercent: 100})
	for r.work.Finished() == 0 {
		r.run()
	}
	require.Equal(t, "1111 1 south", r.tell(r.dial("one"), ""))

	r.reboot()
	r.run()
	require.Equal(t, "2222 1 north", r.tell(r.dial("two"), ""))
	require.Equal(t, "1111 1 north", r.tell(r.dial("one"), ""))
}

func TestNoLentPageIsWrittenWithoutWarning(t *testing.T) {
	r := newRig(t, "overlay_mib = 0.5")
	one := r.dial("one")
	r.tell(one, "")
	left := r.ram
	r.move("south")
	r.tell(one, "1111")
	r.tell(r.dial("two"), "2222")
	for n := r.work.Pages(); n < page.Count(memoryBytes); n++ {
		require.True(t, r.warned[page.Number(n)] || bytes.Equal(page.At(left, n), page.At(r.ram, n)), "page %d", n)
	}
	require.False(t, r.warned[page.Number(r.work.Pages()+session.NewPlan(memoryBytes).Size()/page.Size)], "a buffer that is not in use")
}

func TestAnAppRunsWithoutADiskIfThereIsNoneToGive(t *testing.T) {
	for _, settings := range []string{"disk_off = true", "overlay_mib = 3.5"} {
		r := newRig(t, settings)
		require.Equal(t, "none 1 north", r.tell(r.dial("one"), ""))
	}
}

func TestAnAppThatIsMissingOrTooLargeIsRefused(t *testing.T) {
	r := newRig(t, "")
	for name, want := range map[string]error{"huge": session.ErrFull, "three": session.ErrNoService} {
		p := r.dial(name)
		r.run()
		_, err := p.Accepted()
		require.Equal(t, want, err)
	}
}
