package image

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const patrolSlots = 256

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
	buf := make([]byte, patrolSlots*page.Size)
	for first := 0; first < file.Blocks(); first += patrolSlots {
		run := buf[:min(patrolSlots, file.Blocks()-first)*page.Size]
		if err := file.ReadSlots(first, run); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, time.Duration(len(run))*time.Second/time.Duration(rate)); err != nil {
			return err
		}
	}
	return nil
}
