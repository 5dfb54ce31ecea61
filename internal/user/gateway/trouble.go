package gateway

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// trouble is the host's latest word of why the desktop does not run.
type trouble struct {
	why  string
	told clock.Time
}

// Trouble says why the desktop does not run, if its host knows of a reason.
func (c *Client) Trouble() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if clock.Now().Sub(c.trouble.told) > access.WordHolds {
		return ""
	}
	return c.trouble.why
}
