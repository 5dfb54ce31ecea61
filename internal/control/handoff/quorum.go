package handoff

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Quorum reports whether the answers speak for all the replicas: every one but one has answered
// in its listed incarnation, or every one has answered in any. Whatever the host and a peer
// have both synced is then on a disk that answered, unless more than one disk was lost.
func Quorum(replicas, answered []cluster.Member) bool {
	var listed, present int
	for _, r := range replicas {
		if slices.Contains(answered, r) && r.Incarnation != 0 {
			listed++
		}
		if slices.ContainsFunc(answered, func(a cluster.Member) bool { return a.Node == r.Node }) {
			present++
		}
	}
	return listed >= max(len(replicas)-1, 1) || present == len(replicas)
}
