package standby

import (
	"cmp"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A cache is pages that wait in RAM to be stored together. Its zero value is empty.
type cache struct {
	at    map[page.Number]int32 // in pages
	pages []cached

	rooms  [][]byte // borrowed, with the data of the pages that came in bulk
	lodged int      // such pages, with those that have been replaced since
}

type cached struct {
	store.Block
	unpacked bool // nobody has tried to pack it
}

// packed returns the page as it is to be stored, which may alias it.
func (c *cached) packed() store.Block {
	if c.unpacked {
		return store.Pack(c.Number, c.Hash, c.Data)
	}
	return c.Block
}

// size returns how many pages take up RAM.
func (c *cache) size() int { return max(len(c.pages), c.lodged) }

// find returns a page, or nil.
func (c *cache) find(n page.Number) *cached {
	if i, ok := c.at[n]; ok {
		return &c.pages[i]
	}
	return nil
}

func (c *cache) set(p cached) {
	if old := c.find(p.Number); old != nil {
		*old = p
		return
	}
	if c.at == nil {
		c.at = map[page.Number]int32{}
	}
	c.at[p.Number], c.pages = int32(len(c.pages)), append(c.pages, p)
}

// blocks returns the pages as they are to be stored, ascending.
func (c *cache) blocks() []store.Block {
	order := make([]int32, len(c.pages))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Compare(c.pages[a].Number, c.pages[b].Number) })
	blocks := make([]store.Block, len(order))
	for i, at := range order {
		blocks[i] = c.pages[at].packed()
	}
	return blocks
}

// emptied gives the rooms back, and returns an empty cache that has this one's tables.
func (c *cache) emptied() cache {
	for _, room := range c.rooms {
		page.Return(room)
	}
	clear(c.at)
	clear(c.pages)
	return cache{at: c.at, pages: c.pages[:0]}
}
