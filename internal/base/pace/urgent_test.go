package pace

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUrgencyEndsWithItsWorkAndIsKeptToHalfOfTheCores(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	usual := nice()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, min(usual, urgentNice))
	allowed := nice() // without the privilege, that is as it was
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, 0, usual))

	end, other := Urgent(), make(chan int)
	require.Equal(t, allowed, nice())
	go func() { other <- nice() }()
	require.Equal(t, usual, <-other, "other goroutines are not preferred")
	end()
	require.Equal(t, usual, nice())

	for range cap(urgent) {
		urgent <- struct{}{}
		defer func() { <-urgent }()
	}
	defer Urgent()()
	require.Equal(t, usual, nice())
}

func TestMovesCountAsARushOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		Urgent()()
		time.Sleep(rushLasts - time.Millisecond)
		require.True(t, InRush())
		time.Sleep(time.Millisecond)
		require.False(t, InRush())
	})
}
