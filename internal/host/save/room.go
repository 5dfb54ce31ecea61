package save

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// amplePart is the part of the spare space that a save may claim on the strength of its greatest size. So such claims refuse no other that would fit.
const amplePart = 8

// spare returns how much saves may yet take.
func (s *Store) spare() (int64, error) {
	size, free, err := s.space(s.cfg.Dir)
	kept := 2 * ledger.Space{Size: size}.Floor()
	if s.cfg.KeptFree != nil {
		kept = max(kept, s.cfg.KeptFree(size))
	}
	return free - kept, err
}

// Crowds reports whether the node is about to give up something that it would keep but for its saves.
// That is so once others have used half of the slack that saves have left, until the disk is full and it is too late.
func (s *Store) Crowds() bool {
	size, free, err := s.space(s.cfg.Dir)
	return err == nil && s.cfg.KeptFree != nil && free < s.cfg.KeptFree(size)/10*9 && !(ledger.Space{Size: size, Free: free}).Short()
}

// claim takes the room for a draft before any of it is written. Where that is scarce, it packs the memory once just to learn its size.
func (d *draft) claim(ctx context.Context, pages int, fill func(*packer) error) error {
	overhead := whole(int64(stretchesOf(pages))*listSize) + 2*page.Size
	bytes := overhead + int64(pages)*(page.Size+entrySize)
	if spare, err := d.spare(); err != nil || spare <= 0 {
		return cmp.Or(context.Cause(ctx), err, ErrNoRoom)
	} else if bytes > (spare-d.claimed.Load())/amplePart {
		var packed atomic.Int64
		if err := eachStretch(ctx, pages, func(stretch int) error {
			return packStretch(stretch, pages, fill, func(p *packer) error {
				packed.Add(whole(int64(len(p.data))) + int64(len(p.blocks))*entrySize)
				return nil
			})
		}); err != nil {
			return err
		}
		bytes = overhead + packed.Load()
	}
	d.claiming.Lock()
	defer d.claiming.Unlock()
	if spare, err := d.spare(); err != nil || bytes > spare-d.claimed.Load() {
		return cmp.Or(err, ErrNoRoom)
	}
	d.unwritten.Store(bytes)
	d.claimed.Add(bytes)
	return nil
}

// spend gives up so much of the draft's claim, which the file system counts from now on or which is no longer needed.
func (d *draft) spend(bytes int64) {
	d.unwritten.Add(-bytes)
	d.claimed.Add(-bytes)
}
