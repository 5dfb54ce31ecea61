package depot

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const restock = 5 * time.Second

// A Stock gets layers ahead of need, so that neither a failover nor a move has to wait for them.
type Stock struct {
	depot *Depot
	read  func(f func(*ledger.State)) bool
	log   *slog.Logger
	wake  chan struct{}

	mu     sync.Mutex
	wanted map[page.Hash][]page.Hash // by top layer
}

// NewStock returns a stock that does nothing until it is run. Its read is as in Care.
func NewStock(d *Depot, read func(f func(*ledger.State)) bool, log *slog.Logger) *Stock {
	return &Stock{depot: d, read: read, log: log, wake: make(chan struct{}, 1), wanted: map[page.Hash][]page.Hash{}}
}

// Want asks for an image's layers. It does not block. Asking again is cheap, and finds a layer that has since been lost.
func (s *Stock) Want(layers []page.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(layers) == 0 {
		return
	}
	s.wanted[layers[len(layers)-1]] = layers
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run verifies the layers that the node has, and then gets those that are wanted, until ctx ends.
func (s *Stock) Run(ctx context.Context) error {
	ctx = image.Unhurried(ctx)
	held, err := s.depot.List()
	if err != nil {
		return err
	}
	for _, layer := range held {
		if err := s.depot.Verify(ctx, layer); err != nil && ctx.Err() == nil {
			s.log.Error("a layer is bad, and will be fetched when it is needed or scrubbed", "error", err)
		}
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.wake:
		}
		s.mu.Lock()
		wanted := s.wanted
		s.wanted = map[page.Hash][]page.Hash{}
		s.mu.Unlock()
		missing := false
		for _, layers := range wanted {
			if err := s.get(ctx, layers); err != nil && ctx.Err() == nil {
				s.log.Error("cannot get a layer that this node may need", "error", err)
				s.Want(layers)
				missing = true
			}
		}
		if missing {
			_ = clock.Sleep(ctx, restock) // the loop sees the end of ctx
		}
	}
}

// get fetches nothing that the site has stopped needing, which could bring back a layer that has been erased.
func (s *Stock) get(ctx context.Context, layers []page.Hash) error {
	defer s.depot.Hold(layers...)()
	if top, needed := layers[len(layers)-1], true; !s.depot.Has(top) {
		if s.read(func(state *ledger.State) { needed = state.Needed()[top] }); !needed {
			return nil
		}
	}
	_, err := s.depot.Image(ctx, layers)
	return err
}
