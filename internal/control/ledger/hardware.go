package ledger

import (
	"errors"
	"fmt"
	"reflect"
)

// Why SetHardware is refused.
var (
	ErrNotStopped = errors.New("must be stopped first")
	ErrShrinks    = errors.New("cannot shrink, since its file systems would lose their ends")
)

// SetHardware changes a stopped desktop. It begins a new epoch, so that nothing which was opened for the old sizes goes on.
type SetHardware struct {
	Name        string
	Args        string
	MemoryBytes int64
	DiskBytes   int64
}

func (SetHardware) needs() int { return 2 }

func (c SetHardware) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		spec := d.Spec
		spec.Args, spec.MemoryBytes, spec.DiskBytes = c.Args, c.MemoryBytes, c.DiskBytes
		switch {
		case spec.Equal(d.Spec):
			return nil
		case d.RollingBack():
			return d.ErrIfRollingBack()
		case d.Asleep():
			return d.ErrIfAsleep()
		case !d.Stopped:
			return fmt.Errorf("desktop %s %w", d.Name, ErrNotStopped)
		case spec.DiskBytes < d.Spec.DiskBytes:
			return fmt.Errorf("the disk of desktop %s %w", d.Name, ErrShrinks)
		}
		spec.Resized = spec.Resized || spec.MemoryBytes != d.Spec.MemoryBytes
		spec.Grown += spec.DiskBytes - d.Spec.DiskBytes
		d.Spec = spec
		d.renew(t.Index)
		return nil
	})
}

// Equal reports whether two specs are of one desktop, with the same hardware.
func (s Spec) Equal(other Spec) bool { return reflect.DeepEqual(s, other) }

// respecify gives a standby its desktop's spec as of an epoch. If that has changed, the keeper begins a new term.
func (t *txn) respecify(d *Desktop, spec Spec, seen Sighting) error {
	if was := d.Spec; t.Version >= (SetHardware{}).needs() && was.MemoryBytes > 0 && !was.Equal(spec) {
		if seen.Epoch < d.Epoch {
			return t.errKnowsLater(d)
		}
		t.fenceKeeper(d)
	}
	d.Spec = spec
	return nil
}
