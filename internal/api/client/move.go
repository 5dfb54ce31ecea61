package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// Ended reports whether a move is in a final state.
func Ended(m *apiv1.Move) bool { return m.GetState() >= apiv1.MoveState_MOVE_STATE_ARRIVED }

// FollowMove returns a move once it has ended, in whatever state: a refusal is not an error.
// An empty id means the desktop's latest move. Unless it is nil, update is given every state
// on the way, the last included, and perhaps one twice.
func (c *Client) FollowMove(ctx context.Context, desktop, id string, update func(*apiv1.Move)) (*apiv1.Move, error) {
	var ended *apiv1.Move
	err := c.repeat(ctx, func(progressed func()) error {
		stream, err := c.WatchMove(ctx, &apiv1.WatchMoveRequest{Name: desktop, Id: id})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			progressed()
			move := stream.Msg().GetMove()
			id = move.GetId()
			if update != nil {
				update(move)
			}
			if Ended(move) {
				ended = move
				return nil
			}
		}
		if err := stream.Err(); err != nil {
			return err
		}
		return connect.NewError(connect.CodeUnavailable, errors.New("the node stopped reporting before the move ended"))
	})
	return ended, err
}

// A source has hashAnswerWithin to answer each question, and hashWithin to hash a memory.
const hashAnswerWithin, hashWithin = 3 * time.Second, 2 * time.Minute

// AwaitFullHash gives a move that has arrived the source's full hash of its memory, if the source can still tell.
// The cutover's own checksums would agree on a page that the tracker had missed.
func (c *Client) AwaitFullHash(ctx context.Context, move *apiv1.Move) {
	if move.GetSource() == nil || len(move.GetSourceReplicas()) == 0 {
		return
	}
	question := &apiv1.GetFullHashRequest{Name: move.GetDesktop(), Id: move.GetId(), Node: move.GetSourceReplicas()[0]}
	for began, pending := time.Now(), true; pending && time.Since(began) < hashWithin; {
		brief, cancel := context.WithTimeout(ctx, hashAnswerWithin)
		answer, _ := c.GetFullHash(brief, question) // a move that it fails for is left unconfirmed
		cancel()
		if pending = answer.GetPending(); answer.GetMemory() != "" {
			move.Source.Memory, move.FullyHashed = answer.GetMemory(), true
		}
	}
}
