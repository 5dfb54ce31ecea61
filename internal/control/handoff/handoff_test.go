package handoff

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

var (
	id       = ID{"ann", 7}
	root     = page.Hash{1}
	source   = cluster.Member{Node: "a/1", Incarnation: 1}
	host     = cluster.Member{Node: "b/1", Incarnation: 1}
	peer1    = cluster.Member{Node: "b/2", Incarnation: 1}
	peer2    = cluster.Member{Node: "b/3", Incarnation: 1}
	replicas = []cluster.Member{host, peer1, peer2}
)

func restarted(m cluster.Member) cluster.Member {
	m.Incarnation++
	return m
}

func ms(n int) clock.Time { return clock.Time(0).Add(time.Duration(n) * time.Millisecond) }

// A port notes what a state machine does.
type port struct {
	ailing  cluster.Member
	done    []string
	lagging bool
	lease   clock.Time
	frozeAt clock.Time
	warmUp  time.Duration
	release Release       // the last
	syncs   time.Duration // in the last READY
}

func (p *port) note(what string) { p.done = append(p.done, what) }

func (p *port) Send(to cluster.Node, msg any) {
	if ready, ok := msg.(Ready); ok {
		p.syncs = ready.Syncs
	}
	if release, ok := msg.(Release); ok {
		p.release = release
	}
	if vote, ok := msg.(Vote); ok {
		p.note(fmt.Sprintf("vote %t", vote.Open))
	} else {
		p.note(fmt.Sprintf("%T to %s", msg, to)[len("handoff."):])
	}
}

func (p *port) Prepared([]cluster.Member)    { p.note("prepared") }
func (p *port) Pause()                       { p.note("pause") }
func (p *port) Released()                    { p.note("released") }
func (p *port) Stay(string, cluster.Epoch)   { p.note("stay") }
func (p *port) Withdraw(string)              { p.note("withdraw") }
func (p *port) LogOpen()                     { p.note("log") }
func (p *port) Run(at clock.Time)            { p.frozeAt = at; p.note("run") }
func (p *port) WarmUp() time.Duration        { return p.warmUp }
func (p *port) Holds(r page.Hash) bool       { return r == root && !p.lagging }
func (p *port) Spared(m cluster.Member) bool { return m == p.ailing }
func (p *port) LeaseEnd() clock.Time         { return p.lease }

// did checks all that has been done since it was last called.
func (p *port) did(t *testing.T, want ...string) {
	t.Helper()
	require.Equal(t, want, p.done)
	p.done = nil
}

// pausedSource paused its desktop at 100 ms, and has checked its memory.
func pausedSource(t *testing.T) (*Source, *port) {
	s, p := checkingSource(t)
	s.Vouch(ms(100))
	return s, p
}

func checkingSource(t *testing.T) (*Source, *port) {
	p := &port{}
	s := NewSource(0, p, host.Node, Prepare{ID: id})
	s.Tick(0)
	require.False(t, s.Pause(0, Terms{}))
	s.Receive(ms(80), host, Prepared{ID: id, Replicas: replicas})
	s.Vouch(ms(80)) // of a running desktop, which counts for nothing
	require.True(t, s.Pause(ms(100), Terms{Trip: 80 * time.Millisecond}))
	require.False(t, s.Pause(ms(100), Terms{}))
	p.did(t, "Prepare to b/1", "prepared", "pause")
	return s, p
}

func releasedSource(t *testing.T) (*Source, *port) {
	s, p := pausedSource(t)
	s.Receive(ms(350), host, Ready{ID: id})
	s.Tick(ms(350))
	p.did(t, "released", "Release to b/1", "Release to b/2", "Release to b/3")
	return s, p
}

func TestSourceResumesIfReadyIsLateOrFromAnotherIncarnation(t *testing.T) {
	s, p := pausedSource(t)
	s.Receive(ms(200), restarted(host), Ready{ID: id})
	due := s.Tick(ms(200))
	require.Equal(t, ms(350)+1, due)
	s.Receive(due, host, Ready{ID: id})
	p.did(t, nil...)
	require.Equal(t, Never, s.Tick(due))
	p.did(t, "stay", "Inquiry to b/1")
}

