package sim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const ample = 1 << 39

func (n *node) hasFree(bytes int64) {
	n.daemon.agent.ReportSpace(ledger.Space{Size: 2 * ample, Free: bytes})
}

// fillHost leaves a/1 so many bytes, of which the desktop gets none.
func (s stage) fillHost(free int64) {
	host := s.node("a/1")
	host.hasFree(free)
	segment, _ := host.segment(s.d)
	f := host.failDisk("the disk is full, but for the ledger's reserve", func(op memfs.Op, name string) error {
		if op == memfs.OpWrite && name == segment {
			return syscall.ENOSPC
		}
		return nil
	})
	f.undo = append(f.undo, func() { host.hasFree(ample) })
}

func (s stage) isRescued() {
	s.until("the desktop leaves", s.failoverAfter+soon, func() bool { return s.d.record.Host.Node != "a/1" })
	s.keepsWriting(2 * soon)
	s.neverRebooted()
}

// A large memory on few cores takes longer to read than an ordinary attempt is left open.
func TestARescuesPauseLastsAsLongAsItsCheck(t *testing.T) {
	for name, first := range map[string]struct {
		takes  time.Duration
		missed bool
	}{"which passes": {2 * handoff.SettleAfter, false}, "which finds a write": {time.Second, true}, "which never ends": {time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3}, failoverAfter: defaultFailover}, *plays, func(s stage) {
				checks := 0
				s.stormy, s.patient, s.check = true, true, func() (time.Duration, bool) {
					if checks++; checks == 1 {
						return first.takes, first.missed
					}
					return 2 * handoff.SettleAfter, false
				}
				s.fillHost(0)
				s.isRescued()
				require.Equal(s, first.takes != 2*handoff.SettleAfter, checks > 1)
				require.GreaterOrEqual(s, s.record("a/2").Move("").Report.Freeze, 2*handoff.SettleAfter*9/10)
				require.Contains(s, fmt.Sprint(s.record("a/2").Stalls), "the check of its memory")
				require.NotContains(s, fmt.Sprint(s.record("a/2").Stalls), "in doubt")
			})
		})
	}
}

func TestAFullHostIsDrained(t *testing.T) {
	for name, script := range map[string]func(stage){
		"once its neighbour is back": func(s stage) {
			down := s.node("a/2").crashDaemon()
			s.run(soon)
			s.fillHost(0)
			s.run(s.between(soon, 2*s.failoverAfter))
			down.heal()
		},
		"beside another drain": func(s stage) {
			s.command("a", ledger.StartDrain{Node: "a/2"})
			s.fillHost(0)
		},
		"beside another ailing node": func(s stage) {
			s.node("a/2").slowDisk(100 * time.Millisecond)
			s.until("the site notices", noticedWithin, func() bool { return s.ailment("a/2").Cause != "" })
			s.fillHost(0)
		},
		"before a request waits, once another drain has ended": func(s stage) {
			s.command("a", ledger.StartDrain{Node: "a/2"})
			s.node("a/1").hasFree(0)
			s.run(soon)
			s.command("a", ledger.EndDrain{Node: "a/2"})
		},
		"although its peers have little more room": func(s stage) {
			s.node("a/2").hasFree(2 << 30)
			s.node("a/3").hasFree(2 << 30)
			s.fillHost(900 << 20)
		},
		"although it loses packets already": func(s stage) {
			s.node("a/1").loseDatagrams()
			s.until("the site notices", noticedWithin, func() bool { return s.ailment("a/1").Cause == ledger.Lossy })
			s.fillHost(0)
		},
		"although moves are paused": func(s stage) {
			s.command("a", pause(true, wall(s.now), "a"))
			s.fillHost(0)
		},
		"although its site's drain is stuck": func(s stage) {
			s.cut("b", "", bothWays)
			s.command("a", ledger.StartDrain{To: []cluster.Site{"b"}})
			s.fillHost(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3}, failoverAfter: 2 * shortFailover}, *plays, func(s stage) {
				s.stormy = true
				script(s)
				s.isRescued()
				s.node("a/1").hasFree(ample)
			})
		})
	}
}

func TestAMoveThatWaitsGivesWayToARescueAndThenGoesOn(t *testing.T) {
	playOn(t, smallSpills, *plays, func(s stage) {
		s.command("b", pause(true, wall(s.now), "b"))
		s.d.move("b")
		s.stormy = true
		s.node("a/1").slowDisk(never) // the rescue may be over before the site has heard that writes wait
		s.isRescued()
		s.command("b", pause(false, wall(s.now), "b"))
		s.runsOn("b", 2*soon)
		s.neverRebooted()
	})
}

func TestRequestsLeaveARescueAloneAndTheLastIsCarriedOutAfterIt(t *testing.T) {
	for _, last := range []cluster.Site{"a", "b"} {
		playOn(t, smallSpills, *plays, func(s stage) {
			rounds := lose[round](s)
			s.stormy = true
			s.fillHost(0)
			s.until("a rescue begins", s.failoverAfter, func() bool { return s.state("a").Rescues(s.record("a/2")) && s.record("a/2").Pending() != nil })
			rescue := s.record("a/2").Pending().ID
			for i, to := range []cluster.Site{"b", "b", last} {
				s.command("a", ledger.RequestMove{Name: s.d.name, ID: fmt.Sprint("trip", i), To: to})
				require.Equal(s, rescue, s.record("a/2").Pending().ID)
			}
			s.run(soon / 4)
			var listed []string
			for m := range s.state("a").Events.Moves {
				if m.ID == "trip0" {
					listed = append(listed, m.Reason)
				}
			}
			require.Equal(s, []string{"a later request sent it to b"}, listed)
			rounds.stop()
			s.isRescued()
			s.runsOn(string(last), 2*soon)
		})
	}
}

