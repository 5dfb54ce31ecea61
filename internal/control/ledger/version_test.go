package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

// A novelty is a command of version 2.
type novelty struct{ NameImage }

func (novelty) needs() int { return 2 }

// stillLoop never calls back.
type stillLoop struct{}

func (stillLoop) Now() clock.Time             { return 0 }
func (stillLoop) Wall() time.Time             { return time.Time{} }
func (stillLoop) After(time.Duration, func()) {}
func (stillLoop) Go(_, _ func())              {}

// A mixedSite is daemons of two releases that follow one log. Only the later release can read a novelty.
type mixedSite struct {
	t       *testing.T
	unions  map[int]*wire.Union
	log     [][]byte
	daemons map[cluster.Node]*Ledger
	started uint64
	alike   bool
}

func newMixedSite(t *testing.T, versions map[cluster.Node]int) *mixedSite {
	s := &mixedSite{t: t, daemons: map[cluster.Node]*Ledger{}, unions: map[int]*wire.Union{
		1: wire.NewUnion(map[byte]any{2: LoseNode{}, 4: NameImage{}}),
		2: wire.NewUnion(map[byte]any{2: LoseNode{}, 4: NameImage{}, 250: novelty{}}),
	}}
	actual := commands
	t.Cleanup(func() { commands = actual })
	for _, node := range []cluster.Node{"a/1", "a/2", "a/3"} {
		require.NoError(t, s.start(node, versions[node]))
	}
	return s
}

func (s *mixedSite) follow(l *Ledger) error {
	commands = s.unions[l.speaks]
	for _, entry := range s.log[l.Index:] {
		if err := l.Apply(l.Index+1, 1, entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *mixedSite) commit() {
	for _, l := range s.daemons {
		require.NoError(s.t, s.follow(l))
	}
	for _, l := range s.daemons {
		for _, other := range s.daemons {
			require.Equal(s.t, l.Snapshot()(), other.Snapshot()())
		}
	}
}

func (s *mixedSite) daemon(node cluster.Node, version int) *Ledger {
	s.started++
	l := New(Config{
		Self: cluster.Member{Node: node, Incarnation: 1}, Daemon: s.started, Loop: stillLoop{},
		Submit: func(entry []byte) { s.log = append(s.log, entry) }, Changed: func([]string) {}, Alike: func() bool { return s.alike },
	})
	l.speaks = version
	return l
}

func (s *mixedSite) start(node cluster.Node, version int) error {
	l := s.daemon(node, version)
	if err := s.follow(l); err != nil {
		return err
	}
	s.daemons[node] = l
	l.Join(0)
	s.commit()
	return nil
}

// propose has a/1 put the commands in one entry.
func (s *mixedSite) propose(batch ...Command) (results []error) {
	l := s.daemons["a/1"]
	for _, c := range batch {
		l.Propose(c, func(err error) { results = append(results, err) })
	}
	commands = s.unions[l.speaks]
	l.Resubmit()
	s.commit()
	require.Len(s.t, results, len(batch))
	return results
}

func TestANewCommandWaitsUntilEveryNodeUnderstandsIt(t *testing.T) {
	s := newMixedSite(t, map[cluster.Node]int{"a/1": 2, "a/2": 1, "a/3": 1})
	fresh := Order{Command: novelty{NameImage{Name: "new"}}, Event: Event{Action: "image.name"}}
	results := s.propose(fresh, NameImage{Name: "old"})
	require.ErrorIs(t, results[0], ErrTooNew)
	require.ErrorContains(t, results[0], "[a/2 a/3]")
	require.NoError(t, results[1])
	require.NotContains(t, s.daemons["a/1"].Images, "new")

	require.NoError(t, s.start("a/2", 2))
	require.NoError(t, s.start("a/2", 1), "a node may go back until the last has been upgraded")
	require.NoError(t, s.start("a/3", 2))
	require.ErrorContains(t, s.propose(fresh)[0], "[a/2]")

	require.NoError(t, s.start("a/2", 2))
	require.NoError(t, s.propose(fresh)[0])
	require.Contains(t, s.daemons["a/3"].Images, "new")

	const tooOld = "site a has moved on to protocol version 2, and this release speaks 1"
	require.ErrorContains(t, s.start("a/3", 1), tooOld)
	require.ErrorContains(t, s.daemon("a/4", 1).Restore(s.daemons["a/1"].Snapshot()()), tooOld)
	require.NoError(t, s.daemon("a/4", 2).Restore(s.daemons["a/1"].Snapshot()()))
}

func TestFoundersThatAreAlikeBeginInTheirVersion(t *testing.T) {
	s := newMixedSite(t, map[cluster.Node]int{"a/1": 1, "a/2": 1, "a/3": 1})
	s.log, s.daemons, s.alike = nil, map[cluster.Node]*Ledger{}, true
	s.unions[GuardedSince], s.unions[Version4] = s.unions[2], s.unions[2]
	for _, node := range []cluster.Node{"a/1", "a/2", "a/3"} {
		require.NoError(t, s.start(node, Version4))
		require.Equal(t, Version4, s.daemons[node].Version)
		require.NoError(t, s.propose(novelty{})[0])
		require.Zero(t, s.daemons[node].Directory.Review, "a new site has nothing to review")
	}
	require.Error(t, decode(s.log[0], func([]byte) error { return nil }), "a daemon of version 3 must not apply it by its own rules")
	require.ErrorContains(t, s.start("a/4", GuardedSince), "has moved on to protocol version 4")
}

func TestANodeThatIsAwayHoldsTheVersionBackUntilItIsLost(t *testing.T) {
	s := newMixedSite(t, map[cluster.Node]int{"a/1": 2, "a/2": 2, "a/3": 1})
	delete(s.daemons, "a/3")
	results := s.propose(novelty{}, LoseNode{"a/3"}, novelty{})
	require.ErrorIs(t, results[0], ErrTooNew)
	require.Equal(t, []error{nil, nil}, results[1:])
}

func TestANodeThatAForcedLedgerLocksOutHoldsTheVersionBackNoLonger(t *testing.T) {
	l := newMixedSite(t, map[cluster.Node]int{"a/1": 2, "a/2": 2, "a/3": 1}).daemons["a/1"]
	l.Restart(Restart{Silent: []cluster.Node{"a/3"}, LockOut: true}, time.Time{})
	require.NoError(t, l.admits(2))
}
