package images

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A Draft is a user's disk that this node is making of what it has, as an import makes one of a file.
type Draft struct {
	of      *Library
	name    string
	errands *errands
	done    func()
}

// Draft begins a private image. The site erases its layer after End, unless a name or a desktop has it by then.
func (s *Library) Draft(name string) Draft {
	return Draft{of: s, name: name, done: s.uploading(name), errands: s.newErrands()}
}

// Store makes a layer of what fill writes, on those beneath, and returns the image's layers.
func (d Draft) Store(ctx context.Context, size int64, beneath []page.Hash, fill func(write func(int64, []byte) error) error) ([]page.Hash, error) {
	return d.of.store(ctx, d.errands, d.name, ledger.Image{Size: size, Private: true}, func() ([]page.Hash, error) { return beneath, nil }, fill)
}

// End lets go of the layers.
func (d Draft) End() {
	defer d.done()
	d.errands.end()
}
