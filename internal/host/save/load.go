package save

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

const (
	// readsAhead is how many stretches a load has on their way from the disk while all its cores are busy.
	readsAhead = 8

	// hugeAhead is how many are given huge pages together, before they are filled. One at a time, a load costs half as much again.
	hugeAhead = 32
)

// cores are shared by all loads, and leave the process one for its lease.
var cores = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(parallel.Workers())) })

// Load fills a guest that Pool.Receive has just made with a save, from this node's copy or else the others', and settles it.
// Each page is hashed where it lies in the guest. A user may be waiting, so it gives way to nothing. After an error the guest is of no use.
func (s *Store) Load(ctx context.Context, k Key, from []cluster.Node, into *machine.Machine) error {
	release, ok := into.Hold()
	if !ok {
		return errEndedProcess
	}
	defer release()
	defer pace.Wide()()
	r, err := s.openReader(ctx, k, from)
	if err != nil {
		return err
	}
	defer r.close()
	if saved, room := r.tree.Pages(), into.Memory().Pages(); saved != room {
		return fmt.Errorf("a memory of %d pages was saved, and the guest has %d", saved, room)
	}
	r.expect(0, hugeAhead, into.Memory())
	var next atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	stretches := stretchesOf(r.tree.Pages())
	for range min(parallel.Workers()+readsAhead, stretches) {
		workers.Go(func() (err error) {
			for stretch := int(next.Add(1)) - 1; stretch < stretches && err == nil; stretch = int(next.Add(1)) - 1 {
				if stretch%hugeAhead == 0 {
					r.expect(stretch+hugeAhead, stretch+2*hugeAhead, into.Memory())
				}
				err = r.load(ctx, stretch, into)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return into.SettleAs(r.tree)
}

// expect tells a memory of each run of stretches, among those from one to another, that are mostly not zeros.
func (r *reader) expect(from, to int, into *memory.Region) {
	for to = min(to, r.tree.Pages()/stretchPages); from < to; from++ {
		first, count := from, 0
		for ; from < to; from++ {
			held := len(r.held(from))
			if 3*held < 2*stretchPages {
				break
			}
			count += held
		}
		if count > 0 {
			into.Expect(page.Number(first*stretchPages), page.Number(from*stretchPages-1), count)
		}
	}
}

func (r *reader) load(ctx context.Context, stretch int, into *machine.Machine) error {
	numbers := r.held(stretch)
	if len(numbers) == 0 {
		return nil
	}
	b := r.fetch(numbers)
	defer b.free()
	if err := cores().Acquire(ctx, 1); err != nil {
		return err
	}
	defer cores().Release(1)
	return into.Place(numbers, r.tree, b.unpack)
}
