package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// A hoarder is a desktop whose service keeps its input waiting.
type hoarder struct {
	mu     sync.Mutex
	memory []byte
	server *session.Server
}

func (*hoarder) Accept(string) (uint8, error) { return 0, nil }
func (*hoarder) Serve(c *session.Conn)        { c.TakeSlowly() }

func (r *rig) hoarder(p *puppet, plan session.Plan, memory []byte) *hoarder {
	h := &hoarder{memory: memory}
	h.server = session.NewServer(clock.Now(), session.ServerConfig{Plan: plan, Memory: memory, Boot: 1, Epoch: p.epoch, Handler: h, Send: p.inside.Send})
	r.workers.Go(func() {
		for buffer := new([port.BufferSize]byte); ; {
			route, packet, err := p.inside.Receive(buffer)
			if err != nil {
				return
			}
			h.mu.Lock()
			h.server.Receive(clock.Now(), route, packet)
			h.server.Step(clock.Now(), 0)
			h.mu.Unlock()
		}
	})
	return h
}

// waiting gives the desktop a turn, and returns its input.
func (h *hoarder) waiting() (input string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.server.Conns(0) {
		c.TakeSlowly()
		input += string(c.Input())
	}
	h.server.Step(clock.Now(), 0)
	return input
}

func TestANewHostDismissesASessionWhoseClientHasLeft(t *testing.T) {
	r, plan := newRig(t), session.NewPlan(4<<20)
	alice := r.hoarder(r.guest(source, 1), plan, make([]byte, plan.Size()))
	c, err := r.open("good")
	require.NoError(t, err)
	conn, err := c.Dial(t.Context(), "keys")
	require.NoError(t, err)
	_, err = conn.Write([]byte("pasted"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return alice.waiting() == "pasted" }, patience, time.Millisecond)
	require.NoError(t, c.Close())

	alice.mu.Lock()
	memory := slices.Clone(alice.memory)
	alice.mu.Unlock()
	moved := r.hoarder(r.guest(heir, 2), plan, memory)
	require.Equal(t, "pasted", moved.waiting())
	r.revoked.Store(heir, true)
	require.Eventually(t, func() bool { return moved.waiting() == "" }, patience, time.Millisecond)
}
