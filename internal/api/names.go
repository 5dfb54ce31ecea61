package api

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

const (
	maxID     = 128
	maxLayers = 64
)

func checkName(kind, name string) error {
	if err := cluster.CheckName(name); err != nil {
		return invalid("%s %w", kind, err)
	}
	return nil
}

func requireUser(name string) error {
	if err := cluster.CheckUser(name); err != nil {
		return invalid("user %w", err)
	}
	return nil
}

// checkUser is requireUser for a field that may be empty.
func checkUser(name string) error {
	if name == "" {
		return nil
	}
	return requireUser(name)
}

// settleID gives a request that has no ID a random one, so that nodes can repeat it to each other.
func settleID(id *string) error {
	if len(*id) > maxID {
		return invalid("the request's ID is %d bytes long, and may be %d", len(*id), maxID)
	}
	*id = cmp.Or(*id, client.NewID())
	return nil
}

// parseSite reads the name of a site in the roster.
func parseSite(roster *cluster.Roster, name string) (cluster.Site, error) {
	if len(roster.Nodes(cluster.Site(name))) == 0 {
		return "", errorf(connect.CodeNotFound, "there is no site %.80q: the sites are %s", name, enumerate(roster.Sites()))
	}
	return cluster.Site(name), nil
}

// parseTarget reads a site, for which the node is empty, or a node as SITE/NAME.
func parseTarget(roster *cluster.Roster, target string) (cluster.Site, cluster.Node, error) {
	node := cluster.Node(target)
	site, err := parseSite(roster, string(node.Site()))
	if err != nil || string(site) == target {
		return site, "", err
	}
	if _, ok := roster.Contact(node); !ok {
		return "", "", errorf(connect.CodeNotFound, "there is no node %.140q: site %s has %s", target, site, enumerate(roster.Nodes(site)))
	}
	return site, node, nil
}

func parseLayers(names []string) ([]page.Hash, error) {
	if len(names) == 0 || len(names) > maxLayers {
		return nil, invalid("an image has 1 to %d layers, not %d", maxLayers, len(names))
	}
	layers := make([]page.Hash, len(names))
	for i, name := range names {
		var err error
		if layers[i], err = page.ParseHash(name); err != nil {
			return nil, invalid("layer %d: %.200s", i+1, err.Error())
		}
	}
	return layers, nil
}

func texts[T any](values []T) []string {
	var all []string
	for _, v := range values {
		all = append(all, fmt.Sprint(v))
	}
	return all
}

func enumerate[Name ~string](names []Name) string { return prose.Enumerate(names) }
