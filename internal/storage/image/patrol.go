package image

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// Patrol reads a layer's index, and then its blocks at up to rate bytes a second, and returns the first fault.
// Unlike Scrub it leaves Verify's verdict alone, so nobody ever waits for it.
func (l *Library) Patrol(ctx context.Context, name page.Hash, rate int64) error {
	path, _, err := l.locate(name)
	if err != nil {
		return err
	}
	file, err := layer.Open(path, name)
	if err != nil {
		return err
	}
	stored, err := file.Stored(ctx, layer.OnDisk)
	if err != nil {
		return err
	}
	defer stored.Close()
	for first := 0; first < file.Blocks(); first += layer.ScanSlots {
		if damaged := stored.Scan(first); len(damaged) > 0 {
			return errDamaged(name, damaged)
		}
		read := min(layer.ScanSlots, file.Blocks()-first) * page.Size
		if err := clock.Sleep(ctx, time.Duration(read)*time.Second/time.Duration(rate)); err != nil {
			return err
		}
	}
	return nil
}
