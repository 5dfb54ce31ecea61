package api

import (
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/fault"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestABootThatWaitsForRoomIsNoRefusal(t *testing.T) {
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(fault.Coded(new(server).errNotBooted("d", syscall.ENOSPC))))
}
