package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

func (n *node) logger() *slog.Logger {
	if n.w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{n}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logWriter struct{ *node }

func (l logWriter) Write(line []byte) (int, error) {
	l.w.logf(l.node, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}

// traceMessage shows a message as it is sent, unless it is one of those that never cease.
func (w *world) traceMessage(p packet) {
	if w.trace == nil || renewsLease(p.msg) {
		return
	}
	var text string
	switch msg := p.msg.(type) {
	case consensus.Raft, site.Heartbeat, health.Ping, health.Pong, logbook.Entered:
		return
	case consensus.Standing, consensus.Reset:
	case replica.Append:
		text = fmt.Sprint(msg.Session, msg.Seq, len(msg.Blocks), msg.Position)
	case replica.Probed:
		text = fmt.Sprint(msg.Session, msg.Step)
	default:
		text = fmt.Sprint(msg)
	}
	w.logf(p.from.Node, "  -> %s %T %.100s", p.to, p.msg, text)
}

func (w *world) traceRecord(by *daemon, d *ledger.Desktop) {
	if w.trace == nil {
		return
	}
	text := fmt.Sprintf("%s at %s, epoch %d of %d", [...]string{"unknown", "resident", "away", "deleted"}[d.Presence], d.Site, d.Epoch, d.Highest)
	note := func(shown bool, format string, args ...any) {
		if shown {
			text += ", " + fmt.Sprintf(format, args...)
		}
	}
	note(d.Replicas != nil, "host %v, term %v, replicas %v", d.Host, d.Term, d.Replicas)
	note(d.Joining != "", "%s joins for %q", d.Joining, d.Leaving)
	note(d.Revoked, "revoked")
	note(d.Deletion != nil, "restorable")
	note(d.Stopped, "stopped")
	note(d.Dozing(), "dozing")
	note(d.Save != nil, "saved")
	note(len(d.Bed.Holders) > 0, "bed %v", d.Bed.Holders)
	note(d.Presence == ledger.Resident && !d.Started, "not started")
	if a := d.Attempt; a != nil {
		note(true, "attempt %d from %s to %s %v", a.Epoch, a.From.Node, a.To, a.Replicas)
		note(a.Revoked, "its host revoked")
	}
	if m := d.Pending(); m != nil {
		note(true, "moving to %s %s", m.To, m.ToNode)
	}
	note(len(d.Owed)+len(d.Tell) > 0, "owes %v, tells %v", d.Owed, d.Tell)
	w.logf(by.node, "ledger %d: %s (%s) %s", by.agent.State().Index, d.Name, d.Spec.ID, text)
}