func TestSourceReleasesOnlyIfTheDestinationsSyncsFitTheFreeze(t *testing.T) {
	s, p := pausedSource(t)
	s.Receive(ms(350), host, Ready{ID: id, Syncs: 100 * time.Millisecond})
	p.did(t, "released")

	s, p = pausedSource(t)
	s.Receive(ms(200), host, Ready{ID: id, Syncs: 310 * time.Millisecond})
	p.did(t, "released")

	s, p = pausedSource(t)
	s.Receive(ms(201), host, Ready{ID: id, Syncs: 310 * time.Millisecond})
	p.did(t, "stay", "Inquiry to b/1")
}

func TestReleaseWaitsForTheCheckOfTheMemory(t *testing.T) {
	for name, c := range map[string]struct {
		checked clock.Time
		syncs   time.Duration
		want    []string
	}{
		"in time":                {ms(350), 0, []string{"released", "Release to b/1", "Release to b/2", "Release to b/3"}},
		"late":                   {ms(351), 0, []string{"stay", "Inquiry to b/1"}},
		"too late for the syncs": {ms(201), 310 * time.Millisecond, []string{"stay", "Inquiry to b/1"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, p := checkingSource(t)
			s.Receive(ms(190), host, Ready{ID: id, Syncs: c.syncs})
			s.Tick(ms(190))
			p.did(t, nil...)
			s.Vouch(c.checked)
			s.Tick(c.checked)
			p.did(t, c.want...)
		})
	}
}

func TestSourceNeverResumesByItselfAfterRelease(t *testing.T) {
	s, p := releasedSource(t)
	s.Abandon("cancelled")
	s.Receive(ms(400), host, Decline{ID: id})
	s.Tick(ms(3_600_000))
	p.did(t, "Release to b/1", "Release to b/2", "Release to b/3")
}

func TestSourceResumesOnlyOnNoFromBothListedPeers(t *testing.T) {
	s, p := releasedSource(t)
	for _, from := range []cluster.Member{host, peer1, peer1, restarted(peer2)} {
		s.Receive(ms(400), from, No{id})
	}
	p.did(t, nil...)
	s.Receive(ms(400), peer2, No{id})
	p.did(t, "stay", "Inquiry to b/1")
}

// sealedDestination has heard from both its peers, and has not yet said READY.
func sealedDestination(t *testing.T) (*Destination, *port) {
	p := &port{lease: ms(2000)}
	d := NewDestination(ms(-250), p, id, source.Node, replicas, false) // as long before READY as releasedSource has it
	require.True(t, d.Verified(0, root))
	d.Tick(0)
	d.Receive(0, peer1, Sealed{id})
	d.Receive(0, restarted(peer2), Sealed{id})
	d.Tick(ms(10))
	d.Receive(ms(10), peer2, Sealed{id})
	p.did(t, "Prepared to a/1", "Seal to b/2", "Seal to b/3", "Seal to b/3")
	return d, p
}

func askingDestination(t *testing.T) (*Destination, *port) {
	d, p := sealedDestination(t)
	d.Tick(ms(20))
	d.Receive(ms(100), source, Release{ID: id})
	d.Tick(ms(100))
	p.did(t, "Ready to a/1", "Open to b/2", "Open to b/3")
	return d, p
}

func TestReadyWaitsForTheHostsDiskAndASecondOfLease(t *testing.T) {
	d, p := sealedDestination(t)
	p.lagging = true
	d.Tick(ms(20))
	p.lagging = false
	d.Tick(ms(1001))
	p.did(t, nil...)
	p.lease = ms(3000)
	d.Tick(ms(1002))
	p.did(t, "Ready to a/1")
}

func TestReadyCountsTheHostsSyncAndTheSlowestPeers(t *testing.T) {
	p := &port{lease: ms(3000), lagging: true}
	d := NewDestination(0, p, id, source.Node, replicas, false)
	require.True(t, d.Verified(ms(1000), root))
	d.Receive(ms(1001), restarted(peer1), Sealed{id})
	d.Receive(ms(1020), peer1, Sealed{id})
	d.Tick(ms(1020))
	p.lagging = false
	d.Tick(ms(1070))
	d.Receive(ms(1150), peer2, Sealed{id})
	d.Tick(ms(1150))
	require.Equal(t, 220*time.Millisecond, p.syncs)
}

