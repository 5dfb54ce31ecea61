package ledger

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// OldestServed is the oldest version of a ledger under which this release runs desktops.
const OldestServed = wan.Version - 1

// Outdated reports whether the ledger is older than any release beside which this daemon runs. It then only replays and upgrades.
func (s *State) Outdated() bool { return s.Version < s.speaks-1 }

// ErrIfOutdated says what such a ledger waits for.
func (s *State) ErrIfOutdated() error {
	if !s.Outdated() {
		return nil
	}
	awaited := "all of its nodes"
	if behind := s.behind(OldestServed); len(behind) > 0 {
		awaited = prose.Enumerate(behind)
	}
	return fmt.Errorf("the ledger of site %s is in protocol version %d, which this release only replays and upgrades, so the site runs no desktop and takes no order: "+
		"start this release on %s, or for a node that will not return, run 'driftdesk site declare-lost NODE'", s.Site, s.Version, awaited)
}

// needs returns the version that is to go beside a command, or zero. An Outdated ledger is made to refuse all but what leads to its upgrade.
func (s *State) needs(c Command) (version int) {
	if c, ok := c.(novel); ok {
		version = c.needs()
	}
	switch c.(type) {
	case Barrier, SetHealth, LoseNode, LoseSilentNode:
	default:
		if s.Outdated() {
			version = max(version, s.speaks-1)
		}
	}
	return version
}
