package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// sets gives an order at a site, for a site or with none for the cluster. An empty value withdraws the last.
func (s stage) sets(at, site cluster.Site, key, value string) ledger.SettingOrder {
	o := ledger.SettingOrder{Key: key, Site: site, Value: value, By: "olga", Issued: wall(s.now)}
	s.command(at, ledger.Order{Command: ledger.SetSetting{Order: o}, Event: o.Event()})
	return o
}

// goBy waits until every node of some sites has the value in force.
func (s stage) goBy(key, value string, sites ...cluster.Site) {
	setting, err := settings.Find(key)
	require.NoError(s, err)
	s.until(key+" is "+value, 3*soon, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool {
			return slices.Contains(sites, n.site) && (!n.serving() || setting.Text(n.daemon.agent.Settings().Agreed) != value)
		})
	})
}

// edits restarts a node with another file.
func (s stage) edits(name cluster.Node, file map[string]string) {
	s.stormy, s.node(name).file = true, file
	s.restartDaemons(s.node(name))
}

func (s stage) dissents(at cluster.Site, key string) []settings.Dissent {
	setting, err := settings.Find(key)
	require.NoError(s, err)
	return setting.Dissents(s.state(at))
}

var forSettings = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, encode: true}

func TestASitesOwnValueComesBeforeTheClustersAndThatBeforeTheFiles(t *testing.T) {
	playOn(t, forSettings, *plays, func(s stage) {
		s.edits("b/2", map[string]string{"keep_deleted": "2d"})
		s.goBy("keep_deleted", "2d", "b")
		s.sets("c", "a", "keep_deleted", "72h")
		s.sets("c", "", "keep_deleted", "4d")
		s.goBy("keep_deleted", "3d", "a")
		s.goBy("keep_deleted", "4d", "b", "c")
		require.Equal(s, []settings.Dissent{{Node: "b/2", Text: "2d", Overruled: true}}, s.dissents("b", "keep_deleted"))
		s.edits("b/2", map[string]string{"keep_deleted": "5d"})
		require.Equal(s, []settings.Dissent{{Node: "b/2", Text: "5d"}}, s.dissents("b", "keep_deleted"))

		s.sets("b", "a", "keep_deleted", "")
		s.goBy("keep_deleted", "4d", "a", "b", "c")
		s.sets("a", "", "keep_deleted", "")
		s.goBy("keep_deleted", "5d", "b")
		s.edits("b/2", nil)
		s.goBy("keep_deleted", "5d", "b")
		s.sets("a", "", "keep_deleted", "")
		s.goBy("keep_deleted", "0s", "a", "b", "c")
	})
}

func TestASiteLearnsTheSettingsThatItMissed(t *testing.T) {
	t.Run("in a cut, from any other", func(t *testing.T) {
		playOn(t, forSettings, *plays, func(s stage) {
			s.stormy = true
			heal := s.silence("b", "c")
			late := s.sets("a", "", "on_time", "1h")
			s.sets("a", "", "guest_allow", "none")
			s.run(time.Minute)
			s.sets("b", "", "on_time", "2h")
			s.sets("b", "a", "guest_dns", "10.0.0.1")
			s.goBy("on_time", "2h", "b", "c")
			stillCut := s.silence("b")
			heal()
			s.goBy("on_time", "2h", "a", "b", "c")
			s.goBy("guest_allow", "none", "a", "b", "c")
			s.goBy("guest_dns", "10.0.0.1:53", "a")
			require.ErrorIs(s, s.wait(s.order(&order{site: "a", command: ledger.SetSetting{Order: late}})), ledger.ErrOvertaken)
			stillCut()

			s.run(soon)
			asked := see[settings.Compare](s)
			s.run(30 * time.Second)
			require.Empty(s, asked.packets, "sites that agree are quiet")
		})
	})
	t.Run("by a restore", func(t *testing.T) {
		playOn(t, forSettings, *plays, func(s stage) {
			s.rest()
			backups := s.backups()
			s.sets("b", "b", "guest_allow", "none")
			s.run(soon)
			s.powerCut("b", func(n *node) { n.fs = backups[n] })
			s.goBy("guest_allow", "none", "b")
		})
	})
	t.Run("before its upgrade", func(t *testing.T) {
		playOn(t, inVersion5, *plays, func(s stage) {
			s.upgradesTo(ledger.Version6, s.site("a")...)
			s.sets("a", "", "on_time", "1h")
			s.run(soon)
			s.upgradesTo(ledger.Version6, slices.Concat(s.site("b"), s.site("c"))...)
			s.run(15 * time.Second)
			s.goBy("on_time", "1h", "a", "b", "c")
		})
	})
}

