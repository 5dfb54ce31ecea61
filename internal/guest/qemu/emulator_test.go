package qemu

import (
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A save ends on QEMU's word and on nothing else, and leaves the next one nothing of its own.
func TestASaveThatFailsLeavesNothingForTheNext(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	e := &emulator{dir: t.TempDir()}
	saves := []struct{ stream, status string }{{"", "failed"}, {"half", "failed"}, {"whole", "completed"}}
	go func() {
		defer theirs.Close()
		requests := json.NewDecoder(theirs)
		answer := func(events string) {
			assert.NoError(t, requests.Decode(new(any)))
			fmt.Fprint(theirs, events, `{"return":{}}`)
		}
		const migration = `{"event":"MIGRATION","data":{"status":%q}}`
		answer("")
		for _, s := range saves {
			answer(fmt.Sprintf(migration, "setup"))
			if s.stream != "" {
				conn, err := socket.Dial(t.Context(), filepath.Join(e.dir, outgoingSocket))
				if !assert.NoError(t, err) {
					return
				}
				fmt.Fprint(conn, s.stream)
				conn.Close()
			}
			fmt.Fprintf(theirs, migration, s.status)
		}
	}()
	var err error
	e.monitor, err = qmp.Open(ours)
	require.NoError(t, err)
	d := new(devices)
	require.ErrorContains(t, e.save(d), "could not migrate")
	require.ErrorContains(t, e.save(d), "could not migrate")
	require.NoError(t, e.save(d))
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
