package wan

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/replay"
)

// maxRuns is how many of a peer's restarts are remembered.
const maxRuns = 8

// A replayFilter remembers which of one peer's messages have been seen. It starts empty,
// so a packet that was recorded before this node started can be accepted once more.
type replayFilter struct {
	windows []*window // oldest first
}

// A window covers one run.
type window struct {
	run runID
	replay.Window
}

// admit reports whether the message is new, and makes it old.
func (f *replayFilter) admit(id messageID) bool {
	for _, w := range slices.Backward(f.windows) {
		if w.run == id.run {
			return w.Admit(id.number)
		}
	}
	if len(f.windows) == maxRuns {
		f.windows = slices.Delete(f.windows, 0, 1)
	}
	w := &window{run: id.run}
	f.windows = append(f.windows, w)
	return w.Admit(id.number)
}
