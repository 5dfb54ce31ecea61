//go:build external

package doctor

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFirmwareThatIsInstalledButDoesNotStartFails(t *testing.T) {
	found := uefi(func() error { return errors.New("its TPM has ended") })
	require.Equal(t, Fail, found.Level)
	require.Contains(t, found.Detail, "its TPM has ended")
}
