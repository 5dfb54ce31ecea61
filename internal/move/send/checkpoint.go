package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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
	t.uncovered = nil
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
	if made = checkpoint != nil; made && s.mustCover(checkpoint) {
		if t.uncovered, checkpoint = checkpoint, nil; len(blocks) == 0 {
			return true, nil
		}
	}
	return made, t.sendLast(ctx, blocks, checkpoint)
}

// sendLast sends the last blocks of a reading, with its checkpoint if it has one. An off-site copy goes on record once that is durable.
func (t *transfer) sendLast(ctx context.Context, blocks []store.Block, c *ledger.Checkpoint) error {
	s, last := t.sender, protocol.Step{Checkpoint: c}
	last.Durable = c != nil && t.goal.duty.on() && (t.renewing || s.cover.awaits(s.to.site, c.At))
	if err := t.sendBlocks(ctx, blocks, last); err != nil || !last.Durable {
		return err
	}
	if err := t.session.Settle(); err != nil {
		return err
	}
	s.cover.made(s.to.site, c.At)
	return nil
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

// mustCover reports whether a restore of this site to before the checkpoint could pass its witnesses unnoticed (W2).
func (s *sender) mustCover(c *ledger.Checkpoint) (must bool) {
	if c.Disk.At != s.covered {
		s.mover.cfg.Site.Do(func() { must = s.mover.cfg.Site.Agent.Directory().HasWitnesses() })
	}
	return must
}

// sendCovered sends the checkpoint that waits, if any, once the witnesses have covered it. The link is left to others meanwhile.
func (t *transfer) sendCovered(ctx context.Context) error {
	s, c := t.sender, t.uncovered
	if t.uncovered = nil; c == nil {
		return nil
	}
	site := s.mover.cfg.Site
	covered, err := loop.Await(ctx, site.Real, func(done func(bool, error)) {
		site.Agent.Directory().Cover(func(covered bool) { done(covered, nil) })
	})
	if !covered {
		if t.renewing {
			s.cover.tried()
		}
		return err
	}
	s.covered = c.Disk.At
	return t.sendLast(ctx, nil, c)
}
