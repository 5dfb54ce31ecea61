package portable

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestOnlyAUsersConnectFollowsUnasked(t *testing.T) {
	user, _ := pki.NewUserToken(time.Now())
	for flags, want := range map[string][2]bool{"": {true, false}, "--follow": {true, true}, "--follow=false": {false, false}} {
		cmd := newConnectCommand()
		require.NoError(t, cmd.ParseFlags(strings.Fields(flags)))
		require.Equal(t, want, [2]bool{follows(cmd, user), follows(cmd, pki.NewKey().OperatorToken(""))}, flags)
	}
}
