//go:build external

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestADesktopFollowsAUserWhoHasLeftAndWaitsForOneAtLunch(t *testing.T) {
	const scale, day = 30, 24 * time.Hour
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, TimeScale: scale})
	desktops := map[string]*desktop{"luncher": w.give("luncher", "luncher", south), "leaver": w.give("leaver", "leaver", south)}
	for _, name := range []string{"luncher", "leaver"} {
		leave, in := w.sit(name, south), map[string]time.Duration{"luncher": 5 * time.Hour}[name]
		leaves := (time.Duration(time.Now().UnixNano())%(day/scale)*scale+in)%day + 1
		_, err := w.api.SetCommute(w.soon(), &apiv1.SetCommuteRequest{Name: name, HomeSite: string(north), WorkSite: string(south), LeavesWork: durationpb.New(leaves)})
		require.NoError(t, err)
		leave()
	}
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `(?s)site +north.*\(ahead\) +south +north +arrived`, w.must("desktop", "show", "leaver"))
	})
	require.Empty(t, desktops["luncher"].show().GetMoves())

	t.Log("The guess was wrong: the leaver had only gone for coffee.")
	require.Less(t, move(desktops["leaver"], south).GetBytesSent(), uint64(1<<20), "it goes back to the standby that it left")
}

func TestANewDesktopGetsAStandbyWhereItsNeighboursWork(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, TimeScale: 300})
	sheet := "name,user,home,work\n"
	for i := range 8 {
		sheet += fmt.Sprintf("staff-%d,staff-%d,north,south\n", i, i)
	}
	w.must("desktop", "bulk-create", w.write("staff.csv", []byte(sheet)), "--image", "base", "--memory", "16MiB", "--workload", "off")
	newcomer := w.give("new", "new", north)
	w.eventually(func(c *assert.CollectT) {
		listed, err := w.api.ListStandbys(w.soon(), &apiv1.ListStandbysRequest{Name: "new"})
		require.NoError(c, err)
		require.True(c, slices.ContainsFunc(listed.GetStandbys(), func(s *apiv1.Standby) bool { // an off-site copy is never compared
			return s.GetSite() == string(south) && s.GetCompared() != nil
		}))
	})
	require.Empty(t, newcomer.show().GetMoves())
}

func TestNoDesktopGoesAheadToASiteWithANarrowWayOut(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "south", "--mbit", "10", "--downlink-mbit", "100")
	w.must("site", "uplink", "north", "--move-ahead=false") // until its host has heard from both schedulers
	d := w.give("ann", "ann", north)
	w.expectAtSouth("ann")
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `ann +north +south +yes`, w.on(desk).run("desktop", "ready").stdout)
	})
	w.must("site", "uplink", "north", "--move-ahead")
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `ahead +not now: the way back has less room`, w.must("desktop", "show", "ann"))
	})
	require.Empty(t, d.show().GetMoves())
}
