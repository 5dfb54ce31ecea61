package site

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// After a power cut no replica is listed, and two that were restored could hide acknowledged writes.
// So each says what its node can tell of where its files come from, and a failover raises an alarm unless that is all as a power cut leaves it.

const (
	// imprintFile, in a desktop's folder, holds a mark.Imprint of itself.
	imprintFile = "imprint"

	// oneMoment is the most by which the dates of one power cut differ between nodes.
	oneMoment = 20 * time.Second
)

// Provenance is what a node that has restarted knows of a replica's files.
type Provenance struct {
	Copied bool `cbor:",omitempty"` // they are not those that the last daemon wrote

	// When, according to this disk, the node last held its lease, and last ran. Either is zero if it is not known.
	Leased, Ran time.Time `cbor:",omitzero"`
}

// origins is what the daemon found as it started.
type origins struct {
	ran    time.Time
	copied []string // folders of desktops
}

// findOrigins blocks.
func (a *Agent) findOrigins(folders []string) (o origins) {
	if content, _ := vfs.ReadFile(a.cfg.FS, probePath(a.cfg.Dir)); len(content) == page.Size && binary.LittleEndian.Uint64(content[probeRan:]) != 0 {
		o.ran = time.Unix(0, int64(binary.LittleEndian.Uint64(content[probeRan:]))).UTC()
	}
	for _, folder := range folders {
		if dir := path.Join(a.desktopsDir(), folder); !a.cfg.Intact && (copied(a.cfg.FS, dir) || store.Backdated(a.cfg.FS, path.Join(dir, "disk"))) {
			o.copied = append(o.copied, folder)
		}
	}
	return o
}

func (d *desktop) provenance() Provenance {
	return Provenance{slices.Contains(d.agent.origins.copied, Folder(d.name, d.replicaID)), d.agent.stopped, d.agent.origins.ran}
}

// copied reports whether a desktop's folder has an imprint that does not fit. It blocks.
func copied(fs vfs.FS, dir string) bool {
	name := path.Join(dir, imprintFile)
	content, _ := vfs.ReadFile(fs, name)
	return len(content) == mark.ImprintSize && slices.Max(content) != 0 && !mark.ReadImprint(content).Fits(fs, name)
}

// imprint gives a desktop's folder an imprint that fits, unless it has one. It blocks.
func imprint(fs vfs.FS, dir string) error {
	name := path.Join(dir, imprintFile)
	if content, _ := vfs.ReadFile(fs, name); len(content) == mark.ImprintSize && mark.ReadImprint(content).Fits(fs, name) {
		return nil
	}
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return cmp.Or(mark.WriteImprint(f), f.Sync())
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
