//go:build external

package qemu

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// A terminal is a user's client at a guest's console. It works only during step.
type terminal struct {
	vm
	client *session.Client
	pipe   *session.Pipe
	inbox  *port.Inbox
	shown  []byte
}

func (c *terminal) attach(v vm) {
	c.vm, c.inbox = v, new(port.Inbox)
	go c.inbox.Fill(v.Port(), func() {})
	c.client.Reroute(clock.Now())
}

func (c *terminal) step() {
	for _, l := range c.inbox.Collect() {
		c.client.Receive(l.At, l.Packet)
	}
	c.client.Step(clock.Now(), func(packet []byte) { c.Port().Send([]byte("route"), packet) })
	room := make([]byte, 4096)
	for n, _ := c.pipe.Read(room); n > 0; n, _ = c.pipe.Read(room) {
		c.shown = append(c.shown, room[:n]...)
	}
}

func (c *terminal) until(done func() bool) {
	require.Eventually(c, func() bool { c.step(); return done() }, patience, time.Millisecond)
}

func (c *terminal) shows(text string) {
	c.until(func() bool { return bytes.Contains(c.shown, []byte(text)) })
}

// showsNo gives the supervisor a second to send what it should not.
func (c *terminal) showsNo(text string) {
	for range 1000 {
		time.Sleep(time.Millisecond)
		c.step()
	}
	require.NotContains(c, string(c.shown), text)
}

func (c *terminal) types(text string) {
	c.shown = nil
	_, err := c.pipe.Write([]byte(text))
	require.NoError(c, err)
}

func uefiRig(t *testing.T) *rig {
	r := newRig(t, process.TrackAuto)
	r.Disk, r.memory, r.args = nbdtest.NewDisk(8*mib), minUEFIMemory, "cpus = 1\nfirmware = 'uefi'"
	return r
}

func TestAGuestThatWaitsForItsFirmwaresStateIsNotCalledHung(t *testing.T) {
	r := uefiRig(t)
	r.stalled.Store(true)
	v := r.create(false)
	v.run()
	require.Eventually(t, func() bool { return r.waiting.Load() > 0 }, patience, time.Millisecond)
	time.Sleep(3 * process.BeatWithin) // which is longer than a silent process has
	require.Eventually(t, func() bool { return v.Trouble() == "" }, time.Minute, time.Millisecond)
}

// The disk is blank, so the firmware starts its own shell.
func TestNobodyHearsOfAVariableBeforeItIsOnTheDisk(t *testing.T) {
	const prompt, variable = "Shell> ", "setvar Note -guid 6f1c3f0e-7b0a-4c55-9d3e-2a8d5c1e4b45"
	r := uefiRig(t)
	boot := func() *terminal {
		c := &terminal{client: session.NewClient(clock.Now(), 1)}
		c.pipe = c.client.Dial(session.Console, func() {})
		c.attach(r.create(false))
		c.run()
		c.shows(prompt)
		return c
	}
	c := boot()
	r.stalled.Store(true)
	from := len(c.said())
	c.types(variable + " -nv -bs =0x22\r")
	c.until(func() bool { return bytes.Contains(c.said()[from:], []byte(prompt)) })
	c.showsNo(prompt)

	c.pause()
	next := c.successor()
	require.NoError(t, next.Restore(t.Context()))
	c.attach(next)
	c.run()
	c.showsNo(prompt)
	r.stalled.Store(false)
	c.shows(prompt)

	c.Kill()
	c = boot()
	c.types(variable + "\r")
	c.shows("0001 Bytes")
}