func TestAMoveThatGaveWayToARescueCanBeCancelled(t *testing.T) {
	for _, when := range []string{"during", "after"} {
		t.Run(when, func(t *testing.T) {
			playOn(t, smallSpills, *plays, func(s stage) {
				s.command("b", pause(true, wall(s.now), "b"))
				s.command("a", ledger.RequestMove{Name: s.d.name, ID: "trip", To: "b"})
				s.stormy = true
				s.node("a/1").slowDisk(never) // the rescue may be over before the site has heard that writes wait
				s.until("the move gives way", restWithin, func() bool {
					return s.record("a/2").Move("trip") != nil && s.record("a/2").Move("trip").Outcome == ledger.Superseded
				})
				id := ""
				if when == "after" {
					id = "trip"
					s.isRescued()
				}
				s.command("a", ledger.EndMove{Name: s.d.name, ID: s.record("a/2").MeantBy(id), Outcome: ledger.Cancelled})
				s.command("b", pause(false, wall(s.now), "b"))
				s.run(2 * soon)
				s.runsOn("a", soon)
				s.neverRebooted()
			})
		})
	}
}

func TestAnAilingNodeThatIsUndrainedKeepsItsDesktopUntilThatWaits(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.command("a", pause(true, wall(s.now), "a"))
		s.node("a/1").hasFree(0)
		s.until("the drain begins", soon, func() bool { return s.node("a/2").daemon.agent.State().Draining("a/1") })
		s.command("a", ledger.EndDrain{Node: "a/1"})
		s.command("a", pause(false, wall(s.now), "a"))
		s.keepsWriting(soon)
		s.runsOn("a/1", 0)
		s.fillHost(0)
		s.isRescued()
	})
}

func TestALeaderWhoseDiskIsOutLosesItsVote(t *testing.T) {
	for name, begin := range diskOutages {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{5}, failoverAfter: shortFailover}, *plays, func(s stage) {
				s.stormy = true
				leader := s.leader("a")
				other := s.site("a")[slices.IndexFunc(s.site("a"), func(n *node) bool { return n != leader })]
				begin(leader)
				s.command("a", ledger.Barrier{})
				s.until("a spare has its vote", time.Minute, func() bool { return !other.daemon.agent.Votes(leader.name) })
			})
		})
	}
}

// failing fails the given operations on all of the node's files.
func (n *node) failing(err error, ops ...memfs.Op) *fault {
	return n.failDisk(err.Error(), func(op memfs.Op, _ string) error {
		if slices.Contains(ops, op) {
			return err
		}
		return nil
	})
}

var changingOps = []memfs.Op{memfs.OpWrite, memfs.OpCreate, memfs.OpMkdir, memfs.OpRemove, memfs.OpSync, memfs.OpSyncDir}

func TestAHostWhoseDiskGivesErrorsIsDrained(t *testing.T) {
	for fault, begin := range map[string]func(*node){
		"read-only":    func(n *node) { n.failing(syscall.EROFS, changingOps...) },
		"failed syncs": func(n *node) { n.failSyncs(1) },
	} {
		for _, state := range []string{"writing", "idle", "stopped"} {
			t.Run(fault+", "+state, func(t *testing.T) {
				play(t, func(s stage) {
					if s.d.idle = state != "writing"; state == "stopped" {
						s.d.power(false)
					}
					s.rest()
					s.stormy = true
					begin(s.node("a/1"))
					s.command("a", ledger.Barrier{})
					s.until("the desktop leaves", s.failoverAfter+soon, func() bool { return s.d.record.Host.Node != "a/1" })
					s.until("the node is given up", s.failoverAfter+soon, func() bool { return s.node("a/2").daemon.agent.State().Nodes["a/1"].Health == ledger.Sick })
					s.run(soon)
					s.neverRebooted()
				})
			})
		}
	}
}

func TestAReadOnAHostThatCannotMendItsBlockIsAnswered(t *testing.T) {
	for name, begin := range diskOutages {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.keepsWriting(soon)
				s.until("a block has data that can rot", time.Minute, func() bool { return len(s.d.disk[0]) == 1 && len(s.d.disk[0][0].content.Data) > 0 })
				s.stormy, s.d.idle = true, true
				s.run(time.Second)
				host := s.node("a/1")
				require.True(s, host.rot(s.d, 0))
				begin(host)
				r := host.daemon.agent.Replica(s.d.name)
				_, err := r.Store().Get(blocks[:1])
				var rot *store.RotError
				require.ErrorAs(s, err, &rot)
				answered := false
				r.Repair(rot, func(answer error) { answered, err = true, answer })
				s.until("the read is answered", s.failoverAfter+soon, func() bool { return answered })
				if name == "a hang" {
					require.ErrorIs(s, err, replica.ErrFenced)
					return
				}
				require.NoError(s, err)
				got, err := r.Store().Get(blocks[:1])
				require.NoError(s, err)
				require.Equal(s, s.d.disk[0][0].content.Data, got[0].Data)
			})
		})
	}
}

func TestAHostTellsOfAWaitThatItsLedgerCannotRecord(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		host := s.node("a/1").daemon.agent
		s.node("a/2").slowDisk(never)
		s.node("a/3").slowDisk(never)
		s.until("the host knows", 2*soon, func() bool { return host.Hosting(s.d.name).HeldUp != "" })
		s.until("and that its ledger is stuck", noticedWithin, host.LedgerStuck)
		require.Empty(s, s.d.record.HeldUp())
		s.rest()
		require.False(s, host.LedgerStuck())
	})
}
