package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// Stories are told in milliseconds, and end at this one. Every block starts with the print 0.
const end = 60_000

func ms(n int) clock.Time { return clock.Time(n) * clock.Time(time.Millisecond) }

type story struct {
	*History
	faults []Fault
	last   *actor
	ids    uint64
}

// An actor is a process, named for its node. It runs in one epoch.
type actor struct {
	*story
	node  cluster.Node
	epoch cluster.Epoch
}

// begin boots a desktop on a/1 in epoch 1.
func begin() (*story, *actor) {
	s := &story{History: NewHistory("d", func(page.Number) probe.Print { return 0 })}
	return s, s.on("a/1", 1).boot(0)
}

func (s *story) on(node cluster.Node, epoch cluster.Epoch) *actor { return &actor{s, node, epoch} }

func (s *story) hit(node cluster.Node, from, to int) {
	s.faults = append(s.faults, Fault{Node: node, Start: ms(from), End: ms(to)})
}

func (s *story) isolate(site cluster.Site, from, to int) {
	s.faults = append(s.faults, Fault{Severed: []cluster.Site{site}, Start: ms(from), End: ms(to)})
}

func (s *story) verdict() Verdict {
	s.last.say(end, probe.Event{Kind: probe.Beat})
	return s.Check(World{Faults: s.faults, End: ms(end), When: func(t clock.Time) string { return time.Duration(t).String() }})
}

func (a *actor) say(at int, e probe.Event) *actor {
	e.At, e.Epoch = ms(at), a.epoch
	if e.Kind == probe.Started {
		a.last = a
	}
	a.Add(probe.Process{Guest: string(a.node), Node: a.node}, e)
	return a
}

func (a *actor) boot(at int) *actor { return a.say(at, probe.Event{Kind: probe.Started, Booted: true}) }
func (a *actor) beat(at int) *actor { return a.say(at, probe.Event{Kind: probe.Beat}) }
func (a *actor) die(at int)         { a.say(at, probe.Event{Kind: probe.Gone}) }

func (a *actor) pause(at int, steps uint64) *actor {
	return a.say(at, probe.Event{Kind: probe.Stopped, Progress: probe.Progress{Steps: steps}})
}

func (a *actor) lapse(at int, steps uint64) *actor {
	return a.say(at, probe.Event{Kind: probe.Stopped, LeaseExpired: true, Progress: probe.Progress{Steps: steps}})
}

// resume continues from memory that last ran in epoch 1.
func (a *actor) resume(at int, steps uint64) *actor {
	return a.say(at, probe.Event{Kind: probe.Started, From: 1, Progress: probe.Progress{Steps: steps}})
}

func (a *actor) hash(kind probe.Kind, memory, disk byte) {
	a.say(end, probe.Event{Kind: kind, Digest: probe.Digest{Memory: [16]byte{memory}, Disk: [16]byte{disk}}})
}

// ask makes a request from block 7 on, which is never answered if answered is zero.
func (a *actor) ask(sent, answered int, r probe.Request) *actor {
	a.ids++
	r.ID, r.First, r.Count = a.ids, 7, len(r.Prints)
	a.say(sent, probe.Event{Kind: probe.Sent, Request: r})
	if answered > 0 {
		a.say(answered, probe.Event{Kind: probe.Answered, Request: r})
	}
	return a
}

func (a *actor) write(sent, answered int, prints ...probe.Print) *actor {
	return a.ask(sent, answered, probe.Request{Write: true, Prints: prints})
}

func (a *actor) read(at int, prints ...probe.Print) *actor {
	return a.ask(at, at+1, probe.Request{Prints: prints})
}

// failOver kills a/1 at 1 s, and boots on a/2 at 5 s.
func (s *story) failOver(a *actor) *actor {
	a.beat(400).die(1001)
	s.hit("a/1", 1000, 3000)
	return s.on("a/2", 2).boot(5000)
}