func TestAWaitInDoubtCountsOnceInTheFreeze(t *testing.T) {
	d, p := sealedDestination(t)
	d.Tick(ms(20))
	d.Receive(ms(5000), source, Release{ID: id, Paused: 5 * time.Second})
	d.Receive(ms(5000), peer1, Opened{id})
	d.Logged(ms(5000))
	require.InDelta(t, 5*time.Second, ms(5000).Sub(p.frozeAt), float64(ReadyDeadline/2))
}

func TestTheFreezeCountsAStopOfTheSourceAsItSendsRelease(t *testing.T) {
	_, from := releasedSource(t) // READY left 210 ms into the pause
	d, p := sealedDestination(t)
	d.Tick(ms(20))
	d.Receive(ms(700), source, from.release)
	d.Receive(ms(700), peer1, Opened{id})
	d.Logged(ms(700))
	require.Equal(t, 890*time.Millisecond, ms(700).Sub(p.frozeAt))
}

func TestAStallOfTheNewHostCountsOnceInTheFreeze(t *testing.T) {
	_, from := releasedSource(t) // which paused at 100 ms, and to which PREPARED left at 40 and READY at 310
	for name, decided := range map[string]struct{ prepared, ready int }{"as it sends PREPARED": {40 - 150, 310}, "as it sends READY": {40, 310 - 150}} {
		p := &port{lease: ms(3000)}
		d := NewDestination(ms(decided.prepared), p, id, source.Node, replicas, false)
		require.True(t, d.Verified(ms(150), root))
		d.Receive(ms(150), peer1, Sealed{id})
		d.Receive(ms(150), peer2, Sealed{id})
		d.Tick(ms(decided.ready))
		d.Receive(ms(390), source, from.release)
		d.Receive(ms(390), peer1, Opened{id})
		d.Logged(ms(390))
		require.Equal(t, ms(100), p.frozeAt, name)
	}
}

func TestReadyCountsAGuestsWarmUp(t *testing.T) {
	d, p := sealedDestination(t)
	p.warmUp = 100 * time.Millisecond
	d.Tick(ms(20))
	require.Equal(t, 110*time.Millisecond, p.syncs)
}

func TestDestinationRunsOnlyAfterAPeerAndThenItselfHaveLoggedOpen(t *testing.T) {
	d, p := askingDestination(t)
	d.Receive(ms(101), restarted(peer1), Opened{id})
	p.did(t, nil...)
	d.Receive(ms(101), peer2, Opened{id})
	d.Receive(ms(101), peer1, Poll{id})
	p.did(t, "log")
	d.Logged(ms(102))
	d.Receive(ms(102), peer1, Poll{id})
	p.did(t, "run", "vote true")
}

func TestDestinationRunsOnceOnBothPeersOpen(t *testing.T) {
	d, p := askingDestination(t)
	d.Receive(ms(101), peer2, Opened{id})
	d.Receive(ms(101), peer2, Opened{id})
	p.did(t, "log")
	d.Receive(ms(102), peer1, Opened{id})
	d.Receive(ms(102), peer1, Poll{id})
	d.Logged(ms(5000))
	p.did(t, "run", "vote true")
}

func TestReadyWaitsForASecondPeerUnlessItIsAiling(t *testing.T) {
	for ailing, ready := range map[cluster.Member]bool{{}: false, peer1: false, peer2: true} {
		p := &port{ailing: ailing, lease: Never}
		d := NewDestination(0, p, id, source.Node, replicas, false)
		d.Verified(0, root)
		d.Receive(0, peer1, Sealed{id})
		d.Tick(0)
		d.Tick(ms(1000))
		require.Equal(t, ready, slices.Contains(p.done, "Ready to a/1"))
		d.Receive(ms(1000), peer2, Sealed{id})
		d.Tick(ms(1000))
		require.Contains(t, p.done, "Ready to a/1")
	}
}

