package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkIsPutOffWhileThereIsAReasonButNotForEver(t *testing.T) {
	const most = time.Minute
	d, began := new(Deferral), time.Now()
	require.False(t, d.Waits(began, false, most))
	require.True(t, d.Waits(began, true, most))
	require.True(t, d.Waits(began.Add(most/2), true, most))
	require.False(t, d.Waits(began.Add(most), true, most))
	require.True(t, d.Waits(began.Add(most+time.Second), true, most))
	require.False(t, d.Waits(began.Add(most+2*time.Second), false, most))
}
