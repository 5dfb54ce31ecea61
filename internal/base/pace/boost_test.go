package pace

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAProcessIsBoostedOnlyWhileItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every = 50 * time.Millisecond
		var boosted atomic.Bool
		b := newBooster(every, func(now bool) { require.NotEqual(t, now, boosted.Swap(now)) })
		after := func(wakes int, gap time.Duration) bool {
			for range wakes {
				time.Sleep(gap)
				synctest.Wait()
				b.Awake()
			}
			return boosted.Load()
		}
		require.False(t, after(20, every+lateBy/2))
		require.True(t, after(1, every+lateBy*3/2))
		require.False(t, after(5, every))
		require.True(t, after(1, 10*boostFor), "a long wait is boosted to its end")
		b.Stop()
		time.Sleep(time.Second)
		require.False(t, boosted.Load())
	})
}

func TestABoostReachesEveryThreadAndNoChild(t *testing.T) {
	niceOf := func(id int) int {
		weight, err := unix.Getpriority(unix.PRIO_PROCESS, id)
		require.NoError(t, err)
		return 20 - weight
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	end := Urgent()
	allowed := nice()
	end()

	boostProcess(true)
	require.Equal(t, longestRest, process.rest(0, 1), "bulk work waits")
	child := exec.Command("sleep", "60")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, child.Start())
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	Disinherit(child.Process)
	require.Equal(t, []int{allowed, allowed, usualNice}, []int{nice(), niceOf(os.Getpid()), niceOf(child.Process.Pid)})
	end = Urgent()
	boostProcess(false)
	end()
	require.Zero(t, process.rest(0, 1))
	require.Equal(t, []int{usualNice, usualNice}, []int{nice(), niceOf(os.Getpid())})
}
