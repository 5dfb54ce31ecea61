package sitelease

import (
	"bytes"
	"encoding/binary"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A File is where a daemon leaves its leases for the next, in case that no neighbour has them then. FS must be in memory, so that no call waits.
type File struct {
	FS   vfs.FS
	Path string
}

// kept is the file's content, after a checksum. Its times are on the machine's clock, so an older copy has only leases that end sooner.
// An incarnation ends with the machine's power (X2), and so do these leases, whatever becomes of the file (R12).
type kept struct {
	Holder              cluster.Member
	Ends, Told, Renewed map[cluster.Site]clock.Time
	Strangers           map[cluster.Site][]cluster.Site
	Word                *clock.Time
}

const checksumSize = 4

func withChecksum(content []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, record.Checksum(content)), content...)
}

// keep brings the file up to date, also if it has been removed or changed.
func (h *Holder) keep() {
	if len(h.ends) == 0 && h.word == nil {
		return
	}
	data := withChecksum(wire.Append(nil, kept{h.node.Self, h.ends, h.told, h.renewed, h.strangers, h.word}))
	if was, _ := vfs.ReadFile(h.file.FS, h.file.Path); bytes.Equal(was, data) {
		return
	}
	err := vfs.WriteFile(h.file.FS, h.file.Path, data)
	if err != nil && !h.unkept {
		h.node.Log.Warn("cannot keep the leases between sites for the next daemon", "error", err)
	}
	h.unkept = err != nil
}

// recall takes the leases of the incarnation's last daemon.
func (h *Holder) recall() {
	var k kept
	data, _ := vfs.ReadFile(h.file.FS, h.file.Path) // without it, there are none
	content := data[min(checksumSize, len(data)):]
	if !bytes.Equal(data, withChecksum(content)) || wire.Decode(content, &k) != nil || k.Holder != h.node.Self {
		return
	}
	limit := h.node.Now().Add(h.length)
	for site, end := range k.Ends {
		h.ends[site], h.told[site], h.renewed[site], h.strangers[site] = min(end, limit), min(k.Told[site], limit), k.Renewed[site], k.Strangers[site]
	}
	h.word = k.Word
}
