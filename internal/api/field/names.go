// Package field checks the names in requests, and converts the lists in messages.
package field

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// Limits of a request.
const (
	MaxID     = 128 // bytes
	MaxLayers = 64
)

// CheckName refuses a name that no desktop, image or other kind of thing may have.
func CheckName(kind, name string) error {
	if err := cluster.CheckName(name); err != nil {
		return fault.Invalid("%s %w", kind, err)
	}
	return nil
}

// RequireUser refuses a name that no user may have.
func RequireUser(name string) error {
	if err := cluster.CheckUser(name); err != nil {
		return fault.Invalid("user %w", err)
	}
	return nil
}

// CheckUser is RequireUser for a field that may be empty.
func CheckUser(name string) error {
	if name == "" {
		return nil
	}
	return RequireUser(name)
}

// SettleID gives a request that has no ID a random one, so that nodes can repeat it to each other.
func SettleID(id *string) error {
	if len(*id) > MaxID {
		return fault.Invalid("the request's ID is %d bytes long, and may be %d", len(*id), MaxID)
	}
	*id = cmp.Or(*id, client.NewID())
	return nil
}

// ParseSite reads the name of a site in the roster.
func ParseSite(roster *cluster.Roster, name string) (cluster.Site, error) {
	if len(roster.Nodes(cluster.Site(name))) == 0 {
		return "", fault.Errorf(connect.CodeNotFound, "there is no site %.80q: the sites are %s", name, prose.Enumerate(roster.Sites()))
	}
	return cluster.Site(name), nil
}

// ParseTarget reads a site, for which the node is empty, or a node as SITE/NAME.
func ParseTarget(roster *cluster.Roster, target string) (cluster.Site, cluster.Node, error) {
	node := cluster.Node(target)
	site, err := ParseSite(roster, string(node.Site()))
	if err != nil || string(site) == target {
		return site, "", err
	}
	if _, ok := roster.Contact(node); !ok {
		return "", "", fault.Errorf(connect.CodeNotFound, "there is no node %.140q: site %s has %s", target, site, prose.Enumerate(roster.Nodes(site)))
	}
	return site, node, nil
}

// ParseLayers reads the hashes of an image's layers.
func ParseLayers(names []string) ([]page.Hash, error) {
	if len(names) == 0 || len(names) > MaxLayers {
		return nil, fault.Invalid("an image has 1 to %d layers, not %d", MaxLayers, len(names))
	}
	layers := make([]page.Hash, len(names))
	for i, name := range names {
		var err error
		if layers[i], err = page.ParseHash(name); err != nil {
			return nil, fault.Invalid("layer %d: %.200s", i+1, err.Error())
		}
	}
	return layers, nil
}
