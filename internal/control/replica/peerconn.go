package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	nudgeAfter  = 50 * time.Millisecond // without an answer, at first
	nudgeAtMost = 400 * time.Millisecond
	giveUpAfter = 2 * time.Second
	copyBatch   = 256 // blocks

	// unreadableRepairs fail in a row before a standby is given up for errors of its disk, which may pass.
	unreadableRepairs = 12
)

// MaxBacklog is the most bytes that a peer may leave unacknowledged. One that falls further behind starts again.
const MaxBacklog = 32 << 20

type phase uint8

const (
	probing   phase = iota // asking for the peer's root
	copying                // finding and sending the blocks that differ; writes go without a position
	streaming              // writes go with their positions
	closed
)

// A peerConn is a writer's end of its sessions with one peer.
type peerConn struct {
	w        *Writer
	peer     Peer
	alarm    *loop.Alarm
	synced   store.Position // at the peer, in this term
	unmended int            // repairs in a row that have failed
	relist   clock.Time     // not before

	// unanswered is when the first message was sent since the peer last answered any, in whichever session, or zero.
	unanswered clock.Time

	stream
}

// A stream is the state of one session.
type stream struct {
	session Session
	phase   phase
	heard   clock.Time // from the peer, or when it was first owed an answer
	nudged  clock.Time

	deferred bool // the peer has said Busy

	found   store.Position // the peer's, as the session began
	probe   *Probe         // unanswered
	descent *hashtree.Descent
	ours    *hashtree.Tree
	written map[page.Number]bool // since ours was taken, so the peer has been sent them

	seq     uint64
	unacked []sent
	backlog int
	whole   bool // the peer has acknowledged a position
}

type sent struct {
	size     int
	position *store.Position
	done     func()
}

func newPeerConn(w *Writer, p Peer) *peerConn {
	l := &peerConn{w: w, peer: p}
	l.alarm = loop.NewAlarm(w.r.cfg.Loop, l.nudge)
	l.start()
	return l
}

func (l *peerConn) now() clock.Time { return l.w.r.cfg.Loop.Now() }
func (l *peerConn) inStep() bool    { return l.phase == streaming && l.whole }

func (l *peerConn) answering() bool {
	return !l.owed() || l.now().Sub(l.heard) < nudgeAtMost
}

func (l *peerConn) close() {
	unacked := l.unacked
	l.stream = stream{phase: closed}
	for _, s := range unacked {
		if s.done != nil {
			s.done()
		}
	}
}

func (l *peerConn) start() {
	l.w.sessions++
	l.stream = stream{session: Session{l.w.r.cfg.Desktop, l.w.role.Term, l.w.sessions}}
	l.ask(0, nil)
}

func (l *peerConn) restart() {
	l.close()
	l.start()
	l.w.advance()
	l.w.r.cfg.Changed()
}

// inSession returns f as it runs only while the present session lasts.
func (l *peerConn) inSession(f func()) func() {
	session := l.session
	return func() {
		if l.session == session {
			f()
		}
	}
}

func (l *peerConn) owed() bool { return l.probe != nil || len(l.unacked) > 0 }

func (l *peerConn) send(msg any) {
	if !l.owed() {
		l.heard = l.now()
	}
	l.nudged, l.unanswered = l.now(), cmp.Or(l.unanswered, l.now())
	l.alarm.In(nudgeAfter)
	l.w.r.cfg.Send(l.peer.Member.Node, msg)
}

// nudge repeats a Probe, or sends an empty Append so that the peer notices what it has missed.
func (l *peerConn) nudge() {
	if !l.owed() {
		return
	}
	silent := l.now().Sub(l.heard)
	due := max(l.nudged, l.heard).Add(min(max(nudgeAfter, l.nudged.Sub(l.heard)), nudgeAtMost))
	switch {
	case l.now() < due:
		l.alarm.By(due)
	case l.phase != probing && silent > giveUpAfter:
		l.restart()
	case l.probe != nil:
		if l.send(*l.probe); l.now().Sub(l.unanswered) > giveUpAfter {
			l.w.r.cfg.Changed()
		}
	default:
		l.append(nil, false, nil)
	}
}

func (l *peerConn) ask(step int, branches []hashtree.Branch) {
	probe := Probe{l.session, step, branches}
	l.send(probe)
	l.probe = &probe
}

func (l *peerConn) probed(p Probed) {
	if l.probe == nil || p.Step != l.probe.Step {
		return
	}
	l.probe, l.heard = nil, l.now()
	switch r := l.w.r; {
	case l.w.outrunBy(l.peer, p.Position):
		r.cfg.Log.Error("this node's copy of the disk has lost writes that a peer has", "peer", l.peer.Member.Node)
		r.damaged = true
		r.Resign()
		r.cfg.Changed()
	case l.phase == probing:
		l.phase, l.written, l.found = copying, map[page.Number]bool{}, p.Position
		l.w.r.show(l.inSession(func() {
			l.ours = l.w.r.Tree()
			l.descent = hashtree.NewDescent(l.ours, p.Root)
			l.descend(1)
		}))
	case l.descent.Answer(p.Children) == nil:
		l.descend(p.Step + 1)
	default:
		l.restart()
	}
}