func TestAnUpgradeCarriesOverWhatTheFilesSetAndNamesThoseThatDiffer(t *testing.T) {
	playOn(t, inVersion5, *plays, func(s stage) {
		s.node("a/1").file = map[string]string{"on_time": "1h"}
		s.node("a/2").file = map[string]string{"on_time": "2h", "guest_allow": "none"}
		s.node("a/3").file = map[string]string{"on_time": "2h"}
		s.upgradesTo(ledger.Version6, s.nodes...)
		s.goBy("on_time", "2h", "a")
		s.goBy("guest_allow", "none", "a")
		require.Equal(s, []settings.Dissent{{Node: "a/1", Text: "1h"}}, s.dissents("a", "on_time"))
		var carried []string
		for e := range s.state("a").Events.Backward {
			if e.Action == "settings.carried" {
				carried = append(carried, e.Detail)
			}
		}
		require.ElementsMatch(s, []string{"on_time = 2h; it is 1h on a/1", "guest_allow = none; it is not set on a/1 and a/3"}, carried)
		s.neverRebooted()
	})
}

func TestOneNodesWordChangesNoSettingAtAnotherSite(t *testing.T) {
	playOnce(t, func(plain stage) {
		s := plain.withWarrants()
		terms := func(site cluster.Site, value string) cluster.Terms {
			return cluster.SettingTerms("guest_allow", site, value, wall(s.now).UnixMicro())
		}
		give := func(g *ledger.SignedOrder) {
			s.command("c", ledger.SetSetting{Order: ledger.SettingOrder{Key: "guest_allow", Value: "none", Issued: wall(s.now), Warrant: g.Warrant}})
			s.run(soon)
		}
		old := s.sign(pki.Admin, terms("", "none"))
		s.run(time.Second)
		for _, grounds := range []func() *ledger.SignedOrder{
			func() *ledger.SignedOrder { return new(ledger.SignedOrder) },
			func() *ledger.SignedOrder { return old },
			func() *ledger.SignedOrder { return s.sign(pki.Helpdesk, terms("", "none")) },
			func() *ledger.SignedOrder { return s.sign(pki.Admin, terms("c", "none")) },
			func() *ledger.SignedOrder { return s.sign(pki.Admin, terms("", "public")) },
			func() *ledger.SignedOrder { return s.sign(pki.Admin, cluster.Terms{Until: wall(s.now).UnixMicro()}) },
		} {
			give(grounds())
			require.Empty(s, s.state("a").Settings.Orders)
		}
		signed := s.sign(pki.Admin, terms("", "none"))
		require.False(s, ledger.Pause{Warrant: signed.Warrant}.Warranted("a", s.roster, wall(s.now)), "it resumes no moves")
		give(signed)
		s.goBy("guest_allow", "none", "a", "b")
	})
}

func TestAFailoverWaitsForAsLongAsTheSiteWasLastTold(t *testing.T) {
	playOn(t, forSettings, *plays, func(s stage) {
		s.sets("b", "", "failover_after", "40s")
		s.goBy("failover_after", "40s", "a")
		s.stormy = true
		s.d.last.node.crash()
		s.staysStopped(30 * time.Second)
		s.sets("b", "a", "failover_after", "2s")
		s.failsOver("a")
	})
}

func TestScheduledSnapshotsBeginOnceTheyAreSet(t *testing.T) {
	off := quickDays
	off.Every = 0
	playPast(t, off, []int{3, 3}, func(s stage) {
		s.run(soon)
		require.Empty(s, s.node("a/1").snapshots(s.d))
		s.sets("b", "", "snapshots.every", "2s")
		s.until("there is a snapshot", 3*soon, func() bool { return len(s.node("a/1").snapshots(s.d)) > 0 })
	})
}

