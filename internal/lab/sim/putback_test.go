package sim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// The world itself fails a read that lacks an acknowledged write, and a node that never catches up.

// goesOn has writes acknowledged and the ledger grow, and then nothing written.
func (s stage) goesOn() {
	s.command("a", ledger.Barrier{})
	s.keepsWriting(soon)
	s.d.idle = true
	s.run(time.Second)
}

func TestFilesThatArePutBackWithoutARebootCatchUp(t *testing.T) {
	for _, part := range []string{dataDir, desktopsDir, ledgerFile} {
		for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
			t.Run(part+" "+string(name), func(t *testing.T) {
				playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, 2, func(s stage) {
					n := s.node(name)
					old := n.backup()
					s.goesOn()
					n.putBack(old, part).heal()
					s.d.idle = false
					if s.rest(); part == ledgerFile || name != "a/1" {
						s.neverRebooted()
					}
				})
			})
		}
	}
}

func TestALedgerThatIsPutBackDoesNotVoteBeforeItHasCaughtUp(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		n := s.node("a/2")
		old := n.backup()
		s.node("a/3").crashDaemon()
		s.run(soon)
		s.command("a", ledger.Barrier{}) // which a/3 lacks
		away := s.node("a/1").crashDaemon()
		n.putBack(old, ledgerFile).heal()
		s.node("a/3").startDaemon()
		s.run(soon)
		require.False(s, n.serving())
		away.heal()
	})
}

func TestFilesThatArePutBackWithTheirMarksCatchUp(t *testing.T) {
	for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
		t.Run(string(name), func(t *testing.T) {
			play(t, func(s stage) {
				n := s.node(name)
				old, ram := n.backup(), n.ram.Clone()
				if name == "a/1" { // so that the first peer to answer may have nothing to tell
					defer lose[replica.Append](s, to("a/2")).stop()
				}
				s.goesOn()
				f := n.putBack(old, dataDir)
				n.ram, s.net.taps = ram, nil
				f.heal()
				s.d.idle = false
			})
		})
	}
}

func TestAHostWhoseSpillsAreRemovedLosesNoWrite(t *testing.T) {
	play(t, func(s stage) {
		host, slow := s.aheadOfItsDisk()
		slow.heal()
		host.loseSpills().heal()
		s.d.idle = false
		s.failsOver("a")
	})
}

func TestACopyThatGoesUnderARunningDaemonIsNoticed(t *testing.T) {
	for how, empty := range map[string]bool{"removed": true, "put back": false} {
		for _, name := range []cluster.Node{"a/1", "a/2"} {
			t.Run(how+" "+string(name), func(t *testing.T) {
				play(t, func(s stage) {
					s.stormy = true
					n := s.node(name)
					old := n.backup()
					if s.goesOn(); empty {
						old = memfs.New()
					}
					n.spoilCopies()
					s.copyBack(n.fs, old, desktopsDir)
					s.until("the copy is unlisted", soon, func() bool { return s.d.record.Unlistings > 0 })
					s.d.idle = false
				})
			})
		}
	}
}

func TestStoppingAndStartingOnASlowDiskCallsNothingDamaged(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/1").slowDisk(dying)
		for _, on := range []bool{false, true, false, true} {
			s.d.power(on)
			s.run(time.Second)
		}
		require.Zero(s, s.d.record.Unlistings)
		s.runsOn("a/1", soon)
	})
}