func TestAMoveAfterAnAbandonedAttempt(t *testing.T) {
	s, a := begin()
	a.read(5, 0, 0).write(10, 12, 1, 2).write(20, 22, 3).pause(1000, 5).resume(1260, 5).pause(2000, 9)
	b := s.on("b/1", 3).resume(2500, 9).read(3000, 3, 2)
	require.True(t, s.Hashing())
	a.hash(probe.Departed, 1, 1)
	b.hash(probe.Arrived, 1, 1)
	require.False(t, s.Hashing())
	require.Equal(t, Verdict{
		LongestWait: 2 * time.Millisecond,
		Checked:     report.Checked{CutoversCompared: 1, WritesAcked: 2, WritesReadBack: 2},
		Pauses:      []Pause{{At: ms(1000), Length: 260 * time.Millisecond}, {At: ms(2000), Length: Limit}},
	}, s.verdict())
}

func TestAProcessThatIsLeftInsideASiteMayHashItsSuccessorsWrites(t *testing.T) {
	s, a := begin()
	a.pause(1000, 5).hash(probe.Departed, 1, 1)
	s.on("a/2", 2).resume(1100, 5).write(3000, 3002, 2).read(4000, 2).hash(probe.Arrived, 1, 2)
	require.Empty(t, s.verdict().Violations)
}

func TestADiskThatIsWrittenAtOnceAfterAMoveInsideASiteIsHeldToItsWrites(t *testing.T) {
	for name, test := range map[string]struct {
		answered int // the second write before the pause
		found    probe.Print
		compared int
		violated bool
	}{
		"the last write is there":              {22, 3, 1, false},
		"the last write is lost":               {22, 1, 1, true},
		"the block is as it began":             {22, 0, 1, true},
		"an unanswered write has happened":     {0, 3, 1, false},
		"an unanswered write may not be there": {0, 1, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			overlay := probe.Overlay{Layout: workload.Layout{Blocks: 16}, Slots: 9}
			s, a := begin()
			a.write(10, 12, 1, 2).write(20, test.answered, 3).pause(1000, 5)
			a.say(2000, probe.Event{Kind: probe.Departed, Digest: probe.Digest{Disk: [16]byte{1}, Overlay: overlay}})
			for slot, print := range []probe.Print{7: test.found, 8: 2} {
				overlay.Sum.Add(slot, print)
			}
			b := s.on("a/2", 2).resume(1100, 5).write(1101, 1102, 4).read(4000, 4, 2)
			b.say(5000, probe.Event{Kind: probe.Arrived, Digest: probe.Digest{Disk: [16]byte{2}, Overlay: overlay}})
			v := s.verdict()
			require.Equal(t, test.compared, v.CutoversCompared)
			require.Equal(t, test.violated, slices.ContainsFunc(v.Violations, func(v report.Violation) bool { return v.Promise == SameState }))
		})
	}
}

