package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const measureSpaceEvery = time.Second

// watchSpace keeps the agent told how full the data folder's file system is, for placement.
func (n *node) watchSpace(ctx context.Context) error {
	ticker := time.NewTicker(measureSpaceEvery)
	defer ticker.Stop()
	for {
		if size, free, err := vfs.Space(n.cfg.DataDir); err == nil { // a disk that fails is reported by those who write to it
			n.site.Do(func() { n.site.Agent.ReportSpace(ledger.Space{Size: size, Free: free}) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}
