package demo

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// A trip is one move, as the cluster and the client saw it.
type trip struct {
	move          *apiv1.Move
	before, after time.Duration // round trips to the desktop
	freeze        time.Duration // the longest that the client heard nothing, from the request on
}

func (t trip) String() string {
	return fmt.Sprintf("the round trip went from %s to %s, with a freeze of %s", length(t.before), length(t.after), length(t.freeze))
}

func length(d time.Duration) string { return show.Duration(durationpb.New(d)) }

// compare returns a table of two trips. It fails unless both sides of each move gave the same checksums.
func compare(first, back trip) (string, error) {
	rows := [][]string{{" ", "FIRST VISIT", "RETURN"}, {"move"}, {"round trip before"}, {"round trip after"}, {"freeze that the client saw"}, {"sent"}, {"time to arrive"}}
	for _, t := range []trip{first, back} {
		m := t.move
		if m.GetSource().GetMemory() == "" || !proto.Equal(m.GetSource(), m.GetDestination()) {
			return "", fmt.Errorf("the move to %s has the checksums {%v} at its source and {%v} at its destination", m.GetTo(), m.GetSource(), m.GetDestination())
		}
		for i, cell := range []string{
			m.GetFrom() + " to " + m.GetTo(), length(t.before), length(t.after), length(t.freeze),
			show.Bytes(m.GetBytesSent()), length(m.GetEnded().AsTime().Sub(m.GetRequested().AsTime())),
		} {
			rows[1+i] = append(rows[1+i], cell)
		}
	}
	var table strings.Builder
	show.Table(&table, rows)
	return table.String(), nil
}