func TestAHashThatALaterProcessOvertakesIsHeldToTheWrites(t *testing.T) {
	for name, test := range map[string]struct {
		next     cluster.Node
		written  int
		slow     probe.Kind // which hash of the first cutover is wrong
		memory   byte
		found    probe.Print // in a block that only the first process wrote
		violated bool
	}{
		"the successor writes during the hashing": {"b/2", 1500, probe.Arrived, 1, 2, false},
		"the first move has lost a write":         {"b/2", 1500, probe.Arrived, 1, 0, true},
		"the memory differs too":                  {"b/2", 1500, probe.Arrived, 2, 2, true},
		"it writes afterwards":                    {"b/2", 2500, probe.Arrived, 1, 2, true},
		"it writes to another site's disk":        {"c/1", 1500, probe.Arrived, 1, 2, true},
		"the desktop returns during the hashing":  {"a/2", 1500, probe.Departed, 1, 2, false},
		"it returns, and has lost a write":        {"a/2", 1500, probe.Departed, 1, 0, true},
		"it goes on to a third site":              {"c/1", 1500, probe.Departed, 1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			hash := func(kind probe.Kind, memory byte, first probe.Print) probe.Event {
				overlay := probe.Overlay{Layout: workload.Layout{Blocks: 16}, Slots: 9}
				for slot, print := range []probe.Print{7: first, 8: test.found} {
					overlay.Sum.Add(slot, print)
				}
				return probe.Event{Kind: kind, Digest: probe.Digest{Memory: [16]byte{memory}, Disk: [16]byte{byte(first)}, Overlay: overlay}}
			}
			first := map[probe.Kind]probe.Print{probe.Departed: 1, probe.Arrived: 1}
			first[test.slow] = 4
			s, a := begin()
			a.write(10, 12, 1, 2).pause(1000, 5).say(2000, hash(probe.Departed, 1, first[probe.Departed]))
			b := s.on("b/1", 2).resume(1100, 5).write(1200, 1202, 3).pause(1300, 7)
			b.say(2000, hash(probe.Arrived, test.memory, first[probe.Arrived])).say(2000, hash(probe.Departed, 1, 3))
			c := s.on(test.next, 3).say(1400, probe.Event{Kind: probe.Started, From: 2, Progress: probe.Progress{Steps: 7}})
			c.write(test.written, test.written+2, 4).say(3000, hash(probe.Arrived, 1, 3)).read(4000, 4, 2)
			v := s.verdict()
			require.Equal(t, 2, v.CutoversCompared)
			require.Equal(t, test.violated, len(v.Violations) > 0, "%v", v.Violations)
			for _, violation := range v.Violations {
				require.Equal(t, SameState, violation.Promise)
			}
		})
	}
}