func TestDestinationThatSaidNoIgnoresOpened(t *testing.T) {
	d, p := askingDestination(t)
	d.Receive(ms(101), peer1, Poll{id})
	d.Receive(ms(102), peer2, Opened{id})
	require.Equal(t, Never, d.Tick(ms(200)))
	p.did(t, "Decline to a/1", "vote false")
}

func TestPeerForwardsReleaseAndSaysNoAtItsDeadline(t *testing.T) {
	p := &port{}
	peer := NewPeer(p, id, source.Node, host)
	peer.Receive(0, source, Release{ID: id})
	peer.Receive(ms(10), source, Release{ID: id})
	require.Equal(t, ms(50), peer.Tick(ms(49)))
	p.did(t, "Release to b/1", "Release to b/1")
	peer.Tick(ms(50))
	p.did(t, "No to a/1")
}

func TestLaggingPeerNeitherSealsNorOpens(t *testing.T) {
	p := &port{lagging: true}
	peer := NewPeer(p, id, source.Node, host)
	peer.Receive(0, host, Seal{id, root})
	peer.Tick(0)
	peer.Receive(0, host, Open{id})
	p.did(t, nil...)
}

func TestPeerNeverBothOpensAndSaysNo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := &port{}, clock.Time(0)
		peer, witness := NewPeer(p, id, source.Node, host), rapid.Bool().Draw(t, "witness")
		if witness {
			peer = NewWitness(p, id, source.Node, host, false)
		}
		for _, event := range rapid.SliceOf(rapid.IntRange(0, 5)).Draw(t, "events") {
			switch event {
			case 0:
				now += ms(30)
			case 1:
				peer.Receive(now, source, Release{ID: id})
			case 2:
				if slices.Contains(p.done, "log") {
					peer.Logged(now)
				}
			default:
				peer.Receive(now, host, []Message{Seal{id, root}, Open{id}, Poll{id}}[event-3])
			}
			peer.Tick(now)
		}
		saidNo := slices.Contains(p.done, "No to a/1") || slices.Contains(p.done, "vote false")
		require.False(t, (saidNo || witness) && slices.Contains(p.done, "log"), "%q", p.done)
	})
}

func TestQuorum(t *testing.T) {
	unlisted := cluster.Member{Node: peer2.Node}
	for name, c := range map[string]struct {
		replicas, answered []cluster.Member
		want               bool
	}{
		"two listed":                {replicas, []cluster.Member{peer1, peer2}, true},
		"one listed, twice":         {replicas, []cluster.Member{peer1, peer1}, false},
		"one listed, one restarted": {replicas, []cluster.Member{peer1, restarted(peer2)}, false},
		"all three restarted":       {replicas, []cluster.Member{restarted(host), restarted(peer1), restarted(peer2)}, true},
		"one listed, one damaged":   {[]cluster.Member{host, peer1, unlisted}, []cluster.Member{peer1, unlisted}, false},
		"one listed of two":         {replicas[:2], []cluster.Member{peer1}, true},
		"one restarted of two":      {replicas[:2], []cluster.Member{restarted(peer1)}, false},
	} {
		require.Equal(t, c.want, Quorum(c.replicas, c.answered), name)
	}
}

func TestASourceKeepsAGuestThatWouldBeSlowToGetGoing(t *testing.T) {
	s, p := pausedSource(t)
	ready := Ready{ID: id, Syncs: 410 * time.Millisecond, WarmUp: 400 * time.Millisecond}
	s.Receive(ms(200), host, ready)
	p.did(t, "stay", "Inquiry to b/1")
	require.Contains(t, s.tooSlow(ready), "the cores of b/1 would take 400ms")
}

func TestASourceLeavesRoomForAWarmUpThatOutlastsItsForecast(t *testing.T) {
	const forecast = 200 * time.Millisecond
	for warmUp, released := range map[time.Duration]bool{0: true, forecast: false} {
		s, _ := pausedSource(t)
		s.Receive(s.pausedAt.Add(MaxFreeze-releaseTime-forecast), host, Ready{ID: id, Syncs: forecast, WarmUp: warmUp})
		require.Equal(t, released, s.Released())
	}
}
