package site

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// After a power cut no replica is listed, and two that were restored could hide acknowledged writes.
// So each says what its node can tell of where its files come from.

// oneMoment is the most by which the dates of one power cut differ between nodes.
const oneMoment = 20 * time.Second

// Provenance is what a node that has restarted knows of a replica's files.
type Provenance struct {
	Copied bool `cbor:",omitempty"` // they are not those that the last daemon wrote

	// When, according to this disk, the node last held its lease, and last ran. Either is zero if it is not known.
	Leased, Ran time.Time `cbor:",omitzero"`

	Logbook logbook.Account `cbor:",omitzero"`

	Mixture ledger.Mixture `cbor:",omitempty"`
}

// lastRan returns the date at which an earlier daemon last wrote to the disk, or zero. It blocks.
func lastRan(cfg Config) time.Time {
	if content, _ := vfs.ReadFile(cfg.FS, probePath(cfg.Dir)); len(content) == page.Size && binary.LittleEndian.Uint64(content[probeRan:]) != 0 {
		return time.Unix(0, int64(binary.LittleEndian.Uint64(content[probeRan:]))).UTC()
	}
	return time.Time{}
}

func (d *desktop) provenance() Provenance {
	var replicas []cluster.Member
	for _, m := range replicasRead(d.record) {
		replicas = append(replicas, d.record.AsListed(m))
	}
	return Provenance{d.held.Copied(), d.agent.stopped, d.agent.ran, d.agent.logbook.Account(replicas), d.mixture()}
}

// filled reports whether each of this node's replicas of a resident has synced a position.
func (a *Agent) filled() bool {
	for _, d := range a.desktops {
		if r := d.held.Replica(); d.record.Presence == ledger.Resident && slices.Contains(ledger.NodesOf(d.record.Replicas), a.cfg.Self.Node) &&
			(r == nil || !d.held.Fits() || r.Resuming() || r.Stamp().Position == store.Position{}) {
			return false
		}
	}
	return true
}

// onePowerCut reports whether the disks all stopped at one moment. Restored ones stop at their backup's, and one that lags at an earlier one.
// A node may run on after its site has lost its quorum, or fail again before it has noted a lease, so either date will do.
func onePowerCut(all []Provenance) bool {
	agree := func(date func(Provenance) time.Time) bool {
		return !slices.ContainsFunc(all, func(p Provenance) bool {
			return !date(p).IsZero() && slices.ContainsFunc(all, func(q Provenance) bool { return date(q).Sub(date(p)) > oneMoment })
		})
	}
	return agree(func(p Provenance) time.Time { return p.Leased }) || agree(func(p Provenance) time.Time { return p.Ran })
}
