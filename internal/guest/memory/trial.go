package memory

import (
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// CanTrack says why the kernel cannot track this program's writes to a region, if it cannot.
func CanTrack() error {
	region, err := Create(page.Size)
	if err != nil {
		return err
	}
	defer region.Close()
	mapping, err := region.Map()
	if err != nil {
		return err
	}
	view, err := mapping.Protect()
	if err == nil {
		err = view.Pagemap.Close()
	}
	return errors.Join(err, mapping.Close())
}
