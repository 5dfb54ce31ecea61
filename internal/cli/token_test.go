package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestASuspendedTokenIsNotListedAsLive(t *testing.T) {
	for want, token := range map[string]*apiv1.Token{
		"live":      {State: apiv1.TokenState_TOKEN_STATE_LIVE},
		"suspended": {State: apiv1.TokenState_TOKEN_STATE_LIVE, Suspended: true},
		"revoked":   {State: apiv1.TokenState_TOKEN_STATE_REVOKED, Suspended: true},
	} {
		var out strings.Builder
		token.Id, token.User = "t", "ann"
		printTokens(&out, []*apiv1.Token{token})
		require.Regexp(t, "t +ann +"+want+" ", out.String())
	}
}
