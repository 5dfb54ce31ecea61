package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A write has content that no other has.
type write struct {
	block   int // an index of blocks
	content store.Block
	missed  bool // a later read did not show it, so it must never be acknowledged
}

// A history holds, for each block, the writes that a read may show: the last that
// is known to have happened, and then those whose fate is unknown, oldest first.
type history [][]*write

func newHistory() history {
	h := make(history, len(blocks))
	for i, n := range blocks {
		h[i] = []*write{{block: i, content: store.Block{Number: n}}}
	}
	return h
}

// historyOf is that of a disk which has gone back to the content.
func historyOf(content []store.Block) (h history) {
	for i, b := range content {
		h = append(h, []*write{{block: i, content: b}})
	}
	return h
}

func (h history) clone() history {
	c := slices.Clone(h)
	for i := range c {
		c[i] = slices.Clone(c[i])
	}
	return c
}

func (h history) begin(w *world, block int) *write {
	var content [page.Size]byte
	binary.BigEndian.PutUint64(content[:], w.next())
	wr := &write{block: block, content: store.Pack(blocks[block], page.Sum(content[:]), content[:])}
	h[block] = append(h[block], wr)
	return wr
}

func (h history) acknowledged(wr *write) error {
	if wr.missed {
		return fmt.Errorf("a write to block %d was acknowledged after a successor had read the disk without it", wr.content.Number)
	}
	if i := slices.Index(h[wr.block], wr); i >= 0 {
		h[wr.block] = h[wr.block][i:]
	}
	return nil
}

// find returns the write that a block shows.
func (h history) find(block int, got store.Block) (int, error) {
	i := slices.IndexFunc(h[block], func(wr *write) bool {
		return wr.content.Hash == got.Hash && bytes.Equal(wr.content.Data, got.Data)
	})
	if i < 0 {
		return 0, fmt.Errorf("block %d holds %s, and not the acknowledged %s or a later write", got.Number, got.Hash.Short(), h[block][0].content.Hash.Short())
	}
	return i, nil
}

// read settles a block on what it shows.
func (h history) read(block int, got store.Block) error {
	i, err := h.find(block, got)
	if err != nil {
		return err
	}
	for _, wr := range h[block][i+1:] {
		wr.missed = true
	}
	h[block] = h[block][i : i+1]
	return nil
}
