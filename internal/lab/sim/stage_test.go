package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	shortFailover = 5 * time.Second

	soon = 3 * time.Second // more than a move or an election takes
)

// A stage is a world at rest, whose one desktop runs on a/1 with a/2 and a/3 as its peers.
// All the world's own checks apply throughout a script, and after it the world must come to rest.
type stage struct {
	*world
	d *desktop
}

// play runs a script on three sites of three nodes, 80 ms apart.
func play(t *testing.T, script func(stage)) {
	t.Helper()
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, *plays, script)
}

func playOn(t *testing.T, cfg config, count uint64, script func(stage)) {
	t.Helper()
	if *plays == 0 {
		t.Skip("-plays is 0")
	}
	eachSeed(t, count, staged(cfg, script))
}

// staged returns what plays a script with one seed.
func staged(cfg config, script func(stage)) func(seed uint64, trace io.Writer) error {
	cfg.think, cfg.slowSyncs, cfg.snapshotEvery = 60*time.Millisecond, 0.02, 64
	return func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			w.net.nearest = maxRoundTrip
			w.build(cfg)
			w.rest()
			s := stage{w, w.create("ann", "a")}
			s.rest()
			s.runsOn("a/1", 0)
			s.run(300 * time.Millisecond)
			script(s)
			s.net.taps = nil
			s.finish()
		})
	}
}

// breaksOnly keeps any other failure of a script from passing for an open bug.
func breaksOnly(t *testing.T, err error, claim string) {
	t.Helper()
	if err != nil {
		require.ErrorContains(t, err, claim)
	}
}

// Errorf and FailNow let require end a script.
func (s stage) Errorf(format string, args ...any) { s.failf(format, args...) }
func (s stage) FailNow()                          { s.failf("an assertion failed") }

func (s stage) node(name cluster.Node) *node { return s.byName[name] }

// record returns what a node's ledger holds for the desktop.
func (s stage) record(at cluster.Node) *ledger.Desktop {
	return s.node(at).daemon.agent.State().Desktop(s.d.name)
}

func (s stage) leader(site cluster.Site) *node {
	return s.node(s.site(site)[0].daemon.agent.Leader())
}

// runsOn waits for the desktop to run on a node, or anywhere in a site.
func (s stage) runsOn(place string, limit time.Duration) *node {
	s.until("the desktop runs on "+place, limit, func() bool { return s.d.running() != nil && within(place)(s.d.last.node) })
	return s.d.last.node
}

// failsOver waits for the desktop's next boot, which must be at the given site.
func (s stage) failsOver(site string) *node {
	boots := s.d.boots
	s.until("the desktop boots", s.failoverAfter+failoverWithin, func() bool { return s.d.boots > boots })
	return s.runsOn(site, 0)
}

// staysStopped lets time pass, in which the desktop must run nowhere.
func (s stage) staysStopped(length time.Duration) {
	memory := s.d.memory
	require.Nil(s, s.d.running())
	s.run(length)
	require.Equal(s, memory, s.d.memory, "the desktop has run")
}

// keepsWriting lets time pass, in which writes must be acknowledged.
func (s stage) keepsWriting(length time.Duration) {
	writes := s.d.writes
	s.run(length)
	require.Greater(s, s.d.writes, writes)
}

func (s stage) neverRebooted() { require.Equal(s, 1, s.d.boots) }

// wait waits for an order's answer.
func (s stage) wait(o *order) error {
	s.until("the order is answered", 2*soon, func() bool { return o.done })
	return o.err
}

// A watch collects the messages of one type as they are sent.
type watch struct {
	packets []packet
	stop    func()
}

// see watches the messages of type T that pass all the filters.
func see[T any](s stage, filters ...func(packet) bool) *watch { return tapType[T](s, false, filters) }

// lose is see, and keeps them from being delivered.
func lose[T any](s stage, filters ...func(packet) bool) *watch { return tapType[T](s, true, filters) }

func tapType[T any](s stage, lose bool, filters []func(packet) bool) *watch {
	w := &watch{}
	w.stop = s.net.listen(func(p packet) bool {
		_, match := p.msg.(T)
		for _, filter := range filters {
			match = match && filter(p)
		}
		if match {
			w.packets = append(w.packets, p)
		}
		return match && lose
	})
	return w
}

func to(place string) func(packet) bool { return func(p packet) bool { return within(place)(p.to) } }

func from(node cluster.Node) func(packet) bool {
	return func(p packet) bool { return p.from.Node == node }
}

// next runs until a message of type T has just been sent, and returns it. Taps that came before it hide what they lose.
func next[T any](s stage, filters ...func(packet) bool) T {
	w := see[T](s, filters...)
	defer w.stop()
	return s.first(w).msg.(T)
}

// first runs until the watch has seen a message.
func (s stage) first(w *watch) packet {
	s.until("the awaited message is sent", 2*soon, func() bool { return len(w.packets) > 0 })
	return w.packets[0]
}

// replay delivers, now, all that the watches have seen.
func (s stage) replay(watches ...*watch) {
	for _, w := range watches {
		for _, p := range w.packets {
			s.net.deliver(p)
		}
	}
}
