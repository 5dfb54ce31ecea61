package follow

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A client file may list one node of the desktop's site, or none, and that site may be all that its user can reach.
// So the user's cache keeps some addresses of the site at which the desktop was last heard. A wrong one is harmless, since nodes prove who they are.

// keptAddresses outlasts as many faults as a site does.
const keptAddresses = 3

// keptFor is how long the cache has anything of a desktop to which nobody has connected.
const keptFor = 90 * 24 * time.Hour

// lastSiteFile takes an empty name too, for the sessions that are given none.
func lastSiteFile(trust *pki.Trust, desktop string) string {
	if desktop != "" && cluster.CheckName(desktop) != nil {
		return ""
	}
	return client.CachePath(trust, "site-of-"+desktop)
}

// addresses returns those of the client file, and then those that have been kept.
func (c Config) addresses() []string {
	kept, _ := os.ReadFile(c.lastSiteFile) // there is none before the first session
	more := slices.DeleteFunc(strings.Fields(string(kept)), func(address string) bool {
		return slices.Contains(c.Settings.API, address) || cluster.CheckAddress("a node's address", address) != nil
	})
	return slices.Concat(c.Settings.API, more)
}

// keepAddresses does nothing for a user who has no cache folder.
func (c Config) keepAddresses(addresses []string) {
	if file := c.lastSiteFile; file != "" && len(addresses) > 0 && os.MkdirAll(filepath.Dir(file), 0o700) == nil {
		_ = os.WriteFile(file, []byte(strings.Join(addresses[:min(len(addresses), keptAddresses)], "\n")), 0o600)
	}
	client.SweepCache(keptFor, "site-of-*", "sessions-*/*", "sessions-*")
}
