package sim

import (
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var adminKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// signed returns the world's membership, with one admin who can sign, and without the nodes of the given sites.
func (w *world) signed(expelled ...cluster.Site) cluster.Membership {
	m := cluster.Membership{Founders: map[cluster.Site][]cluster.Node{}, Admins: cluster.Admins{Keys: []ed25519.PublicKey{adminKey.Public().(ed25519.PublicKey)}}}
	for _, n := range w.nodes {
		if m.Founders[n.site] = append(m.Founders[n.site], n.name); slices.Contains(expelled, n.site) {
			m.Removed = append(m.Removed, cluster.Contact{Node: n.name})
		} else {
			m.Contacts = append(m.Contacts, cluster.Contact{Node: n.name})
		}
	}
	return m
}

func (s stage) hasLost(at cluster.Node, lost cluster.Site) bool {
	return s.node(at).daemon.agent.State().LostSites[lost]
}

// Only b hears the order, and a and c can deny it to each other.
func TestASignedLossReachesEverySiteWhoeverDeniesIt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.roster.Set(s.signed())
		cut := s.cut("b", "", bothWays)
		s.command("b", ledger.LoseSilentSite{Site: "a", Look: s.node("b/1").daemon.agent.Look(), Proof: cluster.ProveLoss(adminKey, "a")})
		for _, n := range s.site("a") {
			n.trouble.declaredLost = true
		}
		s.keepsWriting(soon)
		cut.heal()
		s.until("the sites agree", 2*soon, func() bool { return s.d.running() == nil && s.hasLost("c/1", "a") })
		s.d.deleted = true
	})
}

func TestNoNodesWordLosesASiteWithoutAnAdminsSignature(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.roster.Set(s.signed())
		cut := s.cut("a", "b", bothWays) // so that neither can deny it
		liar := s.node("c/1").daemon
		for _, proof := range []cluster.Proof{{}, {1}, cluster.ProveLoss(adminKey, "d")} {
			liar.post(func() {
				for _, n := range slices.Concat(s.site("a"), s.site("b")) {
					liar.agent.Send(n.name, directory.Lost{Proof: proof})
					liar.agent.Send(n.name, directory.Proven{Site: "a", Proof: proof})
				}
			})
			s.keepsWriting(soon)
		}
		cut.heal()
		s.tour("b")
	})
}

// The ledger of c stays in the first version for as long as c/3 has not joined it.
func TestANewSiteHearsOfALossWhileOneOfItsNodesIsLate(t *testing.T) {
	eachSeed(t, *plays, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s := stage{world: w}
			w.net.nearest = maxRoundTrip
			w.build(config{sites: []int{3, 3, 3}, failoverAfter: shortFailover})
			w.stormy = true
			for _, n := range s.site("c") {
				n.roster = new(cluster.Roster)
				n.roster.Set(w.signed("b"))
			}
			lose[consensus.Raft](s, from("c/3"))
			cut := w.cut("c", "", bothWays)
			w.run(soon)
			s.writeOff("b/1", "b/2", "b/3")
			s.command("a", ledger.LoseSite{Site: "b"})
			cut.heal()
			w.until("its name sync ends", 2*soon, func() bool { return s.node("c/1").daemon.agent.State().Directory.Founded })
			require.True(s, s.hasLost("c/1", "b"))
		})
	})
}

