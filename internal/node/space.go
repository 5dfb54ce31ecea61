package node

import (
	"context"
	"os"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

const (
	measureSpaceEvery = time.Second

	// The reserve has room for the entries between two snapshots, and for a second copy of the file that they make,
	// since a snapshot is written beside the last. It grows with the file, so a site may double while its disks are full.
	reserveBytes  = 6 << 20
	reserveCopies = 3
)

// watchSpace keeps room for the ledger, and keeps the agent told how full the data folder's file system is. It fails if that folder is replaced.
func (n *node) watchSpace(ctx context.Context) error {
	for reserved := true; ; {
		if err := n.witness.check(); err != nil {
			return err
		}
		err := n.fillReserve()
		if err != nil && reserved {
			n.log.Warn("cannot reserve disk space for the ledger", "error", err)
		}
		reserved = err == nil
		if size, free, err := vfs.Space(n.cfg.DataDir); err == nil { // a disk that fails is reported by those who write to it
			n.site.Do(func() { n.site.Agent.ReportSpace(ledger.Space{Size: size, Free: free}) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(clock.UntilBeat(measureSpaceEvery)):
		}
	}
}

func (n *node) fillReserve() error {
	file, err := os.Stat(site.LedgerPath(n.cfg.DataDir))
	if err != nil {
		return err
	}
	return n.reserve.Fill(reserveBytes + reserveCopies*(file.Size()>>20<<20)) // whole MiB, so that it seldom changes
}