func TestBrokenPromises(t *testing.T) {
	for name, test := range map[string]struct {
		tell func(s *story, a *actor)
		want []string
	}{
		"a sleeper runs beside its successor": {func(s *story, a *actor) {
			s.hit("a/1", 1000, 9000)
			s.on("a/2", 2).boot(5000)
			a.lapse(5001, 9)
		}, []string{OneOwner}},
		"an epoch is used twice": {func(s *story, a *actor) {
			a.pause(1000, 5)
			s.on("b/1", 1).resume(1100, 5)
		}, []string{EpochsRise}},
		"the source resumes after the destination has run": {func(s *story, a *actor) {
			a.pause(1000, 5)
			s.on("b/1", 2).resume(1100, 5).pause(1200, 6)
			a.resume(1300, 5)
		}, []string{EpochsRise, Continuity}},
		"an abandoned attempt's image runs": {func(s *story, a *actor) {
			a.pause(1000, 5).resume(1250, 5).beat(2000).die(2001)
			s.on("b/1", 2).resume(2100, 5)
		}, []string{Continuity}},
		"a page is dropped": {func(s *story, a *actor) {
			a.pause(1000, 5).hash(probe.Departed, 1, 1)
			s.on("b/1", 2).resume(1100, 5).hash(probe.Arrived, 2, 1)
		}, []string{SameState}},
		"a block is dropped": {func(s *story, a *actor) {
			a.pause(1000, 5).hash(probe.Departed, 1, 1)
			s.on("b/1", 2).resume(1100, 5).hash(probe.Arrived, 1, 2)
		}, []string{SameState}},
		"a block is dropped inside a site": {func(s *story, a *actor) {
			a.write(10, 12, 1).pause(1000, 5).say(2000, probe.Event{Kind: probe.Departed})
			s.on("a/2", 2).resume(1100, 5).read(1500, 1).write(3000, 3002, 2).read(4000, 2).hash(probe.Arrived, 0, 2)
		}, []string{SameState}},
		"a page is dropped inside a site, while the disk is written": {func(s *story, a *actor) {
			a.pause(1000, 5).hash(probe.Departed, 1, 1)
			s.on("a/2", 2).resume(1100, 5).write(3000, 3002, 2).read(4000, 2).hash(probe.Arrived, 2, 1)
		}, []string{SameState}},
		"a stale owner's write is acknowledged": {func(s *story, a *actor) {
			s.hit("a/1", 1000, 9000)
			a.lapse(1000, 5).write(9000, 9001, 1)
			s.on("a/2", 2).boot(5000)
		}, []string{StaleWrite, ReadBack}},
		"an unanswered write lands after the fence": {func(s *story, a *actor) {
			s.failOver(a.write(990, 0, 1)).read(6000, 0).read(7000, 1)
		}, []string{Linearizable}},
		"an acknowledged write is lost": {func(s *story, a *actor) {
			s.failOver(a.write(10, 12, 1, 2)).read(6000, 1, 0)
		}, []string{Linearizable, ReadBack}},
		"the base image is wrong":         {func(_ *story, a *actor) { a.read(10, 9) }, []string{Linearizable}},
		"half a write is never read back": {func(_ *story, a *actor) { a.read(5, 0, 0).write(10, 12, 1, 2).read(20, 1) }, []string{ReadBack}},
		"a long freeze":                   {func(_ *story, a *actor) { a.pause(1000, 5).resume(1501, 5) }, []string{Freeze}},
		"a fault on a destination that never owned it": {func(s *story, a *actor) {
			s.hit("b/1", 1010, 5000)
			s.on("b/1", 0).die(1011)
			a.pause(1000, 5).resume(3000, 5)
		}, []string{Freeze}},
		"a site that was isolated before the pause": {func(s *story, a *actor) {
			s.isolate("a", 500, 5000)
			a.pause(1000, 5).resume(5100, 5)
		}, []string{Freeze}},
		"a long freeze just after a fault": {func(s *story, a *actor) {
			s.hit("a/1", 0, 900)
			a.pause(1000, 5).resume(1600, 5)
		}, []string{Freeze}},
		"a third site's isolation": {func(s *story, a *actor) {
			s.isolate("c", 1050, 5000)
			s.on("c/1", 0).say(9000, probe.Event{Kind: probe.Came})
			a.pause(1000, 5).resume(5100, 5)
		}, []string{Freeze}},
		"a reboot in doubt": {func(s *story, a *actor) {
			s.isolate("a", 1050, 5000)
			a.pause(1000, 5)
			s.on("b/1", 2).boot(5100)
		}, []string{KeepsRunning}},
		"a peer's fault stops it": {func(s *story, a *actor) {
			s.hit("a/2", 500, 5000)
			a.lapse(1000, 5).resume(2000, 5)
		}, []string{KeepsRunning}},
		"a fault that came too late": {func(s *story, a *actor) {
			s.hit("a/1", 1600, 2000)
			a.lapse(1000, 5).resume(3000, 5)
		}, []string{KeepsRunning}},
		"a fault that was long over": {func(s *story, a *actor) {
			s.hit("a/1", 0, 1000)
			a.lapse(9000, 5).resume(10_000, 5)
		}, []string{KeepsRunning}},
		"a quick reboot": {func(s *story, a *actor) {
			a.beat(1000).die(1001)
			s.on("a/2", 2).boot(1100)
		}, []string{KeepsRunning}},
		"a stall":       {func(_ *story, a *actor) { a.say(1600, probe.Event{Kind: probe.Stalled, Since: ms(1000)}) }, []string{KeepsRunning}},
		"slow writes":   {func(_ *story, a *actor) { a.write(10, 600, 1).write(20, 600, 1).read(700, 1) }, []string{KeepsRunning}},
		"a failed read": {func(_ *story, a *actor) { a.ask(10, 11, probe.Request{Err: "EIO"}) }, []string{KeepsRunning}},
		"it never resumes": {func(s *story, a *actor) {
			s.hit("a/1", 900, 2000)
			a.lapse(1000, 5)
		}, []string{KeepsRunning}},
	} {
		t.Run(name, func(t *testing.T) {
			s, a := begin()
			test.tell(s, a)
			var got []string
			for _, v := range s.verdict().Violations {
				got = append(got, v.Promise)
			}
			require.Equal(t, test.want, got)
		})
	}
}

