package send

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// mostKeepers is how many sites' keepers a desktop remembers.
const mostKeepers = 8

// keepers are the nodes that last kept a desktop's copies at other sites. Each host passes them on to the next, which
// would otherwise greet some node of the site and be redirected, for up to three round trips more. They are only guesses.
type keepers struct {
	mu    sync.Mutex
	nodes []cluster.Node // one for a site, the latest last
}

func (k *keepers) note(nodes ...cluster.Node) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, node := range nodes {
		k.nodes = append(slices.DeleteFunc(k.nodes, func(n cluster.Node) bool { return n.Site() == node.Site() }), node)
		k.nodes = k.nodes[max(len(k.nodes)-mostKeepers, 0):]
	}
}

func (k *keepers) all() []cluster.Node {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.nodes)
}

// among returns the one of a site's nodes that is remembered, if any is.
func (k *keepers) among(nodes []cluster.Node) cluster.Node {
	for _, n := range k.all() {
		if slices.Contains(nodes, n) {
			return n
		}
	}
	return ""
}