// Site c, which is no registrar of the name, last heard of the desktop at b, and no operator's command tells it more.
func TestAStandbysSiteFindsOutWhatBecameOfALostSitesDesktop(t *testing.T) {
	for name, erased := range map[string]bool{"it had moved on": false, "it was erased": true} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				s.tour("c", "b")
				s.run(soon)
				s.stormy = true
				lose[copies.Purge](s, to("c"))
				if erased {
					s.command("b", ledger.Delete{Name: s.d.name})
				} else {
					s.tour("d")
				}
				s.run(soon)
				require.NotContains(s, s.node("c/1").daemon.agent.State().Registrars(s.d.name), cluster.Site("c"))
				s.writeOff("b/1", "b/2", "b/3")
				s.faults = nil // the site stays off
				for _, at := range []cluster.Site{"a", "c", "d"} {
					s.command(at, ledger.LoseSite{Site: "b"})
				}
				s.until("no standby waits", 2*soon, func() bool { return !s.node("c/1").daemon.agent.State().Orphaned(s.record("c/1")) })
				for _, at := range []cluster.Node{"a/1", "c/1"} {
					if rec := s.record(at); !erased {
						s.command(at.Site(), ledger.Discard{Name: rec.Name, Term: rec.Term})
					}
				}
			})
		})
	}
}

func TestARecoveredSiteIsToldOfRevocationsAgain(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, max(*plays, 32), func(s stage) {
		s.stormy = true
		s.command("c", ledger.Revoke{Revocations: []ledger.Revocation{{User: "lee", Before: wall(s.now)}}}) // as if b had confirmed it, in an entry that is lost
		s.node("b/3").crash()
		s.node("b/1").crash().heal()
		s.node("b/2").crash().heal()
		s.run(soon)
		s.recoverAt("b/1")
		s.until("it knows of it", 2*soon, func() bool { return len(s.node("b/1").daemon.agent.State().Revoked.Users) == 1 })
	})
}

func TestAStandbySetsItsCheckpointAsideWhenItsDesktopHasGoneBack(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.tour("b")
		s.run(soon)
		s.stormy = true
		seen := s.d.record.Sighting()
		seen.Rewound = seen.Epoch
		s.command("a", ledger.Learn{Sighting: seen})
		s.run(time.Second)
		s.tour("a") // which ends the checkpoint
		for _, n := range s.site("a") {
			require.Equal(s, []ledger.Aside{{Name: s.d.name, ID: s.d.id, Doubt: ledger.Later}}, n.daemon.agent.Copies().Aside())
			folders, err := n.fs.List(dataDir + "/aside")
			require.NoError(s, err)
			require.Len(s, folders, 1)
			kept, err := copies.OpenCopy(n.fs, dataDir+"/aside/"+folders[0], s.d.spec().DiskBytes)
			require.NoError(s, err)
			require.True(s, kept.Whole)
			require.NotZero(s, kept.Checkpoint.At, "it says which moment it is of")
			require.NoError(s, kept.Close())
		}
		s.command("a", ledger.Delete{Name: s.d.name})
	})
}

// A node of the last release drops the mark from a desktop that passes through its site.
func TestAStandbySetsOneCheckpointAsideThoughItsDesktopHasLostItsMark(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.tour("b")
		s.run(soon)
		s.stormy = true
		seen := s.d.record.Sighting()
		seen.Rewound = seen.Epoch
		s.command("a", ledger.Learn{Sighting: seen})
		s.run(time.Second)
		rec := s.record("a/1")
		keeper := s.node(rec.Host.Node)
		agent := keeper.daemon.agent
		for range 3 {
			keeper.daemon.post(func() {
				c := s.d.record.Checkpoint(agent.Replica(rec.Name).Tree().Root(), wall(s.now))
				c.Epoch, c.Rewound = seen.Rewound+1, 0
				agent.KeepCheckpoint(rec.Name, rec.Term, c)
			})
			s.run(time.Second)
		}
		folders, err := keeper.fs.List(dataDir + "/aside")
		require.NoError(s, err)
		require.Len(s, folders, 1)
		s.d.remove()
	})
}

func TestARecoveryKeepsAChangeOfUserThatOnlyAnotherSiteHeardOf(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		lose[access.Revoked](s, to("c"), func(p packet) bool { return p.from.Node.Site() == "b" })
		s.command("b", ledger.SetUser{Name: s.d.name, User: "max"})
		s.run(soon)
		d.strike()
		d.recoverAt("c")
		d.recovered()
		require.Equal(s, "max", s.d.record.User)
		d.end()
	})
}
