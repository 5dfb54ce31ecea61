package drains

import (
	"context"
	"sync"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
)

// A weigher says, with Done, Obstacles and Cautions, whether a site whose desktops have left has the last copy of one kind of thing.
type weigher func(context.Context, *apiv1.Drain) *apiv1.Drain

func (s *Drainer) weighers() map[*inventory.Kind]weigher {
	listed := func(context.Context, *apiv1.Drain) *apiv1.Drain { return &apiv1.Drain{Done: true} } // the ledger lists them, so describeDrain has weighed them
	return map[*inventory.Kind]weigher{
		inventory.Disks: listed, inventory.Aside: listed, inventory.Saves: listed,
		inventory.Snapshots: s.weighSnapshots,
		inventory.Layers: func(ctx context.Context, _ *apiv1.Drain) *apiv1.Drain {
			verdict := &apiv1.Drain{Done: true}
			s.Images.WeighLastCopies(ctx, verdict)
			return verdict
		},
	}
}

// weighKinds adds to a site's drain what each kind has to say. One that has no weigher holds it up.
func weighKinds(ctx context.Context, drain *apiv1.Drain, weighers map[*inventory.Kind]weigher) {
	verdicts := make([]*apiv1.Drain, len(inventory.Kinds))
	var weighing sync.WaitGroup
	for i, kind := range inventory.Kinds {
		if weigh := weighers[kind]; weigh != nil {
			weighing.Go(func() { verdicts[i] = weigh(ctx, drain) })
		} else if verdicts[i] = (&apiv1.Drain{Done: !kind.Sole}); kind.Sole {
			verdicts[i].Obstacles = []string{"it is not known whether this site has the last copies of " + kind.Name}
		}
	}
	weighing.Wait()
	for _, v := range verdicts {
		drain.Done = drain.GetDone() && v.GetDone()
		drain.Obstacles, drain.Cautions = append(drain.Obstacles, v.GetObstacles()...), append(drain.Cautions, v.GetCautions()...)
	}
}
