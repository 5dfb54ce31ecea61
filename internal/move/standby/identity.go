package standby

import (
	"fmt"
	"strings"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const sizeMark = "@"

// sized returns a spec whose ID names a copy of the desktop's memory. Once the size of that memory
// has been changed, the ID has the size too, so a copy of another size is as another desktop's.
func sized(spec ledger.Spec) ledger.Spec {
	if spec.Resized {
		spec.ID, spec.Resized = fmt.Sprint(spec.ID, sizeMark, spec.MemoryBytes), false
	}
	return spec
}

// desktopOf returns the ID of the desktop that a copy belongs to.
func desktopOf(copyID string) string {
	id, _, _ := strings.Cut(copyID, sizeMark)
	return id
}
