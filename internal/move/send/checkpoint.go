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

// checkpoint ends a session by bringing the standby's disk to one moment of the desktop's, as far as the policy allows (R1).
// It holds up no write: like an export, it sends what differs until one batch has it all.
func (t *transfer) checkpoint(ctx context.Context) error {
	s := t.sender
	t.uncovered = nil
	blocks, spare := s.mirror.BlocksLacking(), s.checkpoints.Spare(time.Now())
	batches, limit := 1, spare+1
	if t.levelling {
		batches, limit = 2*blocks/policy.CheckpointBatch+2, policy.CheckpointBatch
		s.checkpoints.Granted(time.Now())
	} else if blocks > spare || !s.mirror.Covers(protocol.Disk) {
		s.checkpoints.Refreshed(time.Now(), blocks)
		return nil
	}
	for made := false; !made && batches > 0; batches-- {
		var err error
		if made, err = t.sendMoment(limit); err != nil {
			t.session.Fail(err) // the mirror may be ahead of the stream
			return err
		}
		if err := t.session.Flush(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *transfer) sendMoment(limit int) (made bool, _ error) {
	defer pace.Begin().End()
	s := t.sender
	parcel, checkpoint, err := s.mirror.TakeMoment(t.session.Context(), limit, t.levelling)
	if parcel == nil {
		return false, err
	}
	if made = checkpoint != nil; made && s.mustCover(checkpoint) {
		t.uncovered, checkpoint = checkpoint, nil
	} else if made {
		s.checkpoints.Made(checkpoint.At)
	}
	rate := t.capacity()
	if t.levelling {
		t.flow.Revise(-int64(len(parcel.Pages())) * page.Size)
	}
	return made, t.session.Send(func(seq uint64) []byte {
		defer parcel.Release()
		st := protocol.Step{Seq: seq, Checkpoint: checkpoint}
		if pages := parcel.Pages(); len(pages) > 0 {
			st.Batches = []protocol.Batch{{Volume: protocol.Disk, Data: s.mover.encoder.encode(pages, rate, policy.Ordinary)}}
		}
		frame := protocol.Frames.Frame(st)
		t.flow.Revise(int64(len(frame)))
		return frame
	})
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
		return err
	}
	s.covered = c.Disk.At
	s.checkpoints.Made(c.At)
	return t.session.Send(func(seq uint64) []byte {
		frame := protocol.Frames.Frame(protocol.Step{Seq: seq, Checkpoint: c})
		t.flow.Revise(int64(len(frame)))
		return frame
	})
}
