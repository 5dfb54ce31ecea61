package access

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Ages are times on the machine's boot clock, so a file in memory can keep them for the next daemon. It is a run of ageRecords,
// big-endian, of which the last for a token holds. Losing any costs only what a power cut would.

type ageRecord struct {
	Incarnation cluster.Incarnation // whose clock it is
	Token       pki.TokenID
	IssuedAfter clock.Time
}

var ageRecordSize = binary.Size(ageRecord{})

func (g *Guard) loadAges() {
	data, _ := vfs.ReadFile(g.cfg.FS, g.cfg.AgesPath) // without it, no age is known
	for chunk := range slices.Chunk(data, ageRecordSize) {
		var r ageRecord
		if _, err := binary.Decode(chunk, binary.BigEndian, &r); err == nil && r.Incarnation == g.node.Self.Incarnation {
			g.tokenAges.issuedAfter[r.Token] = r.IssuedAfter
		}
	}
}

// setAges notes that tokens were issued after the times.
func (g *Guard) setAges(ages map[pki.TokenID]clock.Time) {
	if len(ages) == 0 {
		return
	}
	maps.Copy(g.tokenAges.issuedAfter, ages)
	f, err := g.cfg.FS.Open(g.cfg.AgesPath)
	if known := g.tokenAges.issuedAfter; errors.Is(err, fs.ErrNotExist) || err == nil && len(known) > g.tokenAges.pruneAt {
		if err == nil {
			f.Close()
		}
		maps.DeleteFunc(known, func(id pki.TokenID, _ clock.Time) bool { return id.Expired(g.node.Loop.Wall()) })
		ages, g.tokenAges.pruneAt = known, 2*len(known)
		if err = g.cfg.FS.MkdirAll(path.Dir(g.cfg.AgesPath)); err == nil {
			f, err = g.cfg.FS.Create(g.cfg.AgesPath)
		}
	}
	if err == nil {
		err = errors.Join(g.appendAges(f, ages), f.Close())
	}
	if err != nil {
		g.node.Log.Warn("cannot keep tokens' ages for the next daemon", "error", err)
	}
}

func (g *Guard) appendAges(f vfs.File, ages map[pki.TokenID]clock.Time) error {
	var data []byte
	for id, after := range ages {
		data, _ = binary.Append(data, binary.BigEndian, ageRecord{g.node.Self.Incarnation, id, after}) // whose size is fixed
	}
	size, err := f.Size()
	if err == nil {
		_, err = f.WriteAt(data, size-size%int64(ageRecordSize))
	}
	return err
}
