package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestATokenThatAnyDesktopHasAsRevokedIsListedSo(t *testing.T) {
	const live, revoked = apiv1.TokenState_TOKEN_STATE_LIVE, apiv1.TokenState_TOKEN_STATE_REVOKED
	listing := func(desktop string, state apiv1.TokenState) *apiv1.Desktop {
		return &apiv1.Desktop{Name: desktop, Tokens: []*apiv1.Token{{Id: "t", User: "ann", State: state, Desktops: []string{desktop}}}}
	}
	tokens := tokensOf([]*apiv1.Desktop{listing("a", live), listing("b", revoked), listing("b", live)})
	require.Len(t, tokens, 1)
	require.Equal(t, revoked, tokens[0].GetState())
	require.Equal(t, []string{"a", "b"}, tokens[0].GetDesktops())
}

func TestATokenThatAnySiteHasSuspendedIsListedSo(t *testing.T) {
	for _, sites := range [][2]bool{{false, false}, {false, true}, {true, false}} {
		tokens := tokensOf(nil, &apiv1.Token{Id: "t", Suspended: sites[0]}, &apiv1.Token{Id: "t", Suspended: sites[1]})
		require.Equal(t, sites[0] || sites[1], tokens[0].GetSuspended(), sites)
	}
}
