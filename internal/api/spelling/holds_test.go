package spelling

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestANameIsHeldInOneLetterCaseAtATime(t *testing.T) {
	var h holds
	take := func(kind, name string) func() {
		release, err := h.take(&apiv1.HoldNameRequest{Kind: kind, Name: name})
		require.NoError(t, err)
		return release
	}
	take("user", "Desk")
	for _, release := range []func(){take("desktop", "desk"), take("desktop", "desk")} {
		_, err := h.take(&apiv1.HoldNameRequest{Kind: "desktop", Name: "Desk"})
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		release()
	}
	take("desktop", "Desk")
}
