package e2e

import (
	"crypto/rand"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

const (
	mib       = 1 << 20
	diskBytes = 16 * mib
	baseBytes = 2 * mib // the rest of the base image is zeros
)

var baseKey = workload.NewKey("base")

func baseImage(key workload.Key) []byte {
	content := make([]byte, diskBytes)
	key.Base(0, content[:baseBytes])
	return content
}

var basePrints = sync.OnceValue(func() (prints []probe.Print) {
	for block := range slices.Chunk(baseImage(baseKey), page.Size) {
		prints = append(prints, probe.Fingerprint(block))
	}
	return prints
})

// light is a small desktop that makes some forty disk writes a second.
func light() workload.Profile {
	p := workload.Default()
	p.MemoryMiB, p.DiskMiB, p.BaseDataMiB, p.OverlayMiB = 2, diskBytes/mib, baseBytes/mib, 0.5
	p.DirtyMiBS, p.HotMiB, p.HotPercent, p.Burst = 1, 0.125, 99, workload.Burst{}
	p.DiskWriteKiBS, p.DiskWriteKiB, p.DiskReadKiBS = 256, workload.Span{4, 8}, 128
	return p
}

// A desktop is one name in a world. If boot made it, it reports all that it sees.
type desktop struct {
	*world
	name string
	born clock.Time

	mu      sync.Mutex // guards what follows
	history *check.History
	starts  []start // in order
	ready   bool
	expired clock.Time    // when it last stopped for want of a lease
	acked   int           // disk writes
	attempt cluster.Epoch // the latest that has come to a step
	hook    func(step) order
	came    func(pid int) // a process, which has yet to answer its daemon
	listen  func(probe.Event)
}

// A start is the beginning of a run.
type start struct {
	probe.Event
	node cluster.Node
	pid  int
}

func (w *world) desktop(name string) *desktop {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.desktops[name] == nil {
		w.desktops[name] = &desktop{world: w, name: name, born: clock.Now(), history: check.NewHistory(name, func(n page.Number) probe.Print { return basePrints()[n] })}
	}
	return w.desktops[name]
}

// boot creates a desktop at north, and waits until it has filled its memory and its overlay.
func (w *world) boot(name string, p workload.Profile) *desktop {
	w.t.Helper()
	d := w.desktop(name)
	require.NoError(w.t, w.observer.Expect(name, probe.Setup{Profile: p, Key: baseKey, Seed: 1}))
	_, err := w.api.CreateDesktop(w.soon(), &apiv1.CreateDesktopRequest{
		RequestId: name, Name: name, Site: string(north), Image: "base", MemoryBytes: uint64(p.MemoryBytes()), Guest: "standin",
	})
	require.NoError(w.t, err)
	d.await("boot", func() bool { return d.ready })
	require.NoError(w.t, w.observer.SetFine(name, true))
	return d
}

// idle creates a desktop at north that leaves its disk to the test.
func (w *world) idle(name string) *desktop {
	w.t.Helper()
	w.must("desktop", "create", name, "--image", "base", "--site", string(north), "--memory", "1MiB", "--workload", "off")
	return w.desktop(name)
}

func (d *desktop) hear(p probe.Process, e probe.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.history.Add(p, e); d.listen != nil {
		d.listen(e)
	}
	switch {
	case e.Kind == probe.Came && d.came != nil:
		d.came(p.PID)
	case e.Kind == probe.Ready:
		d.ready = true
	case e.Kind == probe.Started:
		d.starts = append(d.starts, start{e, p.Node, p.PID})
		slices.SortFunc(d.starts, func(a, b start) int { return int(a.At - b.At) })
	case e.Kind == probe.Stopped && e.LeaseExpired:
		d.expired = e.At
	case e.Kind == probe.Answered && e.Request.Write && e.Request.Err == "":
		d.acked++
	}
}

// await waits for a condition, which it tests with the lock held.
func (d *desktop) await(what string, condition func() bool) {
	d.t.Helper()
	require.Eventually(d.t, func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return condition()
	}, patience, poll, "%s did not %s", d.name, what)
}

// writes waits until the desktop has had more disk writes acknowledged.
func (d *desktop) writes() {
	d.t.Helper()
	d.mu.Lock()
	before := d.acked
	d.mu.Unlock()
	d.await("go on writing", func() bool { return d.acked >= before+5 })
}

func (d *desktop) runs() []start {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.starts)
}

// host returns where the desktop says that it last began to run.
func (d *desktop) host() cluster.Node {
	runs := d.runs()
	return runs[len(runs)-1].node
}

// reboots counts the times that it lost its memory.
func (d *desktop) reboots() int {
	return len(slices.DeleteFunc(d.runs(), func(s start) bool { return !s.Booted })) - 1
}

