package policy

import "time"

const (
	// denseRate is how many bytes, as they are priced, one core gets through at the Dense effort.
	denseRate = 400 << 10

	// A refresh may take this part of the time that it has, and at most so long, since the desktop goes on changing meanwhile.
	densePart, denseAtMost = 4, 5 * Minute

	// A node gives this part of its cores to it, and at most half of its sessions.
	denseCoresPart = 4
)

// HasTime reports whether a refresh of so many bytes can afford the Dense effort, if they are not needed for the given time.
func HasTime(bytes int64, until time.Duration, scale Scale) bool {
	return bytes >= leastRefresh && OnLink(bytes, denseRate) <= min(until/densePart, scale.Clock(denseAtMost))
}

// DenseRounds returns how many refreshes a node with so many cores encodes at that effort at once. Each takes one core.
func DenseRounds(cores int) int { return min(max(cores/denseCoresPart, 1), mostSessions/2) }
