package protocol

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// A Volume is one of the two things that make up a desktop's state. The disk is sent first, since memory may refer to it.
type Volume uint8

// The volumes, and their number.
const (
	Disk Volume = iota
	Memory
	Volumes
)

// Trees describe a desktop's state. One is nil for a volume that a transfer leaves alone.
type Trees [Volumes]*hashtree.Tree

// Len counts the pages that are not Absent.
func (t Trees) Len() (pages int) {
	for _, tree := range t {
		if tree != nil {
			pages += tree.Len()
		}
	}
	return pages
}

// A Holding is what a keeper holds of a standby at one moment.
type Holding struct {
	Roots [Volumes]page.Hash

	// Receiving means that a sender has learnt what the copy holds, and is changing it.
	Receiving bool
}

// SourceOf returns how a reference names a volume.
func SourceOf(v Volume) codec.Source {
	if v == Disk {
		return codec.Disk
	}
	return codec.Memory
}
