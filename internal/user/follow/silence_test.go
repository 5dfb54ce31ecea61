package follow

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestASessionOutlastsADesktopThatIsLostButNotOneThatIsErased(t *testing.T) {
	missing := connect.NewError(connect.CodeNotFound, errors.New("desktop ann does not exist"))
	require.True(t, endsSession(missing))
	lost, err := connect.NewErrorDetail(new(apiv1.LostDesktop))
	require.NoError(t, err)
	missing.AddDetail(lost)
	require.False(t, endsSession(missing))
}