func TestUnreadableSectors(t *testing.T) {
	t.Run("are fetched from a peer", func(t *testing.T) {
		play(t, func(s stage) {
			s.keepsWriting(soon)
			host := s.node("a/1")
			host.badSectors(s.d)
			s.until("every block can be read", 2*soon, func() bool {
				_, err := read(host.daemon.agent.Replica(s.d.name))
				return err == nil
			})
			s.neverRebooted()
		})
	})
	t.Run("that keep a copy from opening have it rebuilt", func(t *testing.T) {
		play(t, func(s stage) {
			peer := s.node("a/2")
			peer.badSectors(s.d)
			peer.crashDaemon().heal()
			s.until("the copy is unlisted", s.failoverAfter+2*soon, func() bool { return s.d.record.Unlistings > 0 })
		})
	})
	t.Run("on every node for a while cost no copy", func(t *testing.T) {
		play(t, func(s stage) {
			s.stormy = true
			for _, n := range s.site("a") {
				n.badSectors(s.d)
				n.crashDaemon().heal()
			}
			s.run(4 * soon)
			require.Zero(s, s.d.record.Unlistings)
		})
	})
	for name, c := range map[string]struct {
		nodes  []cluster.Node
		length time.Duration
	}{"at the host": {[]cluster.Node{"a/1"}, 10 * time.Second}, "everywhere": {[]cluster.Node{"a/1", "a/2", "a/3"}, 20 * time.Second}} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint("with failed syncs that pass ", name, " cost nothing, restart ", restart), func(t *testing.T) {
				playOn(t, config{sites: []int{3, 3}, failoverAfter: 30 * time.Second}, *plays, func(s stage) {
					s.stormy = true
					for _, name := range c.nodes {
						n := s.node(name)
						n.failDisk("reads and syncs fail", func(op memfs.Op, _ string) error {
							if op == memfs.OpRead || op == memfs.OpSync {
								return syscall.EIO
							}
							return nil
						})
						if restart {
							n.crashDaemon().heal()
						}
					}
					s.run(c.length)
					s.rest()
					require.Zero(s, s.d.record.Unlistings)
					s.neverRebooted()
				})
			})
		}
	}
	t.Run("in the ledger have it copied from the others", func(t *testing.T) {
		play(t, func(s stage) {
			n := s.node("a/2")
			n.failDisk("the ledger cannot be read", func(op memfs.Op, name string) error {
				if op == memfs.OpRead && name == ledgerFile {
					return syscall.EIO
				}
				return nil
			})
			n.crashDaemon().heal()
			s.until("the node is back", soon, n.serving)
		})
	})
	t.Run("all over the host's disk end in a failover", func(t *testing.T) {
		play(t, func(s stage) {
			s.keepsWriting(soon)
			host := s.node("a/1")
			host.failDisk("no read works", func(op memfs.Op, _ string) error {
				if op == memfs.OpRead {
					return syscall.EIO
				}
				return nil
			})
			s.until("the host gives the desktop up", s.failoverAfter+soon, func() bool {
				if r := host.daemon.agent.Replica(s.d.name); r != nil {
					_, _ = read(r)
				}
				return s.d.record.Epoch > 1
			})
		})
	})
}

func TestAHostWhoseDesktopsArePutBackAsItRunsSoonFailsOver(t *testing.T) {
	play(t, func(s stage) {
		const noticedAndUnlisted = 1600 * time.Millisecond
		s.node("a/1").putBackLive(memfs.New())
		s.until("its process ends", noticedAndUnlisted, s.d.last.Exited)
		s.until("it boots", soon, func() bool { return s.d.boots == 2 })
	})
}

func TestNoDesktopArrivesOnFilesThatWerePutBackBeforeItsAttempt(t *testing.T) {
	play(t, func(s stage) {
		s.d.move("b/1")
		next[handoff.Prepare](s)
		s.node("b/1").putBackLive(memfs.New())
		s.run(soon)
		s.runsOn("b/1", 2*soon)
		s.neverRebooted()
	})
}

func TestTheWorldIsNotAtRestWhileAHostUsesFilesThatWerePutBack(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/1").putBackLive(memfs.New())
		s.rest()
		require.Equal(s, 2, s.d.boots)
	})
}

// A desktop writes before its ledger has recorded that it started, and so before it has a floor.
func TestAHostThatIsPutBackToBeforeADesktopsFirstBootLosesNoWrite(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		backups := s.backups()
		d := s.create("bob", "b")
		s.until("it boots", soon, func() bool { return d.running() != nil })
		host := d.last.node
		unheard := lose[consensus.Raft](s, from(host.name))
		s.until("it writes", time.Second, func() bool { return d.writes > 0 })
		require.False(s, d.record.Started)
		host.putBackWithMarks(backups[host], host.oldRAM).heal()
		unheard.stop()
	})
}
