package consensus

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// doubledAfter outlasts the answers that were on their way to this node's last daemon.
const doubledAfter = 3 * time.Second

// doubles is the latest spell in which answers have come to a census that this daemon has not taken.
type doubles struct{ began, latest clock.Time }

func (m *Member) noteDouble(s Standing) {
	if s.Nonce == m.nonce {
		return
	}
	now := m.cfg.Loop.Now()
	if now.Sub(m.doubles.latest) >= Lease {
		m.doubles.began = now
	}
	m.doubles.latest = now
}

// Doubled reports whether another daemon runs with this node's name and keys, at another address.
func (m *Member) Doubled() bool {
	d := m.doubles
	return d.latest.Sub(d.began) >= doubledAfter && m.cfg.Loop.Now().Sub(d.latest) < Lease
}
