package images

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The ledger says which layers a site needs, and only the nodes know who has them.

// holdings asks nodes for their layers. One that does not answer in time has no entry.
func (s *Library) holdings(ctx context.Context, nodes []cluster.Node) map[cluster.Node][]string {
	held := map[cluster.Node][]string{}
	for i, r := range fleet.Gather(ctx, nodes, layersWithin, s.layersOf) {
		if r.Err != nil {
			continue
		}
		for _, h := range r.Value.GetHoldings() {
			held[nodes[i]] = h.GetLayers()
		}
	}
	return held
}

// neededLayersOf is layersOf for a caller who has no token to pass on. It leaves out the layers that the site does not need.
func (s *Library) neededLayersOf(ctx context.Context, node cluster.Node) (*apiv1.ListLayersResponse, error) {
	if node == s.Self {
		return s.ListLayers(ctx, &apiv1.ListLayersRequest{ThisNode: true})
	}
	var needed []page.Hash
	s.Site.Read(func(state *ledger.State) { needed = slices.Collect(maps.Keys(state.Needed())) })
	lacked, err := s.Depot.LackedBy(ctx, node)
	if err != nil {
		return nil, err
	}
	held := slices.DeleteFunc(needed, func(layer page.Hash) bool { return slices.Contains(lacked, layer) })
	return &apiv1.ListLayersResponse{Holdings: []*apiv1.ListLayersResponse_Holding{{Node: string(node), Layers: field.Texts(held)}}}, nil
}

func (s *Library) layersOf(ctx context.Context, node cluster.Node) (*apiv1.ListLayersResponse, error) {
	return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListLayers, &apiv1.ListLayersRequest{ThisNode: true})
}

// AwaitLayers keeps a node's removal from being done until two nodes that stay have each layer that the site needs, if the node may have it.
func (s *Library) AwaitLayers(ctx context.Context, node cluster.Node, drain *apiv1.Drain) error {
	var staying, asked []cluster.Node
	var needed map[page.Hash]bool
	var images map[string]ledger.Image
	if err := s.Ledger.Read(func(state *ledger.State) {
		needed, images = state.Needed(), maps.Clone(state.Images)
		asked = slices.DeleteFunc(slices.Clone(s.Roster.Nodes(state.Site)), func(n cluster.Node) bool { return state.Nodes[n].Health > ledger.Sick })
		staying = slices.DeleteFunc(slices.Clone(asked), state.Removing)
	}); err != nil {
		return err
	}
	held := s.holdings(ctx, asked)
	own, answered := held[node]
	scarce := slices.DeleteFunc(slices.Collect(maps.Keys(needed)), func(layer page.Hash) bool {
		name := layer.String()
		copies := slices.DeleteFunc(slices.Clone(staying), func(n cluster.Node) bool { return !slices.Contains(held[n], name) })
		return len(copies) >= ledger.LayerCopies || answered && !slices.Contains(own, name)
	})
	if len(scarce) == 0 {
		return nil
	}
	obstacle := fmt.Sprintf("%d of the site's layers are on fewer than two of the nodes that stay", len(scarce))
	if names := imagesWith(images, field.Texts(scarce)); len(names) > 0 {
		obstacle += ", among them those of " + prose.Enumerate(names)
	}
	drain.Done, drain.Obstacles = false, append(drain.Obstacles, obstacle)
	return nil
}

// imagesWith returns the names of the images that have any of the layers, sorted.
func imagesWith(images map[string]ledger.Image, layers []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(images)), func(name string) bool {
		return !slices.ContainsFunc(field.Texts(images[name].Layers), func(layer string) bool { return slices.Contains(layers, layer) })
	})
}

// Alarms asks the site's nodes for their layers on a caller's behalf, and adds the alarms that those give.
func (s *Library) Alarms(ctx context.Context, found *alarm.List) {
	s.stockAlarms(ctx, s.layersOf, found)
}

// NeededAlarms is Alarms for a caller who has no token to pass on.
func (s *Library) NeededAlarms(ctx context.Context, found *alarm.List) {
	s.stockAlarms(ctx, s.neededLayersOf, found)
}

// stockAlarms names the site's images that no desktop could boot from and the desktops whose layers it could lose, and says if it could not fail a node over.
func (s *Library) stockAlarms(ctx context.Context, layersOf func(context.Context, cluster.Node) (*apiv1.ListLayersResponse, error), found *alarm.List) {
	var up []cluster.Node
	var images map[string]ledger.Image
	desktops := map[string][]page.Hash{}
	s.Site.Read(func(state *ledger.State) {
		_, up = state.Rollout()
		images = maps.Clone(state.Images)
		for name, d := range state.Desktops {
			if d.Presence == ledger.Resident {
				desktops[name] = d.Spec.Layers
			}
		}
		if err := state.ErrIfNoFailover(""); err != nil {
			found.Raise(alarm.NoRoomToFailOver, state.Site, "%v", err)
		}
	})
	copies, silent := map[string]int{}, 0 // a node that is silent has an alarm of its own
	var layers []string
	for _, r := range fleet.Gather(ctx, up, fleet.NeighboursWithin, layersOf) {
		layers = append(layers, r.Value.GetUnobtainable()...)
		if countCopies(copies, r.Value); r.Err != nil {
			silent++
		}
	}
	for name, under := range desktops {
		if slices.ContainsFunc(field.Texts(under), func(layer string) bool { return copies[layer]+silent < ledger.LayerCopies }) {
			found.Note(alarm.LayerScarce, "a layer of the disk is on fewer than two nodes that are up (if that lasts, look at their free disk and their logs)", name)
		}
	}
	UnobtainableAlarms(images, layers, found)
}

