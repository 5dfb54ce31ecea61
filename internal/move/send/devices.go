package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// answerWithin is how long a transfer waits for an emulator, and hungAfter how long a move does.
const answerWithin, hungAfter = 5 * time.Second, 3 * answerWithin

var errHung = errors.New("the guest's emulator does not answer")

// checkpoint has an emulator save its devices into memory, once there is a session to send them in.
func (m *migration) checkpoint(ctx context.Context) error {
	began, s := time.Now(), m.transfer.sender
	machine := s.source.Guest()
	if machine.Emulator() == nil || m.transfer.session == nil || !m.policy.WantsCheckpoint(began) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, answerWithin, errHung)
	defer cancel()
	err := machine.Stoppable()
	if err == nil {
		err = machine.Emulator().Checkpoint(ctx)
	}
	if errors.Is(err, errHung) {
		s.mover.cfg.Site.Do(func() {
			if s.mover.cfg.Site.Agent.Hosting(s.source.Record.Name).Running { // with no lease it is meant to stand still
				s.unanswered += answerWithin
			}
		})
		if s.unanswered >= hungAfter {
			s.unanswered = 0
			m.stopped(hungAfter, errHung.Error())
			return protocol.Refuse("%v; 'driftdesk desktop stop --force' ends it", err)
		}
		return fmt.Errorf("%w within %v", err, answerWithin)
	}
	took, waited := cmp.Or(machine.Emulator().LastStop(), time.Since(began)), s.unanswered
	switch s.unanswered = 0; {
	case errors.Is(err, guest.ErrDiskBusy):
		m.putOff(err)
	case err != nil:
		return err
	default:
		m.policy.Checkpointed(time.Now(), took)
		own := min(took, time.Since(began)) // without a stop that an earlier move left unfinished
		s.tracker.update(func(p *Progress) { p.longestSave = max(p.longestSave, waited+own) })
		m.stopped(waited+took, "a move had its devices saved")
	}
	return nil
}

// errIfFenced holds the move of a guest whose emulator is stopped for want of a site lease, and so cannot save its devices.
func (m *migration) errIfFenced() (err error) {
	s := m.transfer.sender
	if machine := s.source.Guest(); machine == nil || machine.Emulator() == nil {
		return nil
	}
	s.mover.cfg.Site.Read(func(state *ledger.State) {
		if d := state.Desktop(s.source.Record.Name); s.mover.cfg.Site.Agent.CutOff(d) || state.Stilled(d) {
			err = protocol.Refusal{Held: true, Reason: "a virtual machine cannot save its devices while it waits for word from other sites: see 'driftdesk status'"}
		}
	})
	return err
}

// putOff notes why the guest cannot be stopped just now.
func (m *migration) putOff(why error) {
	m.policy.CheckpointPutOff(time.Now(), why)
	m.transfer.sender.tracker.update(func(p *Progress) { p.Reason = why.Error() })
}

// stopped records a stop of the guest, if it broke the limit.
func (m *migration) stopped(length time.Duration, cause string) {
	if s := m.transfer.sender; length > 2*policy.ReadyDeadline {
		s.mover.cfg.Site.Do(func() { s.mover.cfg.Site.Agent.RecordStop(s.source.Record.Name, length, cause) })
	}
}
