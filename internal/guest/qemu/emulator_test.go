package qemu

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A save ends on QEMU's word and on nothing else, and leaves the next one nothing of its own.
func TestASaveThatFailsLeavesNothingForTheNext(t *testing.T) {
	ours, file, err := socket.Pair()
	require.NoError(t, err)
	defer ours.Close()
	theirs, err := net.FileConn(file)
	require.NoError(t, errors.Join(err, file.Close()))
	require.NoError(t, theirs.SetDeadline(time.Now().Add(time.Minute))) // which ends a save that hangs
	e := new(emulator)
	saves := []struct{ stream, status string }{{"", "failed"}, {"half", "failed"}, {"whole", "completed"}}
	go func() {
		defer theirs.Close()
		answer := func(events string) (given []int) {
			oob := make([]byte, unix.CmsgSpace(4))
			_, n, _, _, err := theirs.(*net.UnixConn).ReadMsgUnix(make([]byte, 1024), oob)
			assert.NoError(t, err)
			if messages, _ := unix.ParseSocketControlMessage(oob[:n]); len(messages) > 0 {
				given, _ = unix.ParseUnixRights(&messages[0])
			}
			fmt.Fprint(theirs, events, `{"return":{}}`)
			return given
		}
		const migration = `{"event":"MIGRATION","data":{"status":%q}}`
		answer("")
		for _, s := range saves {
			answer("") // with the registers
			given := answer("")
			if !assert.Len(t, given, 1) {
				return
			}
			conn := os.NewFile(uintptr(given[0]), "outgoing")
			defer conn.Close() // the first is left open until then
			answer(fmt.Sprintf(migration, "setup"))
			if s.stream != "" {
				fmt.Fprint(conn, s.stream)
				conn.Close()
			}
			fmt.Fprintf(theirs, migration, s.status)
		}
	}()
	e.monitor, err = qmp.Open(ours)
	require.NoError(t, err)
	d := new(devices)
	require.ErrorContains(t, e.save(d, nil), "could not migrate")
	require.ErrorContains(t, e.save(d, nil), "could not migrate")
	require.NoError(t, e.save(d, nil))
	var stored strings.Builder
	require.NoError(t, d.replay(&stored, func([]byte) {}))
	require.Equal(t, "whole", stored.String())
}

func TestAPressOfThePowerButtonWaitsForTheMonitor(t *testing.T) {
	// It has no control page, so it could not answer the request without a panic.
	v := &supervisor{qemu: new(emulator), control: process.Control{}}
	release := make(chan struct{})
	v.qemu.aside(func() { <-release })
	require.NoError(t, v.attendPowerButton())
	close(release)
	require.Eventually(t, func() bool { return !v.qemu.busy() }, time.Minute, time.Millisecond)
}