// holdToDeadlines is set by the tag "external", under which packages are tested one at a time.
// Without it, other packages' tests take the cores, and the length of a stop says nothing.
var holdToDeadlines bool

var tooSlow = regexp.MustCompile(`: (was frozen|stalled|stopped|waited for its disk|kept its user waiting) for `)

// judge has the desktop read back all that it wrote, and holds its history against the promises.
func (d *desktop) judge() check.Verdict {
	d.t.Helper()
	verdict := d.verdict()
	require.Empty(d.t, verdict.Violations)
	return verdict
}

func (d *desktop) verdict() check.Verdict {
	d.t.Helper()
	require.NoError(d.t, d.observer.ReadBack(d.soon(), d.name))
	d.await("hash its cutovers", func() bool { return !d.history.Hashing() })
	d.world.mu.Lock()
	faults := slices.DeleteFunc(slices.Clone(d.faults), func(f check.Fault) bool { return f.End < d.born })
	d.world.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	now, wall := clock.Now(), time.Now()
	verdict := d.history.Check(check.World{Faults: faults, End: now, When: func(t clock.Time) string {
		return wall.Add(t.Sub(now)).Format("15:04:05.000")
	}})
	verdict.Violations = slices.DeleteFunc(verdict.Violations, func(v report.Violation) bool {
		return !holdToDeadlines && tooSlow.MatchString(v.Detail)
	})
	assert.Empty(d.t, verdict.Doubts)
	assert.Zero(d.t, verdict.Uncompared, "cutovers that were not compared")
	assert.Positive(d.t, verdict.WritesReadBack)
	return verdict
}

// onStep sets what happens at each step of the desktop's cutovers, on any node. Nil lets them all pass.
func (d *desktop) onStep(hook func(step) order) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hook = hook; hook == nil {
		assert.NoError(d.t, os.RemoveAll(hookedPath(d.stepsPath(), d.name)))
	} else {
		assert.NoError(d.t, os.WriteFile(hookedPath(d.stepsPath(), d.name), nil, 0o600))
	}
}

func (d *desktop) decide(s step) order {
	d.mu.Lock()
	hook := d.hook
	d.attempt = max(d.attempt, s.Epoch)
	d.mu.Unlock()
	if hook == nil {
		return order{}
	}
	return hook(s)
}

// hold keeps the desktop's moves short of their cutovers until release is called.
func (d *desktop) hold() (release func()) {
	released := make(chan struct{})
	d.onStep(func(s step) order {
		if s.Name == "check" {
			<-released
		}
		return order{}
	})
	release = sync.OnceFunc(func() { close(released) })
	d.t.Cleanup(release)
	return release
}

func (d *desktop) show() *apiv1.Desktop {
	d.t.Helper()
	answer, err := d.api.GetDesktop(d.soon(), &apiv1.GetDesktopRequest{Name: d.name})
	require.NoError(d.t, err)
	return answer.GetDesktop()
}

// request asks for a move to a site or a node, and returns its ID.
func request[Target ~string](d *desktop, to Target) string {
	d.t.Helper()
	answer, err := d.api.RequestMove(d.soon(), &apiv1.RequestMoveRequest{Id: rand.Text(), Name: d.name, To: string(to)})
	require.NoError(d.t, err)
	return answer.GetMove().GetId()
}

// follow returns a move once it has ended.
func (d *desktop) follow(id string) *apiv1.Move {
	d.t.Helper()
	var last *apiv1.Move
	_, err := d.api.FollowMove(d.soon(), d.name, id, func(m *apiv1.Move) { last = m })
	require.NoError(d.t, err, "the move was last seen as: %v", last)
	return last
}

// ends returns a move once it has ended, which it must in the given state.
func (d *desktop) ends(id string, state apiv1.MoveState) *apiv1.Move {
	d.t.Helper()
	m := d.follow(id)
	require.Equal(d.t, state.String(), m.GetState().String(), m.GetReason())
	return m
}

const (
	arrived    = apiv1.MoveState_MOVE_STATE_ARRIVED
	cancelled  = apiv1.MoveState_MOVE_STATE_CANCELLED
	superseded = apiv1.MoveState_MOVE_STATE_SUPERSEDED
)

// move takes the desktop to a site or a node.
func move[Target ~string](d *desktop, to Target) *apiv1.Move {
	d.t.Helper()
	m := d.ends(request(d, to), arrived)
	require.NotEmpty(d.t, m.GetSource().GetMemory())
	require.Equal(d.t, m.GetSource().GetMemory(), m.GetDestination().GetMemory())
	require.Equal(d.t, m.GetSource().GetDisk(), m.GetDestination().GetDisk())
	return m
}
