package sim

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// powerCut switches a site off, changes each of its nodes, and heals every fault.
func (w *world) powerCut(at cluster.Site, change func(*node)) {
	w.stormy = true
	for _, n := range w.site(at) {
		n.crash()
	}
	for _, n := range w.site(at) {
		change(n)
	}
	w.heal()
}

// copyLedger gives the node the ledger of another disk.
func (n *node) copyLedger(from *memfs.FS) {
	file := site.LedgerPath(dataDir)
	content, err := vfs.ReadFile(from, file)
	n.w.must(err)
	n.w.must(vfs.WriteFile(n.fs, file, content))
}

// ledgersGoBack returns a function that cuts a site's power, and puts back its ledgers as they are now, and nothing else.
func (w *world) ledgersGoBack(at cluster.Site) func() {
	backups := w.backups()
	return func() { w.powerCut(at, func(n *node) { n.copyLedger(backups[n]) }) }
}

// mixUpFolders makes one of an operator's slips with the folders of a site that is at rest. None may lose a write.
func (w *world) mixUpFolders(at cluster.Site) {
	pick(w, func() {
		w.logf("FAULT", "site %s starts without its volumes", at)
		volumes := map[*node]*memfs.FS{}
		w.powerCut(at, func(n *node) { volumes[n], n.fs = n.fs, memfs.New() })
		w.run(w.between(0, 5*time.Second))
		w.powerCut(at, func(n *node) { n.fs = volumes[n] })
	}, func() {
		victim, other := pick(w, w.site(at)...), pick(w, w.nodes...)
		w.logf("FAULT", "%s gets the ledger of %s", victim, other)
		w.powerCut(at, func(n *node) {
			if n == victim {
				n.copyLedger(other.backup())
			}
		})
	})()
}
