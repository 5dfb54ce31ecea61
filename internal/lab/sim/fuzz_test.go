package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// overhear plays a desktop's creation and move, always alike, and shows each message between agents to a tap.
func overhear(hear func(w *world, nth uint16, p packet) (lose bool)) error {
	return simulate(1, nil, func(w *world) {
		var nth uint16
		w.net.listen(func(p packet) bool {
			switch p.msg.(type) {
			case transferMessage, consensus.Raft: // Raft stops on purpose at a message that contradicts its log
				return false
			}
			nth++
			return hear(w, nth, p)
		})
		w.build(config{sites: []int{3, 3}, failoverAfter: shortFailover, think: 200 * time.Millisecond})
		w.rest()
		s := stage{w, w.create("ann", "a")}
		s.rest()
		require.NoError(s, s.wait(s.d.move("b")))
		s.runsOn("b", 2*soon)
		s.keepsWriting(soon) // which is many times its thinking
	})
}

// FuzzAgent puts other bytes in the place of one message. A node that lies can spoil a run, but must crash no other.
func FuzzAgent(f *testing.F) {
	seen := map[string]bool{}
	require.NoError(f, overhear(func(_ *world, nth uint16, p packet) bool {
		if kind := fmt.Sprintf("%T", p.msg); !seen[kind] {
			seen[kind] = true
			f.Add(nth, site.Messages.Append(nil, p.msg))
		}
		return false
	}))
	f.Fuzz(func(t *testing.T, victim uint16, data []byte) {
		msg, err := site.Messages.Decode(data)
		if _, raft := msg.(consensus.Raft); err != nil || raft {
			return
		}
		err = overhear(func(w *world, nth uint16, p packet) bool {
			if nth == victim {
				w.after(0, func() { w.net.deliver(packet{p.from, p.to, msg}) })
			}
			return nth == victim
		})
		require.False(t, errors.Is(err, errPanic), "%v", err)
	})
}
