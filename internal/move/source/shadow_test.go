package source

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/standby"
)

func TestTheShadowIsWaitedForOnlyWhileItsDiskIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ails, released atomic.Bool
		s, hang, began := shadow{diskAils: ails.Load}, make(chan struct{}), time.Now()
		time.AfterFunc(time.Minute, func() { ails.Store(true) })
		s.open(func() (*standby.Memory, func()) {
			<-hang
			return new(standby.Memory), func() { released.Store(true) }
		})
		require.WithinRange(t, time.Now(), began.Add(time.Minute), began.Add(time.Minute+doubtDisk))

		content := []byte{1}
		require.Equal(t, []page.Hash{page.Absent}, s.read([]page.Number{7}, func(int) []byte { return content }))
		require.Equal(t, []byte{0}, content)
		require.False(t, s.do(func() { t.Error("a call has followed one that hangs") }))

		close(hang)
		synctest.Wait()
		require.NotNil(t, s.memory.Load())
		require.True(t, s.do(func() {}))
		s.close()
		require.True(t, released.Load())
	})
}
