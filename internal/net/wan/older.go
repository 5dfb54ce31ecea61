package wan

import "context"

// AnyOlder reports whether some node of the roster was last heard to speak an older version than this one.
func (t *Transport) AnyOlder(context.Context) bool {
	for _, site := range t.config.Roster.Sites() {
		for _, node := range t.config.Roster.Nodes(site) {
			if v := t.Speaks(node); v != 0 && v < t.version {
				return true
			}
		}
	}
	return false
}