func TestExplainedOutages(t *testing.T) {
	outage := func(cause report.Cause, rebooted bool, length int) report.Outage {
		return report.Outage{Desktop: "d", Cause: cause, Rebooted: rebooted, Length: report.Millis(ms(length))}
	}
	for name, test := range map[string]struct {
		tell func(s *story, a *actor)
		want report.Outage
	}{
		"an unanswered write happened": {func(s *story, a *actor) { s.failOver(a.write(990, 0, 1)).read(6000, 1) }, outage(report.OwnerFault, true, 4000)},
		"or did not":                   {func(s *story, a *actor) { s.failOver(a.write(990, 0, 1)).read(6000, 0) }, outage(report.OwnerFault, true, 4000)},
		"a disk wait turns into a stop": {func(s *story, a *actor) {
			s.hit("a/1", 1000, 4000)
			a.write(1100, 4200, 1).lapse(3000, 5).resume(4300, 5).read(5000, 1)
		}, outage(report.OwnerFault, false, 3200)},
		"the new owner dies before it runs": {func(s *story, a *actor) {
			s.hit("b/1", 1100, 3000)
			a.pause(1000, 5)
			s.on("b/1", 0).die(1101)
			s.on("b/2", 3).boot(6000)
		}, outage(report.OwnerFault, true, 5000)},
		"the destination's process outlives the attempt": {func(s *story, a *actor) {
			s.isolate("b", 1100, 5100)
			b := s.on("b/1", 3).say(500, probe.Event{Kind: probe.Came})
			a.pause(1000, 5).resume(5300, 5).pause(6000, 9)
			b.resume(6100, 9)
		}, outage(report.InDoubt, false, 4300)},
		"the destination is isolated": {func(s *story, a *actor) {
			s.isolate("b", 1100, 5100)
			a.pause(1000, 5).resume(5300, 5)
			s.on("b/1", 0).die(3100)
		}, outage(report.InDoubt, false, 4300)},
	} {
		t.Run(name, func(t *testing.T) {
			s, a := begin()
			test.tell(s, a)
			v := s.verdict()
			require.Empty(t, v.Violations)
			if s.runs[0].stop != nil && !s.runs[0].stop.LeaseExpired {
				require.Equal(t, []Pause{{At: ms(1000), Length: 100 * time.Millisecond, Outage: time.Duration(test.want.Length)}}, v.Pauses[:1])
			} else {
				require.Empty(t, v.Pauses)
			}
			require.Equal(t, []report.Outage{test.want}, v.Outages)
		})
	}
}

func TestAMissingHashNeedsAFault(t *testing.T) {
	s, a := begin()
	a.pause(1000, 5).die(1200)
	s.on("b/1", 2).resume(1100, 5).hash(probe.Arrived, 1, 1)
	require.Equal(t, 1, s.verdict().Uncompared)
	s.hit("a/1", 1199, 2000)
	require.Zero(t, s.verdict().Uncompared)
	require.Zero(t, s.verdict().CutoversCompared)
}

func BenchmarkCheckOverlayOf128MiB(b *testing.B) {
	s, a := begin()
	prints := make([]probe.Print, 128<<20/page.Size)
	a.write(1, 2, prints...).read(3, prints...)
	for b.Loop() {
		s.verdict()
	}
}

func TestARareHeartbeatLetsNoLaterFaultExplainADeath(t *testing.T) {
	for gone, violations := range map[int]int{1000: 1, 9001: 0} {
		s, a := begin()
		a.beat(400).die(gone)
		s.hit("a/1", 9000, 9500)
		s.on("a/2", 2).boot(12_000).beat(end)
		verdict := s.Check(World{Faults: s.faults, End: ms(end), When: func(clock.Time) string { return "" }, Hush: 10 * time.Second})
		require.Len(t, verdict.Violations, violations)
	}
}
