package images

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// spreadGrace is how long an import that has its second copy waits for the site's other sound nodes. Any that is left copies the layer by itself.
	spreadGrace = 5 * time.Second

	// slowDiskPatience is how long an import waits for nodes that it cannot do without, once their disks are known to be slow or to hang.
	slowDiskPatience = 30 * time.Second

	lookAtDisksEvery = 250 * time.Millisecond
)

// neighbours returns the site's other nodes that are up.
func (s *Library) neighbours() []cluster.Node {
	return slices.DeleteFunc(s.Ledger.UpNodes(), func(n cluster.Node) bool { return n == s.Self })
}

// quick returns those of the nodes whose disks are not known to be slow.
func (s *Library) quick(nodes ...cluster.Node) []cluster.Node {
	s.Site.Read(func(state *ledger.State) { nodes = slices.DeleteFunc(slices.Clone(nodes), state.SlowToStore) })
	return nodes
}

// relief returns the neighbour that should take an upload in this node's place, if any.
func (s *Library) relief(neighbours []cluster.Node, bytes int64) (node cluster.Node) {
	s.Site.Read(func(state *ledger.State) { node = state.Relief(s.Self, neighbours, bytes) })
	return node
}

// taker is relief among the neighbours that can begin the import. The ledger may not know that a disk refuses new files.
func (s *Library) taker(ctx context.Context, header *apiv1.ImportImageRequest) cluster.Node {
	for left := s.neighbours(); ; {
		node := s.relief(left, int64(header.GetHeader().GetSizeBytes()))
		if node == "" {
			return ""
		}
		err := s.tryUpload(ctx, node, header)
		if err == nil {
			return node
		}
		s.Log.Warn("a node could not begin an import", "image", header.GetHeader().GetName(), "node", node, "error", err)
		left = slices.DeleteFunc(left, func(n cluster.Node) bool { return n == node })
	}
}

// tryUpload sends a node an import's header alone, since the data can be read only once.
// One that has begun the layer then finds fault with the caller, and keeps nothing.
func (s *Library) tryUpload(ctx context.Context, node cluster.Node, header *apiv1.ImportImageRequest) error {
	return s.Fleet.Pass(ctx, node, func(ctx context.Context, p fleet.Peer) error {
		onward, err := p.ImportImage(ctx)
		if err != nil {
			return err
		}
		_ = onward.Send(header) // the answer says why it failed
		if _, err = onward.CloseAndReceive(); connect.CodeOf(err) == connect.CodeInvalidArgument {
			return nil
		}
		return err
	})
}

// passUpload has another node take an import.
func (s *Library) passUpload(ctx context.Context, node cluster.Node, stream *upload) (answer *apiv1.ImportImageResponse, err error) {
	err = s.Fleet.Pass(ctx, node, func(ctx context.Context, p fleet.Peer) error {
		onward, err := p.ImportImage(ctx)
		if err != nil {
			return err
		}
		for err = onward.Send(stream.Msg()); err == nil && !stream.Msg().GetEnd() && stream.Receive(); {
			err = onward.Send(stream.Msg())
		}
		var refusal error
		if answer, refusal = onward.CloseAndReceive(); errors.Is(err, io.EOF) { // it has answered early
			return refusal
		}
		return cmp.Or(stream.Err(), err, refusal)
	})
	return answer, err
}

// Spread has the site's other nodes that are up fetch an image's layers. It fails unless one of them has.
func (s *Library) Spread(ctx context.Context, q *apiv1.StackImageRequest) error {
	left := s.neighbours()
	if len(left) == 0 {
		return cmp.Or(s.Ledger.Current(), fmt.Errorf("image %s needs a second copy, and site %s %w", q.GetName(), s.Self.Site(), ledger.ErrDegraded))
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan fleet.Result[cluster.Node], len(left))
	for _, node := range left {
		fetching.Go(func() {
			_, err := fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.StackImage, q, auth.FetchHeader)
			ended <- fleet.Result[cluster.Node]{Value: node, Err: err}
		})
	}
	var copied time.Time
	var failure error
	for hopeful := time.Now(); len(left) > 0 && time.Since(hopeful) < slowDiskPatience; {
		select {
		case r := <-ended:
			left = slices.DeleteFunc(left, func(n cluster.Node) bool { return n == r.Value })
			if failure = cmp.Or(failure, r.Err); r.Err != nil {
				s.Log.Warn("a node did not fetch an imported image", "image", q.GetName(), "node", r.Value, "error", r.Err)
			} else if copied.IsZero() {
				copied = time.Now()
			}
		case <-time.After(lookAtDisksEvery):
		}
		if sound := len(s.quick(left...)) > 0; !copied.IsZero() && (!sound || time.Since(copied) > spreadGrace) {
			return nil
		} else if sound {
			hopeful = time.Now()
		}
	}
	failure = cmp.Or(failure, fault.Unavailable("the disks of %s are slow", prose.Enumerate(left)))
	return fault.Errorf(connect.CodeOf(failure), "image %s was not named, because no second node took a copy: %s", q.GetName(), client.Message(failure))
}
