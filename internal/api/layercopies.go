package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The ledger says which layers a site needs, and only the nodes know who has them.

// holdings asks nodes for their layers. One that does not answer in time has no entry.
func (s *server) holdings(ctx context.Context, nodes []cluster.Node) map[cluster.Node][]string {
	held := map[cluster.Node][]string{}
	for i, r := range gather(ctx, nodes, layersWithin, s.layersOf) {
		for _, h := range r.value.GetHoldings() {
			held[nodes[i]] = h.GetLayers()
		}
	}
	return held
}

// upNodes returns those of this site's nodes that are likely to answer.
func (s *server) upNodes() (nodes []cluster.Node) {
	s.Site.Read(func(state *ledger.State) { _, nodes = state.Rollout() })
	return nodes
}

func (s *server) layersOf(ctx context.Context, node cluster.Node) (*apiv1.ListLayersResponse, error) {
	return atNode(ctx, s, node, peer.ListLayers, &apiv1.ListLayersRequest{ThisNode: true})
}

// awaitLayers keeps a node's removal from being done until two nodes that stay have each layer that the site needs, if the node may have it.
func (s *server) awaitLayers(ctx context.Context, node cluster.Node, drain *apiv1.Drain) error {
	var staying, asked []cluster.Node
	var needed map[page.Hash]bool
	var images map[string]ledger.Image
	if err := s.read(func(state *ledger.State) {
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
		return len(copies) >= 2 || answered && !slices.Contains(own, name)
	})
	if len(scarce) == 0 {
		return nil
	}
	obstacle := fmt.Sprintf("%d of the site's layers are on fewer than two of the nodes that stay", len(scarce))
	if names := imagesWith(images, texts(scarce)); len(names) > 0 {
		obstacle += ", among them those of " + enumerate(names)
	}
	drain.Done, drain.Obstacles = false, append(drain.Obstacles, obstacle)
	return nil
}

// imagesWith returns the names of the images that have any of the layers, sorted.
func imagesWith(images map[string]ledger.Image, layers []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(images)), func(name string) bool {
		return !slices.ContainsFunc(texts(images[name].Layers), func(layer string) bool { return slices.Contains(layers, layer) })
	})
}

// stockAlarms names the site's images that no desktop could boot from, and says if it could not fail a node over.
// Only a node that lacks an image itself asks the porters.
func (s *server) stockAlarms(ctx context.Context) (alarms []string) {
	var porters []cluster.Node
	var images map[string]ledger.Image
	s.Site.Read(func(state *ledger.State) {
		if layers, nodes := state.Rollout(); !s.Maintainer.Holds(layers) {
			porters, images = nodes, maps.Clone(state.Images)
		}
		if err := state.ErrIfNoFailover(""); err != nil {
			alarms = append(alarms, err.Error())
		}
	})
	var layers []string
	for _, r := range gather(ctx, porters, neighboursWithin, s.layersOf) {
		layers = append(layers, r.value.GetUnobtainable()...)
	}
	if names := imagesWith(images, layers); len(names) > 0 {
		alarms = append(alarms, "images have no whole copy at this site, because no node that answers has supplied one or no node here has the room "+
			"(import the same disk again, free some space, or run 'driftdesk image rm'): "+enumerate(names))
	}
	return alarms
}

// weighLastCopies adds to the drain of this site, which has no desktops left, what would be lost if the site were removed.
// The drain is not done while a desktop that may have left it has a layer on only one node of its new site.
func (s *server) weighLastCopies(ctx context.Context, drain *apiv1.Drain) {
	others := without(s.sites(), []string{string(s.self.Site())})
	ours := slices.Concat(slices.Collect(maps.Values(s.holdings(ctx, s.upNodes())))...)
	listed, held, silent := map[string]bool{}, map[string]bool{}, map[cluster.Site]bool{}
	for i, r := range gather(ctx, others, layersWithin+neighboursWithin, func(ctx context.Context, site cluster.Site) (*apiv1.ListLayersResponse, error) {
		return s.ListLayers(ctx, &apiv1.ListLayersRequest{Site: string(site)})
	}) {
		silent[others[i]] = r.err != nil
		if images := thinlyHeld(r.value, ours); len(images) > 0 {
			drain.Done = false
			drain.Obstacles = append(drain.Obstacles, fmt.Sprintf("only one node of site %s has yet got the layers of %s, which its desktops use", others[i], enumerate(images)))
		}
		for _, use := range r.value.GetUses() {
			key := strings.Join(use.GetImage().GetLayers(), " ")
			listed[key] = listed[key] || use.GetNamed()
		}
		for _, h := range r.value.GetHoldings() {
			for _, layer := range h.GetLayers() {
				held[layer] = true
			}
		}
	}
	found := prose.Findings{}
	s.Site.Read(func(state *ledger.State) {
		for name, image := range state.Images {
			layers := texts(image.Layers)
			if !listed[strings.Join(layers, " ")] || slices.ContainsFunc(layers, func(layer string) bool { return !held[layer] }) {
				found.Add("no other site that answers has these images, so run 'driftdesk image push' and let them arrive before you remove this one", name)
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

// thinlyHeld returns the images under another site's desktops that have one of the given layers on only one of its nodes.
func thinlyHeld(there *apiv1.ListLayersResponse, ours []string) (images []string) {
	thin := func(name string) bool {
		having := slices.DeleteFunc(slices.Clone(there.GetHoldings()), func(h *apiv1.ListLayersResponse_Holding) bool { return !slices.Contains(h.GetLayers(), name) })
		return len(having) == 1 && len(there.GetHoldings()) > 1 && slices.Contains(ours, name)
	}
	for _, use := range there.GetUses() {
		if use.GetDesktops() > 0 && slices.ContainsFunc(use.GetImage().GetLayers(), thin) {
			images = append(images, use.GetImage().GetName())
		}
	}
	slices.Sort(images)
	return images
}

// noteLackedLayers marks the lost desktops that could not boot.
func (s *server) noteLackedLayers(ctx context.Context, lost []*apiv1.LostDesktop) {
	var stacks []*apiv1.Image
	for _, d := range lost {
		if kept := d.GetCheckpoints(); len(kept) > 0 {
			stacks = append(stacks, &apiv1.Image{Name: d.GetName(), Layers: kept[0].GetLayers()})
		}
	}
	missing := s.missingImages(ctx, stacks, nil)
	for _, d := range lost {
		d.LacksLayers = slices.ContainsFunc(missing, func(stack *apiv1.Image) bool { return stack.GetName() == d.GetName() })
	}
}
