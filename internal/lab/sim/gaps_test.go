package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A fleetBackup is of every site, while the desktop is at a.
type fleetBackup struct {
	stage
	disks   map[*node]*memfs.FS
	putBack func(*node, *memfs.FS)
	undo    func()
}

func (s stage) backsUpAll(putBack func(*node, *memfs.FS)) fleetBackup {
	s.run(time.Second)
	disk, record := s.d.disk.clone(), s.d.record
	b := fleetBackup{s, map[*node]*memfs.FS{}, putBack, func() { s.d.disk, s.d.record, s.d.epoch, s.d.index = disk.clone(), record, 0, 0 }}
	for _, n := range s.present() {
		b.disks[n] = n.fs.Snapshot()
		b.disks[n].Crash(s.rand)
	}
	return b
}

// restores puts back site a and some others, which hear nothing from a until it has gone back too.
func (b fleetBackup) restores(others ...cluster.Site) {
	heal := b.silence(others...)
	apart := b.net.sever(func(from, to *node) bool { return from.site != to.site })
	for _, site := range others {
		b.powerCut(site, func(n *node) { b.putBack(n, b.disks[n].Snapshot()) })
	}
	b.goesBack(func(n *node) {
		b.putBack(n, b.disks[n].Snapshot())
		b.undo()
		heal()
		apart()
	})
	b.until("every review has ended", restWithin, func() bool {
		return !slices.ContainsFunc(b.present(), func(n *node) bool { return !n.serving() || n.daemon.agent.State().Directory.Review.Round != 0 })
	})
}

func (s stage) revokesEverywhere(token pki.TokenID) {
	s.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}, Tell: ledger.Except(s.state("a").Directory.Sites, "a")})
	s.run(time.Second)
	require.False(s, s.opens(token))
}

func sitesOf(count int) (config, []cluster.Site) {
	return config{sites: slices.Repeat([]int{3}, count), failoverAfter: shortFailover}, []cluster.Site{"b", "c"}[:count-1]
}

func TestAnAnnouncedRestoreOfEverySiteRevivesNoToken(t *testing.T) {
	for name, putBack := range map[string]func(*node, *memfs.FS){"announced": fromAnnounced, "by files": fromCopy} {
		for count := 2; count <= 3; count++ {
			t.Run(fmt.Sprint(name, " of ", count), func(t *testing.T) {
				cfg, others := sitesOf(count)
				playOn(t, cfg, *plays, func(s stage) {
					token := s.issueAtA()
					backup := s.backsUpAll(putBack)
					s.revokesEverywhere(token)
					backup.restores(others...)
					require.False(s, s.opens(token))
					for _, site := range append(others, "a") {
						require.True(s, s.state(site).MayHaveForgotten(), site)
						s.command(site, ledger.Confirm{Restored: true})
					}
					s.run(time.Second)
					require.False(s, s.opens(token))
					require.True(s, s.state("a").Revoked.Tokens[token], "the user's next desktop would take it")
				})
			})
		}
	}
}

func TestASiteThatHasForgottenARevocationNeverAnswersForIt(t *testing.T) {
	cfg, others := sitesOf(2)
	playOn(t, cfg, *plays, func(s stage) {
		token := s.issueAtA()
		backup := s.backsUpAll(fromCopy)
		s.revokesEverywhere(token)
		backup.restores(others...)
		s.command("b", ledger.Confirm{})
		backup.restores()
		require.False(s, s.opens(token))
	})
}

func TestAFalseWordOnARestoreIsRefusedOrCanBeTakenBack(t *testing.T) {
	for name, sites := range map[string]int{"the only site": 1, "every site": 2} {
		for how, putBack := range map[string]func(*node, *memfs.FS){"announced": fromAnnounced, "copied": fromCopy} {
			t.Run(name+", "+how, func(t *testing.T) {
				cfg, others := sitesOf(sites)
				playOn(t, cfg, *plays, func(s stage) {
					token := s.issueAtA()
					backup, announced := s.backsUpAll(putBack), how == "announced"
					s.revokesEverywhere(token)
					backup.restores(others...)
					if err := s.wait(s.order(&order{site: "a", command: ledger.Confirm{}})); announced {
						require.ErrorIs(s, err, ledger.ErrAnnounced)
					}
					s.run(time.Second)
					require.Equal(s, !announced, s.opens(token))
					s.command("a", ledger.Confirm{Restored: true})
					s.run(time.Second)
					require.False(s, s.opens(token))
				})
			})
		}
	}
}

func TestASiteThatMayHaveForgottenPassesNoTokenOn(t *testing.T) {
	cfg, others := sitesOf(2)
	playOn(t, cfg, *plays, func(s stage) {
		unheard := lose[access.UserNews](s)
		token := s.issueAtA()
		backup := s.backsUpAll(fromAnnounced)
		s.revokesEverywhere(token)
		unheard.stop()
		backup.restores(others...)
		for _, site := range []cluster.Site{"b", "a"} {
			s.command(site, ledger.Confirm{Restored: true})
			s.run(soon)
			require.NotEqual(s, ledger.Welcome, (&ledger.Access{Tokens: s.state("b").Users["ann"]}).Standing(token))
		}
		require.Empty(s, s.state("a").OwedUsers)
	})
}

func TestOneSiteThatWasNotRestoredSparesTheOthersTokens(t *testing.T) {
	cfg, _ := sitesOf(3)
	playOn(t, cfg, *plays, func(s stage) {
		ended, live := s.issueAtA(), s.issueAtA()
		backup := s.backsUpAll(fromAnnounced)
		s.revokesEverywhere(ended)
		backup.restores("b")
		require.False(s, s.opens(ended))
		require.True(s, s.opens(live))
		require.False(s, s.state("b").MayHaveForgotten())
	})
}

func TestALaterBackupKnowsWhatTheOthersHaveForgotten(t *testing.T) {
	cfg, others := sitesOf(2)
	playOn(t, cfg, *plays, func(s stage) {
		token := s.issueAtA()
		s.backsUpAll(fromCopy).restores(others...)
		s.command("a", ledger.Confirm{})
		s.command("b", ledger.Confirm{})
		s.run(time.Second)
		require.True(s, s.opens(token))
		s.backsUpAll(fromAnnounced).restores()
		require.True(s, s.opens(token))
	})
}

func TestAPowerCutOfEverySiteSuspendsNoTokenThoughEachHasOneRestoredNode(t *testing.T) {
	cfg, others := sitesOf(2)
	playOn(t, cfg, *plays, func(s stage) {
		token := s.issueAtA()
		backup := s.backsUpAll(func(n *node, old *memfs.FS) {
			if n == s.site(n.site)[0] {
				fromAnnounced(n, old)
			}
		})
		backup.undo = func() {}
		backup.restores(others...)
		require.True(s, s.opens(token))
	})
}

func TestBackupsFromBeforeTheUpgradeReviveNoToken(t *testing.T) {
	cfg, others := sitesOf(2)
	cfg.version = ledger.Version5
	playOn(t, cfg, *plays, func(s stage) {
		token := s.issueAtA()
		backup := s.backsUpAll(func(n *node, old *memfs.FS) {
			fromAnnounced(n, old)
			n.speaks = 0
		})
		s.revokesEverywhere(token)
		backup.restores(others...)
		require.False(s, s.opens(token))
	})
}