// UnobtainableAlarms names the images that have any of the layers which no node can fetch.
func UnobtainableAlarms(images map[string]ledger.Image, unobtainable []string, found *alarm.List) {
	for _, name := range imagesWith(images, unobtainable) {
		found.Note(alarm.ImageMissing, "images have no whole copy at this site, because no node that answers has supplied one or no node here has the room "+
			"(import the same disk again, free some space, or run 'driftdesk image rm')", name)
	}
}

func countCopies(copies map[string]int, stock *apiv1.ListLayersResponse) {
	for _, h := range stock.GetHoldings() {
		for _, layer := range h.GetLayers() {
			copies[layer]++
		}
	}
}

// WeighLastCopies adds to the drain of this site, which has no desktops left, what would be lost if the site were removed.
// The drain is not done while another site needs a layer that this one may have, or may need it, and two other copies are not known.
func (s *Library) WeighLastCopies(ctx context.Context, drain *apiv1.Drain) {
	others, nodes := field.Without(s.Fleet.Sites(), []string{string(s.Self.Site())}), slices.Clone(s.Roster.Nodes(s.Self.Site()))
	s.Site.Read(func(state *ledger.State) { nodes = slices.DeleteFunc(nodes, state.LockedOut) })
	up := s.Ledger.UpNodes()
	held := s.holdings(ctx, up)
	ours := slices.Concat(slices.Collect(maps.Values(held))...)
	mayHave := func(layer string) bool { return len(held) < len(nodes) || slices.Contains(ours, layer) }
	stocks := fleet.Gather(ctx, others, layersWithin+fleet.NeighboursWithin, func(ctx context.Context, site cluster.Site) (*apiv1.ListLayersResponse, error) {
		return s.ListLayers(ctx, &apiv1.ListLayersRequest{Site: string(site)})
	})
	lasting, elsewhere, silent := lastingImages{map[string]bool{}, map[string]int{}}, map[string]int{}, map[cluster.Site]bool{}
	for _, r := range stocks {
		countCopies(elsewhere, r.Value)
	}
	last := len(held) < max(len(up), 1) || slices.ContainsFunc(ours, func(layer string) bool { return elsewhere[layer] < ledger.LayerCopies })
	for i, r := range stocks {
		var obstacle string
		if silent[others[i]] = r.Err != nil; silent[others[i]] && last {
			obstacle = fmt.Sprintf("site %s does not answer, and may need layers of which this site has the last copies", others[i])
		} else if images := thinlyHeld(r.Value, mayHave, elsewhere); len(images) > 0 {
			obstacle = fmt.Sprintf("fewer than two nodes of site %s have yet got the layers of %s, which it uses", others[i], prose.Enumerate(images))
		}
		if obstacle != "" {
			drain.Done, drain.Obstacles = false, append(drain.Obstacles, obstacle)
		}
		lasting.add(r.Value)
	}
	found := prose.Findings{}
	s.Site.Read(func(state *ledger.State) {
		for name, image := range state.Images {
			if lasting.needs(image) {
				found.Add("no other site that answers has these images, or only a drained one, so run 'driftdesk image push' and let them arrive before you remove this one", name)
			}
		}
		for _, d := range state.Desktops {
			if d.Presence == ledger.Away && len(d.Replicas) > 0 && silent[d.Site] {
				found.Add(fmt.Sprintf("site %s does not answer, so the standbys here may be the last copies of", d.Site), d.Name)
			}
		}
	})
	drain.Cautions = append(drain.Cautions, found.Sentences()...)
}

// lastingImages are those of the sites that are not drained.
type lastingImages struct {
	named  map[string]bool
	copies map[string]int
}

func (l lastingImages) add(stock *apiv1.ListLayersResponse) {
	if stock.GetDrained() {
		return
	}
	countCopies(l.copies, stock)
	for _, use := range stock.GetUses() {
		if use.GetNamed() {
			l.named[strings.Join(use.GetImage().GetLayers(), " ")] = true
		}
	}
}

// needs reports whether an image must be pushed to outlive its site. A private one is a user's disk, whose pushed copies nothing would erase.
func (l lastingImages) needs(image ledger.Image) bool {
	return !image.Private && !l.has(field.Texts(image.Layers))
}

func (l lastingImages) has(layers []string) bool {
	return l.named[strings.Join(layers, " ")] && !slices.ContainsFunc(layers, func(layer string) bool { return l.copies[layer] == 0 })
}

// thinlyHeld returns the images that another site needs this one for. A layer under its desktops must be on two of its own nodes.
// One of an image that it only lists must be on two nodes elsewhere than here.
func thinlyHeld(there *apiv1.ListLayersResponse, mayHave func(layer string) bool, elsewhere map[string]int) (images []string) {
	own := map[string]int{}
	countCopies(own, there)
	for _, use := range there.GetUses() {
		copies := elsewhere
		if use.GetDesktops() > 0 {
			copies = own
		}
		if slices.ContainsFunc(use.GetImage().GetLayers(), func(layer string) bool { return copies[layer] < ledger.LayerCopies && mayHave(layer) }) {
			images = append(images, use.GetImage().GetName())
		}
	}
	slices.Sort(images)
	return images
}
