package doctor

import (
	"net"

	"github.com/driftdesk/driftdesk/internal/api/portal"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// usersPage checks the page, if any, of a node whose API is at the given address.
func usersPage(page *config.Page, api string) []Finding {
	if page == nil {
		return nil
	}
	host, _, _ := net.SplitHostPort(api) // the roster has checked it
	if err := portal.Check(*page, host); err != nil {
		return []Finding{{"page", Fail, err.Error(), "see docs/page.md; 'driftdesk roster readdress' gives a node a name"}}
	}
	return []Finding{fine("page", "its files are there, and its certificate does for %s and %s", page.Address, host)}
}