// In each of these the world fails if the desktop runs twice.
func TestNoChangeOfTheLeaseLetsADesktopRunTwice(t *testing.T) {
	const long, short = "1min", "5s"
	all := []cluster.Site{"a", "b", "c", "d"}
	lengthened := func(s stage) {
		s.sets("a", "", "site_lease", long)
		s.goBy("site_lease", long, all...)
		s.run(10 * time.Second)
	}
	for name, loseB := range map[string]func(stage){
		"shortened behind the lost site's back": func(s stage) {
			s.run(time.Minute) // so that the leaders have led for longer than any lease
			s.maroon("b")
			s.sets("a", "", "site_lease", short)
			s.run(time.Second)
		},
		"lengthened at the lost site alone": func(s stage) {
			s.splits("b")
			s.sets("b", "", "site_lease", long)
			s.maroon("b")
		},
		"lengthened, and shortened again": func(s stage) {
			lengthened(s)
			s.maroon("b")
			s.sets("c", "", "site_lease", short)
		},
		"changed at random while leaders come and go": func(s stage) {
			for range 6 {
				s.sets(pick(s.world, all...), "", "site_lease", pick(s.world, long, short, "20s", ""))
				s.leader(pick[cluster.Site](s.world, "a", "c", "d")).crashDaemon().heal()
				s.run(s.between(soon, 25*time.Second))
			}
			s.maroon("b")
			s.sets("d", "", "site_lease", pick(s.world, long, short))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(4), *plays, func(s stage) {
				d := newDisaster(s)
				loseB(s)
				d.tell()
				d.recoverAt("c")
				s.until("a site has the desktop", 80*time.Second, func() bool { return s.d.record.Site != "b" })
				d.recovered()
				s.keepsWriting(2 * soon)
				d.end()
			})
		})
	}
}

func TestASiteThatIsRestoredFromBeforeTheLeaseWasLengthenedOutwaitsTheLongerOne(t *testing.T) {
	for name, meanwhile := range map[string]func(stage){
		"that it has granted": func(stage) {},
		"that an operator waives later": func(s stage) {
			s.run(150 * time.Second)
			s.saysNotLost("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			playGrowing(t, 2, []cluster.Site{"a", "b"}, func(s stage) {
				backups := s.backups()
				s.sets("a", "", "site_lease", "2min")
				s.run(10 * time.Second)
				s.splits("a")
				s.powerCut("b", func(n *node) { n.fs = backups[n] })
				s.goBy("site_lease", "20s", "b")
				meanwhile(s)
				s.command("b", ledger.LoseSite{Site: "a"})
				s.runsOn("a", soon)
				s.until("the wait is over", 3*time.Minute, func() bool { return s.leader("b").daemon.agent.LeaseLeft() == 0 })
				require.Nil(s, s.d.running(), "the desktop runs at a site that has been waited out")
			})
		})
	}
}

func TestTheWaitStaysLongWhileASiteHasNotHeardOfAShorterLease(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		s.stormy = true
		heal := s.silence("b", "c")
		s.sets("b", "", "site_lease", "5s")
		s.run(3 * shortSiteLease)
		require.Equal(s, shortSiteLease, s.state("b").SiteLeases.Longest)
		heal()
		s.until("it falls", 3*soon, func() bool { return s.state("b").SiteLeases.Longest == 5*time.Second })
	})
}

func TestAShorterLeaseStopsNobodyInTouchAndThenCounts(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		s.tour("b", "a")
		s.sets("c", "", "site_lease", "5s")
		s.neverPauses(shortSiteLease + 2*soon)
		require.Equal(s, 5*time.Second, s.state("b").SiteLeases.Longest)

		s.sets("c", "", "site_lease", "1min")
		s.run(10 * time.Second)
		s.sets("c", "", "site_lease", "5s")
		s.goBy("site_lease", "5s", "a")
		s.stormy = true
		heal := s.silence("b", "c")
		s.run(6 * time.Second)
		s.staysStopped(soon)
		heal()
		s.runsOn("a", 2*soon)
		s.dropsStandbys()
	})
}
