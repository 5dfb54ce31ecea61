package send

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWaitForCoresKeepsOneReasonUntilItEnds(t *testing.T) {
	var c checker
	var p Progress
	reasonAfter := func(short error) string {
		c.explainWait(&p, short)
		return p.Reason
	}
	require.Equal(t, "it waits for cores: 300ms", reasonAfter(errors.New("300ms")))
	require.Equal(t, "it waits for cores: 300ms", reasonAfter(errors.New("301ms")))
	require.Empty(t, reasonAfter(nil))
	p.Reason = "another"
	require.Equal(t, "another", reasonAfter(nil))
	require.Equal(t, "it waits for cores: 400ms", reasonAfter(errors.New("400ms")))
}
