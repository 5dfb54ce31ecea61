package network

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Roamer is a user's machine, whose distance from each site can change. Its packets cross its own link and
// that distance, and no site's uplink. Otherwise it is a site of one node, so Cut and SlowLink take its name.
type Roamer struct {
	Name cluster.Site // no site's
	Link Conditions
}

// Node returns the name by which Do and Dial know the machine.
func (r Roamer) Node() cluster.Node { return cluster.Node(r.Name + "/device") }

// Place sets a roamer's round trip to each of the given sites, on top of twice its link's delay.
// Those to other sites stay as they were, which at first is zero. It has no effect while shaping is lifted.
func (n *Network) Place(r Roamer, roundTrips map[cluster.Site]time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	roamer, err := n.site(r.Name)
	if err != nil || roamer.distances == nil {
		return fmt.Errorf("the network has no roamer %q", r.Name)
	}
	distances := slices.Clone(roamer.distances)
	for name, roundTrip := range roundTrips {
		s, err := n.site(name)
		if err != nil {
			return err
		}
		if roundTrip < 0 {
			return fmt.Errorf("a round trip of %v to site %s is negative", roundTrip, name)
		}
		distances[s.index] = roundTrip / 2
	}
	roamer.distances = distances
	return n.shaping.(*tun).shaper.Place(roamer.index, distances)
}

// addRoamers comes after the sites have been added. Netem cannot serve a network that has any.
func (n *Network) addRoamers(roamers []Roamer) error {
	count := len(n.sites) + len(roamers)
	for _, r := range roamers {
		if _, err := n.site(r.Name); err == nil {
			return fmt.Errorf("the name of roamer %s is taken", r.Name)
		}
		if err := r.Link.Check(); err != nil {
			return fmt.Errorf("link of roamer %s: %w", r.Name, err)
		}
		if err := n.addSite(Site{Name: r.Name, Nodes: []cluster.Node{r.Node()}, Link: r.Link}); err != nil {
			return fmt.Errorf("build roamer %s: %w", r.Name, err)
		}
		n.sites[len(n.sites)-1].distances = make([]time.Duration, count)
	}
	return nil
}
