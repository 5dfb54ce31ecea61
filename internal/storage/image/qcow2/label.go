package qcow2

import (
	"encoding/binary"
	"encoding/json"
	"slices"
)

// The types of a header's extensions. QEMU passes over one that it does not know, and keeps it.
const (
	backingFormatExtension = 0xe2792aca

	// LabelExtension holds a Label in JSON.
	LabelExtension = 0x44726966 // "Drif"
)

// A Label says which snapshots a file is of. The format itself knows a backing file only by its name, and would take any file of that name.
type Label struct {
	Content string `json:"content,omitempty"` // identifies the disk's

	// Digest is a hash of all that the file and those beneath it read as, which nothing else in the header follows. Release 6 wrote none.
	Digest string `json:"digest,omitempty"`

	// These are set for an increment.
	BackingFile    string `json:"backingFile,omitempty"` // from the file's own folder
	BackingContent string `json:"backingContent,omitempty"`
}

// head returns the start of a file: the header, its extensions, and the backing file's name.
func (l Label) head(h header) []byte {
	var rest []byte
	extend := func(kind uint32, data []byte) {
		rest = binary.BigEndian.AppendUint64(rest, uint64(kind)<<32|uint64(len(data)))
		rest = slices.Concat(rest, data, make([]byte, -len(data)&7))
	}
	if l.BackingFile != "" {
		const featureBytes, refcountOrder, headerLength = 24, 4, 104
		h.Version, rest = 3, binary.BigEndian.AppendUint64(make([]byte, featureBytes), refcountOrder<<32|headerLength)
		extend(backingFormatExtension, []byte("qcow2"))
	}
	if l != (Label{}) {
		text, _ := json.Marshal(l) // strings always can be
		extend(LabelExtension, text)
	}
	if extend(0, nil); l.BackingFile != "" {
		h.BackingOffset, h.BackingLength = uint64(binary.Size(h)+len(rest)), uint32(len(l.BackingFile))
	}
	head, _ := binary.Append(nil, binary.BigEndian, h) // its size is fixed
	return slices.Concat(head, rest, []byte(l.BackingFile))
}
