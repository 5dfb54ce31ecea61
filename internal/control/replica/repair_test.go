package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// timers keeps what is to be called later.
type timers struct {
	loop.Loop
	due []func()
}

func (l *timers) After(_ time.Duration, f func()) { l.due = append(l.due, f) }

// A read that began before a lost block was replaced starts another repair, which ends once it sees the new block.
// An idle desktop has nothing else that would make its host look again.
func TestAHostLooksAgainAtALostBlockThatWasStillUnderRepair(t *testing.T) {
	rot, later, changes := store.RotError{Number: 2}, new(timers), 0
	r := &Replica{cfg: Config{Loop: later, Changed: func() { changes++ }}, tree: new(hashtree.Tree), repairs: map[page.Number]*repair{rot.Number: {}}}
	require.True(t, r.Usable())
	require.False(t, r.Mended(rot))
	require.False(t, r.Mended(rot))
	r.endRepair(rot.Number)(nil)
	for _, f := range later.due {
		f()
	}
	require.Equal(t, 1, changes)
}