func (l *peerConn) descend(step int) {
	if branches := l.descent.Next(maxBranches); len(branches) > 0 {
		l.ask(step, branches)
		return
	}
	ours, theirs := l.ours, l.descent.Tree()
	l.ours, l.descent = nil, nil
	if ours.Root() == theirs.Root() {
		l.copy(nil)
		return
	}
	var differing []page.Number
	l.w.r.cfg.Loop.Go(func() { differing = slices.Collect(hashtree.Diff(ours, theirs)) }, l.inSession(func() { l.copy(differing) }))
}

// copy sends the given blocks a batch at a time, and then the position.
func (l *peerConn) copy(todo []page.Number) {
	if len(todo) == 0 {
		l.phase, l.written = streaming, nil
		l.append(nil, false, nil)
		return
	}
	r, session, batch := l.w.r, l.session, todo[:min(len(todo), copyBatch)]
	again := l.inSession(func() { l.copy(todo) })
	r.cfg.Copies.acquire(l.w.urgent, func(release func()) {
		var blocks []store.Block
		var err error
		r.cfg.Loop.Go(func() { blocks, err = r.Store().Get(batch) }, func() {
			if l.session == session && err == nil {
				l.append(slices.DeleteFunc(blocks, func(b store.Block) bool { return l.written[b.Number] }), false, release)
				l.copy(todo[len(batch):])
				return
			}
			release()
			if rot, ok := errors.AsType[*store.RotError](err); ok && l.session == session {
				unreadable := errors.Is(err, store.ErrUnreadable)
				r.Repair(rot, func(err error) {
					if l.unmended++; err == nil {
						l.unmended = 0
					}
					if errors.Is(err, rot) && l.w.role.Standby && r.writer == l.w && (!unreadable || l.unmended >= unreadableRepairs) {
						r.damaged = true // a standby can be sent again
						r.cfg.Changed()
					}
					if l.session == session && errors.Is(err, rot) && l.excuse(*rot) {
						todo = slices.DeleteFunc(todo, func(n page.Number) bool { return n == rot.Number })
					}
					if r.Usable() {
						again()
					} else {
						r.cfg.Loop.After(retryDisk, again)
					}
				})
			} else {
				r.cfg.Loop.After(retryDisk, again)
			}
		})
	})
}

// excuse sends a peer a block as rotten, so that writes to others need not wait for the node that may still have it (D5).
// It is not for a peer that would take that node's place, or whose own version can still take the rotten one's.
func (l *peerConn) excuse(rot store.RotError) bool {
	w := l.w
	if w.role.Standby || !w.shared && l.found.Compare(w.base) >= 0 || l.peer.Replaces != l.peer.Member.Node || !w.r.cfg.Excuses() {
		return false
	}
	if !w.shared {
		w.unshown = append(w.unshown, rot)
	}
	if !l.written[rot.Number] {
		l.w.excused = append(l.w.excused, rot)
		l.append([]store.Block{store.Rotten(rot)}, false, nil)
	}
	return true
}

// forward passes on the writer's latest write.
func (l *peerConn) forward(blocks []store.Block, more bool) {
	switch {
	case l.phase == probing:
		return
	case l.backlog > MaxBacklog:
		l.close()
		l.start()
		return
	case l.phase == copying:
		for _, b := range blocks {
			l.written[b.Number] = true
		}
	}
	l.append(blocks, more, nil)
}

// append sends blocks, and calls done once they are acknowledged or the session has ended.
func (l *peerConn) append(blocks []store.Block, more bool, done func()) {
	s := sent{size: sizeOf(blocks), done: done}
	if l.phase == streaming {
		s.position, l.w.shared = new(l.w.position), true
	}
	l.seq++
	l.send(Append{l.session, l.seq, blocks, s.position, more, l.w.role.Branch})
	l.unacked, l.backlog = append(l.unacked, s), l.backlog+s.size
}

func (l *peerConn) appended(seq uint64) {
	was := l.inStep()
	for len(l.unacked) > 0 && l.seq-uint64(len(l.unacked)) < seq {
		s := l.unacked[0]
		l.unacked, l.backlog, l.heard = l.unacked[1:], l.backlog-s.size, l.now()
		if s.position != nil {
			l.synced, l.whole = *s.position, true
		}
		if s.done != nil {
			s.done()
		}
	}
	l.w.advance()
	if !was {
		l.w.r.cfg.Changed()
	}
}
