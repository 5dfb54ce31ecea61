package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

// sleeper returns a desktop that may sleep after 5 s, and is paused on a/1 at 20 s.
func sleeper() (*story, *actor) {
	s, a := begin()
	s.SleepAfter = 5 * time.Second
	return s, a.pause(20_000, 7)
}

func (a *actor) saved() {
	a.hash(probe.Departed, 1, 2)
	a.die(21_000)
}

func (s *story) load(node cluster.Node, at int) *actor {
	return s.on(node, 3).say(at, probe.Event{Kind: probe.Came})
}

// visit is a connection on which nothing is typed.
func (s *story) visit(dialed, accepted, left int) {
	s.User.Via(ms(dialed), "c/1")
	s.User.Dialing(ms(dialed))
	s.User.Connected(ms(accepted))
	s.User.Ended(ms(left), nil)
}

func TestSleepers(t *testing.T) {
	wake := func(s *story) { s.load("b/1", 39_000).resume(40_000, 7).hash(probe.Arrived, 1, 2) }
	for name, c := range map[string]struct {
		tell   func(*story, *actor)
		broken []string
	}{
		"one that wakes as it was": {func(s *story, a *actor) {
			s.visit(1_000, 1_010, 15_000)
			a.saved()
			s.visit(39_000, 40_010, 50_000)
			wake(s)
		}, nil},
		"one that may not sleep": {func(s *story, a *actor) { s.SleepAfter = 0; a.saved(); wake(s) }, []string{Freeze}},
		"one that slept too soon": {func(s *story, a *actor) {
			s.visit(1_000, 1_010, 17_000)
			a.saved()
			wake(s)
		}, []string{Freeze}},
		"one whose host could not hear its user": {func(s *story, a *actor) {
			s.visit(1_000, 1_010, 17_000)
			s.isolate("c", 10_000, 18_000)
			a.saved()
			wake(s)
		}, nil},
		"a long cutover of one that is idle": {func(s *story, a *actor) {
			a.saved()
			s.load("b/1", 19_000).resume(21_000, 7).hash(probe.Arrived, 1, 2)
		}, []string{Freeze}},
		"a long cutover of one that is idle, which is abandoned": {func(s *story, a *actor) {
			s.load("b/1", 19_000).die(22_000)
			a.resume(21_000, 7)
		}, []string{Freeze}},
		"one that keeps its user waiting": {func(s *story, a *actor) {
			a.saved()
			s.visit(30_000, 40_010, 50_000)
			wake(s)
		}, []string{UserWait}},
		"one that wakes with other memory": {func(s *story, a *actor) {
			a.saved()
			s.load("b/1", 39_000).resume(40_000, 7).hash(probe.Arrived, 9, 2)
		}, []string{SameState}},
		"one that wakes from an earlier save": {func(s *story, a *actor) {
			a.saved()
			s.load("b/1", 39_000).resume(40_000, 6).hash(probe.Arrived, 1, 2)
		}, []string{Continuity}},
		"one that wakes twice": {func(s *story, a *actor) {
			a.saved()
			s.load("a/2", 38_000).resume(39_500, 7).beat(41_000).die(41_000)
			wake(s)
		}, []string{OneOwner, EpochsRise, Continuity}},
		"one that is rebooted for its node's loss": {func(s *story, a *actor) {
			a.saved()
			s.hit("a/1", 20_400, 50_000)
			s.load("a/2", 39_000).boot(40_000)
		}, []string{KeepsMemory}},
		"one whose node died before it was saved": {func(s *story, a *actor) {
			s.hit("a/1", 22_000, 50_000)
			a.die(22_010)
			s.load("a/2", 39_000).boot(40_000)
		}, nil},
		"one whose node died while it was only loaded ahead": {func(s *story, a *actor) {
			a.saved()
			s.load("a/3", 25_000).die(30_010)
			s.hit("a/3", 30_000, 50_000)
			s.load("a/2", 39_000).boot(40_000)
		}, []string{KeepsMemory}},
		"one whose node died as it woke": {func(s *story, a *actor) {
			a.saved()
			s.visit(29_000, 40_010, 50_000)
			s.load("a/3", 29_100).die(30_010)
			s.hit("a/3", 30_000, 50_000)
			s.load("a/2", 39_000).boot(40_000)
		}, nil},
	} {
		s, a := sleeper()
		c.tell(s, a)
		var broken []string
		for _, v := range s.verdict().Violations {
			broken = append(broken, v.Promise)
		}
		require.Equal(t, c.broken, broken, name)
	}
}

func TestAWakingIsNoCutoverAndNoFreeze(t *testing.T) {
	s, a := sleeper()
	a.saved()
	s.visit(39_000, 40_010, 50_000)
	s.load("b/1", 39_100).resume(40_000, 7).hash(probe.Arrived, 1, 2)
	v := s.verdict()
	require.Equal(t, [2]int{1, 0}, [2]int{v.WakingsCompared, v.CutoversCompared})
	require.Empty(t, v.Pauses)
	require.Empty(t, v.Outages)
	require.Equal(t, []time.Duration{time.Second}, s.Wakings())
}
