// Package progress shows a move as it goes, and how it ended.
package progress

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

const (
	barWidth = 20
	// Off a terminal, a line that brings nothing but new figures waits this long.
	plainInterval = 2 * time.Second
	eraseLine     = "\r\x1b[K"
)

// A Display follows one move. On a terminal it redraws a bar, and elsewhere it prints lines.
type Display struct {
	w       io.Writer
	columns func() int // zero if w is not a terminal

	mostLeft uint64 // the bar's full length
	drawn    bool   // the cursor is on the bar's line
	last     *apiv1.Move
	printed  time.Time
}

// New returns a Display that has shown nothing yet.
func New(w io.Writer) *Display {
	return &Display{w: w, columns: func() int {
		f, ok := w.(*os.File)
		if !ok || os.Getenv("TERM") == "dumb" {
			return 0
		}
		columns, _, _ := term.GetSize(int(f.Fd()))
		return columns
	}}
}

// Update shows the move's latest state. Once the move has ended, it only clears the bar.
func (d *Display) Update(m *apiv1.Move) {
	if client.Ended(m) {
		d.Clear()
		return
	}
	d.mostLeft = max(d.mostLeft, m.GetBytesLeft())
	columns := d.columns()
	held := m.GetReason() != "" && m.GetReason() != d.last.GetReason()
	if held {
		d.Clear()
		show.Line(d.w, "held up: %s", m.GetReason())
	}
	if columns > 0 {
		d.draw(m, columns)
	} else if m.GetState() != d.last.GetState() || m.GetRound() != d.last.GetRound() || time.Since(d.printed) >= plainInterval {
		fmt.Fprintln(d.w, figures(m))
		d.printed = time.Now()
	}
	d.last = m
}

// Clear removes the bar, so that other output starts on a clean line.
func (d *Display) Clear() {
	if d.drawn {
		fmt.Fprint(d.w, eraseLine)
		d.drawn = false
	}
}

// draw never reaches the last column, since a line that wraps cannot be redrawn.
func (d *Display) draw(m *apiv1.Move, columns int) {
	line := figures(m)
	if width := min(barWidth, columns-len(line)-len("[]  ")); width > 0 {
		var done int
		if d.mostLeft > 0 {
			done = int(float64(width) * (1 - float64(m.GetBytesLeft())/float64(d.mostLeft)))
		}
		line = "[" + strings.Repeat("=", done) + strings.Repeat(" ", width-done) + "] " + line
	}
	fmt.Fprint(d.w, eraseLine, line[:min(len(line), columns-1)])
	d.drawn = true
}

// figures is plain ASCII.
func figures(m *apiv1.Move) string {
	if m.GetState() == apiv1.MoveState_MOVE_STATE_WAITING && m.GetForecastArrival() != nil {
		return fmt.Sprintf("waiting at place %d for the link; should arrive in %s", m.GetMovesAhead()+1, show.Duration(m.GetForecastArrival()))
	}
	if m.GetState() != apiv1.MoveState_MOVE_STATE_COPYING {
		return show.State(m.GetState())
	}
	return fmt.Sprintf("round %d: %s left, dirty %s/s, forecast freeze %s", m.GetRound(), show.Bytes(m.GetBytesLeft()),
		show.Bytes(m.GetDirtyBytesPerSecond()), cmp.Or(show.Duration(m.GetForecastFreeze()), "unknown"))
}

// Destination returns the node that the move was asked to reach, or else the site.
func Destination(m *apiv1.Move) string { return cmp.Or(m.GetToNode(), m.GetTo()) }

// Arrival prints the figures of a move that arrived: its freeze, and both sides' checksums.
func Arrival(w io.Writer, m *apiv1.Move) {
	took := durationpb.New(m.GetEnded().AsTime().Sub(m.GetRequested().AsTime()))
	show.Line(w, "%s moved from %s to %s in %s", m.GetDesktop(), m.GetFrom(), Destination(m), show.Duration(took))
	source, destination := m.GetSource(), m.GetDestination()
	var rows [][]string
	if spent := TimeSpent(m.GetTimeSpent()); spent != "" {
		rows = [][]string{{"time", spent}}
	}
	show.Table(w, slices.Concat(rows, [][]string{
		{"freeze", show.Duration(m.GetFreeze())},
		{"sent", Sent(m)},
	}, Saved(m.GetBytesSaved()), [][]string{
		{"rounds", fmt.Sprint(m.GetRound())},
		{"memory at source", source.GetMemory()},
		{"memory at destination", destination.GetMemory()},
		{"disk at source", source.GetDisk()},
		{"disk at destination", destination.GetDisk()},
		{"checksums", verdict(m)},
	}))
	for _, warning := range []string{m.GetReason(), Reboot(m)} {
		if warning != "" {
			show.Line(w, "WARNING: %s", warning)
		}
	}
}

// Saved returns a row for the bytes that published images supplied, if they did.
func Saved(bytes uint64) [][]string {
	if bytes == 0 {
		return nil
	}
	return [][]string{{"saved", show.Bytes(bytes) + " by published images, before compression"}}
}

// Reboot says that the desktop lost its memory during the move, if it did.
func Reboot(m *apiv1.Move) string {
	if m.GetReboot() == nil {
		return ""
	}
	return "the desktop rebooted during the move, and lost its memory: " + m.GetReboot().GetCause()
}

// TimeSpent says where time went, and leaves out the parts that are too small to matter. It is empty for nil.
func TimeSpent(t *apiv1.TimeSpent) string {
	var parts []string
	whole := t.GetQueued().AsDuration() + t.GetSending().AsDuration() + t.GetHeld().AsDuration()
	add := func(d *durationpb.Duration, doing, link, cause string) {
		if d.AsDuration() <= whole/100 {
			return
		}
		if cause != "" {
			doing += link + cause
		}
		parts = append(parts, show.Duration(d)+" "+doing)
	}
	add(t.GetQueued(), "queued", " for the link of ", t.GetQueuedAt())
	add(t.GetSending(), "sending", "", "")
	add(t.GetHeld(), "held", ": ", t.GetHeldBy())
	return strings.Join(parts, ", ")
}

func verdict(m *apiv1.Move) string {
	switch source, destination := m.GetSource(), m.GetDestination(); {
	case source.GetMemory() == "" || destination.GetMemory() == "":
		return "not reported"
	case source.GetMemory() != destination.GetMemory() || source.GetDisk() != destination.GetDisk():
		return "DIFFER"
	case !m.GetFullyHashed():
		return "match at the cutover, but the source has not confirmed that by a full hash"
	}
	return "match"
}

// Sent returns what a move has sent, or says that nobody knows.
func Sent(m *apiv1.Move) string {
	return prose.Either(m.GetFiguresUnknown(), "unknown", show.Bytes(m.GetBytesSent()))
}
