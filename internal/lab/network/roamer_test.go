//go:build external

package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestARoamerIsAsFarFromEachSiteAsItIsPlaced(t *testing.T) {
	const ms = time.Millisecond
	remote := Conditions{Mbit: 100, Queue: 50 * ms, Delay: time.Minute}
	sites := []Site{{Name: "s0", Nodes: []cluster.Node{nodeOf(0, 0)}, Link: remote}, {Name: "s1", Nodes: []cluster.Node{nodeOf(1, 0)}, Link: remote}}
	ann := Roamer{Name: "ann", Link: plain}
	n, err := New(sites, 1, ann)
	require.NoError(t, err)
	defer func() { require.NoError(t, n.Close()) }()

	for _, place := range []map[cluster.Site]time.Duration{{"s0": 4 * ms, "s1": 60 * ms}, {"s0": 80 * ms, "s1": 0}} {
		require.NoError(t, n.Place(ann, place))
		for site, distance := range place {
			near, far := tcpPair(t, n, ann.Node(), cluster.Node(site+"/0"))
			least := time.Hour
			for range 5 {
				least = min(least, roundTrip(t, near, far))
			}
			require.GreaterOrEqual(t, least, distance+2*plain.Delay)
			require.Less(t, least, distance+30*ms)
		}
	}
	require.Zero(t, traffic(t, n)["s0"], "a roamer's packets crossed an uplink")
	require.Positive(t, traffic(t, n)["ann"].Up)

	require.ErrorContains(t, n.Place(Roamer{Name: "s0"}, nil), "no roamer")
	require.ErrorContains(t, n.Place(ann, map[cluster.Site]time.Duration{"s2": 0}), "no site")
	require.ErrorContains(t, n.Place(ann, map[cluster.Site]time.Duration{"s0": -ms}), "negative")
	_, err = New(sites, 1, Roamer{Name: "s0", Link: plain})
	require.ErrorContains(t, err, "is taken")
}
