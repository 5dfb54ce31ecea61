//go:build external

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAGuestFromAnotherAcceleratorIsRefused(t *testing.T) {
	v, _, _ := runningQEMU(t)
	v.pause()
	require.Equal(t, "tcg", v.ranOn.String())

	next := v.successor()
	next.ranOn = platformOf("kvm")
	err := next.Restore(t.Context())
	require.ErrorIs(t, err, guest.ErrUnfit)
	require.ErrorContains(t, err, "it runs under kvm on ")

	next = v.successor()
	next.ranOn = platform{}
	require.NoError(t, next.Restore(t.Context()), "as from the release before")
}
