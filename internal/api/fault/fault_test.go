package fault

import (
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestOnlyWhatMayPassIsUnavailable(t *testing.T) {
	require.NoError(t, Passing(nil))
	for err, code := range map[error]connect.Code{
		errors.New("no route to host"):                  connect.CodeUnavailable,
		fmt.Errorf("desktop is %w", ledger.ErrBusy):     connect.CodeUnavailable,
		fmt.Errorf("site %w", ledger.ErrFull):           connect.CodeResourceExhausted,
		fmt.Errorf("boot: %w", new(image.MissingError)): connect.CodeFailedPrecondition,
		Invalid("%w", ledger.ErrBusy):                   connect.CodeInvalidArgument,
	} {
		require.Equal(t, code, connect.CodeOf(Passing(err)), err)
	}
}
