package qemu

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPowerOffIsKnownThoughQEMUIsSlowToExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &emulator{ended: make(chan struct{})}
		time.AfterFunc(5*endTimeout, func() { close(e.ended) })
		require.Equal(t, errPoweredOff, e.explain(fmt.Errorf("QMP stop: %w", io.EOF)))
	})
}
