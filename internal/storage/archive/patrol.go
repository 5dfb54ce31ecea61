package archive

import (
	"errors"
	"path"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Patrol reads all that an archive held when it began, each block once however many moments share it. It is for one goroutine at a time.
type Patrol struct {
	// Damaged are the moments that have a rotten block, and Rot all such blocks, of those that have been read so far.
	Damaged []ID
	Rot     []*store.RotError

	reader *Reader
	chain  []step  // those that have yet to end
	left   []entry // of the first, once it has begun
	rotten map[page.Number]bool
}

// Patrol begins one, which the caller closes. It writes the index again if that has rotted since it was read.
func (a *Archive) Patrol() (*Patrol, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, err := a.readChecked(path.Join(a.dir, IndexName)); err != nil && len(a.index.Chain) > 0 {
		if err := a.commit(a.index); err != nil {
			return nil, err
		}
	}
	r, err := a.openChain(a.index.Chain)
	return &Patrol{reader: r, chain: a.index.Chain, rotten: map[page.Number]bool{}}, err
}

// Advance reads up to so many blocks, and reports whether any are left. It fails with ErrDamaged at a damaged map.
func (p *Patrol) Advance(blocks int) (more bool, err error) {
	for len(p.chain) > 0 {
		if maps := p.reader.maps; len(maps) == len(p.chain) {
			if p.left, err = maps[0](); err != nil {
				return false, err
			}
			maps[0], p.reader.maps = nil, maps[1:]
		}
		for ; len(p.left) > 0; p.left = p.left[1:] {
			if blocks--; blocks < 0 {
				return true, nil
			}
			e := p.left[0]
			delete(p.rotten, e.number)
			if _, err := p.reader.block(e); err != nil {
				rot, _ := errors.AsType[*store.RotError](err)
				p.rotten[e.number], p.Rot = true, append(p.Rot, rot)
			}
		}
		if id := p.chain[0].ID; id != 0 && len(p.rotten) > 0 {
			p.Damaged = append(p.Damaged, id)
		}
		p.chain = p.chain[1:]
	}
	return false, nil
}

// Close closes its files.
func (p *Patrol) Close() { p.reader.Close() }
