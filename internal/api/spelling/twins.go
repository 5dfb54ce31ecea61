// Package spelling keeps two names that differ only in letter case from being made at one moment.
package spelling

import (
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/fault"
)

// Within is how long a site has to answer a search for twins.
//
// Names are exact, since stored data may have alice and Alice as two people. But nobody means that, so a new name is
// refused if it has a twin: one in use that differs only in letter case. No promise rests on this.
const Within = time.Second

// ErrIfTwin refuses a name of some kind, unless its twin is empty.
func ErrIfTwin(kind, name, twin string) error {
	if twin == "" {
		return nil
	}
	return fault.Errorf(connect.CodeAlreadyExists, "%s %s differs only in letter case from %s, which exists: use that spelling, or another name", kind, name, twin)
}
