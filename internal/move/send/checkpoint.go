package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// orCheckpoint returns a refresh's need if that is due, unless it is the checkpoint's turn.
// Otherwise, if a checkpoint is due, it makes that all the transfer's work.
func (t *transfer) orCheckpoint(refresh policy.Need, due bool) (policy.Need, bool) {
	first := t.sender.checkpoints.TakeTurn()
	if t.levelling = false; due && !first {
		return refresh, true
	}
	blocks := t.sender.mirror.BlocksLacking()
	if t.levelling = t.sender.checkpoints.Due(time.Now(), blocks); !t.levelling {
		return refresh, due
	}
	t.plan = plan{made: t.plan.made}
	return t.sender.checkpoints.Need(blocks), true
}

// mostAtOneMoment is how many blocks an off-site copy may hold in RAM. A disk that changes more while those cross the link gets no checkpoint.
const mostAtOneMoment = 64 << 20 / page.Size

// checkpoint ends a session by bringing the standby's disk to one moment of the desktop's, as far as the policy allows (R1).
// It holds up no write: like an export, it sends what differs until one reading has it all.
func (t *transfer) checkpoint(ctx context.Context) error {
	s := t.sender
	blocks, spare := s.mirror.BlocksLacking(), s.checkpoints.Spare(time.Now())
	readings, limit := 1, spare+1
	switch {
	case t.renewing:
		limit = mostAtOneMoment
	case t.levelling:
		readings, limit = 2*blocks/policy.CheckpointBatch+2, policy.CheckpointBatch
		s.checkpoints.Granted(time.Now())
	case blocks > spare || !s.mirror.Covers(protocol.Disk):
		s.checkpoints.Refreshed(time.Now(), blocks)
		return nil
	}
	for range readings {
		if made, err := t.sendMoment(ctx, limit, readings > 1); made || err != nil {
			return err
		}
	}
	if t.renewing {
		s.cover.tried()
	}
	return nil
}

func (t *transfer) sendMoment(ctx context.Context, limit int, partly bool) (made bool, _ error) {
	s := t.sender
	blocks, checkpoint, err := s.mirror.ReadMoment(t.session.Context(), limit, partly)
	if len(blocks) == 0 && checkpoint == nil {
		t.session.Fail(err)
		return false, err
	}
	if t.renewing { // whose bid was for its round
		t.flow.Revise(int64(len(blocks)) * page.Size)
	}
	for ; len(blocks) > policy.CheckpointBatch; blocks = blocks[policy.CheckpointBatch:] {
		if err := t.sendBlocks(ctx, blocks[:policy.CheckpointBatch], protocol.Step{}); err != nil {
			return false, err
		}
	}
	last := protocol.Step{Checkpoint: checkpoint}
	last.Durable = checkpoint != nil && t.goal.duty.on() && (t.renewing || s.cover.awaits(s.to.site, checkpoint.At))
	if err := t.sendBlocks(ctx, blocks, last); err != nil || !last.Durable {
		return checkpoint != nil, err
	}
	if err := t.session.Settle(); err != nil {
		return false, err
	}
	s.cover.made(s.to.site, checkpoint.At)
	return true, nil
}

// sendBlocks adds them to a step, and waits until that has been written.
func (t *transfer) sendBlocks(ctx context.Context, blocks []store.Block, st protocol.Step) error {
	s, piece := t.sender, pace.Begin()
	parcel, err := s.mirror.TakeBlocks(blocks, t.spliceRate(t.levelling))
	if piece.End(); err != nil {
		t.session.Fail(err)
		return err
	}
	if c := st.Checkpoint; c != nil {
		c.Root = s.mirror.Roots()[protocol.Disk]
		s.checkpoints.Made(c.At)
	}
	rate := t.capacity()
	if t.levelling {
		t.flow.Revise(-int64(len(blocks)) * page.Size)
	}
	if err := t.session.Send(func(seq uint64) []byte {
		defer parcel.Release()
		if st.Seq = seq; len(blocks) > 0 {
			st.Batches = []protocol.Batch{{Volume: protocol.Disk, Data: s.mover.encoder.encode(parcel.Pages(), rate, policy.Ordinary)}}
		}
		frame := protocol.Frames.Frame(st)
		t.flow.Revise(int64(len(frame)))
		return frame
	}); err != nil {
		return err
	}
	return t.session.Flush(ctx)
}
