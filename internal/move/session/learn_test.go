package session

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

// A copy ahead may have no grant for hours, and the move that is asked for meanwhile must not wait behind it.
func TestLearningWithoutAGrantEndsWithItsCallerOrItsSession(t *testing.T) {
	flow := uplink.New(uplink.Config{Self: "a/1"}).Open("b/1")
	defer flow.Close()
	cause := errors.New("ended")
	ended, end := context.WithCancelCause(t.Context())
	end(cause)
	for _, c := range []struct{ caller, session context.Context }{{ended, t.Context()}, {t.Context(), ended}} {
		s := &Session{ctx: c.session, flow: flow}
		_, err := s.Learn(c.caller, protocol.Trees{protocol.Memory: hashtree.New(1 << 16)}, [protocol.Volumes]page.Hash{protocol.Memory: {1}})
		require.ErrorIs(t, err, cause)
	}
}
