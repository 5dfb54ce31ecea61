package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// restartTogether has all of a site's daemons down at once, and makes a change at each node meanwhile.
func (s stage) restartTogether(at cluster.Site, change func(*node)) {
	var crashes []*fault
	for _, n := range s.site(at) {
		crashes = append(crashes, n.crashDaemon())
		change(n)
	}
	for _, crash := range crashes {
		crash.heal()
	}
}

// runDirs returns snapshots of those of a site.
func (s stage) runDirs(at cluster.Site) map[*node]*memfs.FS {
	dirs := map[*node]*memfs.FS{}
	for _, n := range s.site(at) {
		dirs[n] = n.ram.Clone()
	}
	return dirs
}

// holdsLease reports whether any node of site b would let the desktop run there.
func (s stage) holdsLease() bool {
	return slices.ContainsFunc(s.site("b"), func(n *node) bool { return !n.daemon.agent.CutOff(s.record(n.name)) })
}

func TestACutOffSiteKeepsItsLeaseWhenAllItsDaemonsRestart(t *testing.T) {
	for name, before := range map[string]func(stage){
		"once": func(stage) {},
		"over and over": func(s stage) {
			for _, up := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond, time.Second} {
				s.restartTogether("a", func(*node) {})
				s.run(up)
			}
		},
		"after the files were removed": func(s stage) {
			for _, n := range s.site("a") {
				s.must(n.ram.Remove(leaseFile))
			}
			s.run(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, sites := range []int{2, 3} {
				playOn(t, weekly(sites), *plays, func(s stage) {
					token := s.issueAtA()
					s.tour("b", "a")
					s.rest()
					s.stormy = true
					cut := s.cut("a", "", bothWays)
					s.keepsWriting(soon)
					before(s)
					s.restartTogether("a", func(*node) {})
					s.run(soon)
					require.NoError(s, s.checkToken(token))
					s.keepsWriting(time.Minute)
					require.NoError(s, s.checkToken(token))
					s.neverRebooted()
					cut.heal()
					s.runsOn("a", restWithin)
					s.dropsStandbys()
				})
			}
		})
	}
}

func TestAKeptLeaseEndsOnTimeThoughItsFileIsPutBack(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		old := s.runDirs("b")
		putBack := func(n *node) { s.copyBack(n.ram, old[n], leaseFile) }
		s.maroon("b")
		d.tell()
		d.recoverAt("c")
		s.run(shortSiteLease / 2)
		s.restartTogether("b", putBack)
		s.run(time.Second)
		require.True(s, s.holdsLease())
		d.recovered() // the world fails if it runs twice
		s.restartTogether("b", putBack)
		s.keepsWriting(2 * soon)
		require.False(s, s.holdsLease())
		d.end()
	})
}

func TestADamagedFileGivesNoLease(t *testing.T) {
	playOn(t, weekly(2), *plays, func(s stage) {
		s.tour("b")
		s.rest()
		s.stormy = true
		cut := s.cut("b", "", bothWays)
		s.restartTogether("b", func(n *node) { s.must(n.ram.Flip(leaseFile, 0)) })
		s.run(soon)
		require.False(s, s.holdsLease())
		cut.heal()
		s.dropsStandbys()
	})
}

func TestASiteThatWasSwitchedOffHasNoLeaseWhateverIsPutBack(t *testing.T) {
	type snapshots = map[*node]*memfs.FS
	for name, comeBack := range map[string]func(stage, snapshots){
		"nothing": func(s stage, _ snapshots) { s.powerCut("b", func(*node) {}) },
		"run_dir": func(s stage, old snapshots) { s.powerCut("b", func(n *node) { n.ram = old[n] }) },
		"the file, for a later daemon": func(s stage, old snapshots) {
			s.powerCut("b", func(*node) {})
			s.run(soon)
			s.restartTogether("b", func(n *node) {
				require.True(s, n.witness)
				s.copyBack(n.ram, old[n], leaseFile)
			})
		},
		"the memory, as its hypervisor says": func(s stage, _ snapshots) {
			for _, n := range s.site("b") {
				n.loaded = n.incarnation
			}
			s.run(soon)
			s.restartTogether("b", func(n *node) {
				require.False(s, slices.ContainsFunc(n.guests, func(p *process) bool { return p.running }))
				n.witness = false // as a daemon leaves it that gives up for this reason
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, weekly(4), *plays, func(s stage) {
				d := newDisaster(s)
				s.maroon("b")
				comeBack(s, s.runDirs("b"))
				s.run(soon)
				require.False(s, s.holdsLease())
				d.tell()
				s.command("c", ledger.SwitchedOff{Site: "b"})
				d.recoverAt("c")
				d.recovered() // the world fails if it runs twice
				s.keepsWriting(2 * soon)
				require.False(s, s.holdsLease())
				d.end()
			})
		})
	}
}
