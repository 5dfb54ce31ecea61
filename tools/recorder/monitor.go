package main

import (
	"io"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// A monitor stops and starts a guest. A stopped guest's clock stands still.
type monitor struct {
	conn io.ReadWriter
	qemu *qmp.Client   // from freeze on
	age  time.Duration // the guest's running time since freeze
}

func newMonitor(conn io.ReadWriter) *monitor { return &monitor{conn: conn} }

// freeze stops the guest for the first time.
func (m *monitor) freeze() (err error) {
	if m.qemu, err = qmp.Open(m.conn); err != nil {
		return err
	}
	return m.qemu.Execute("stop", nil, nil)
}

func (m *monitor) resume() error { return m.qemu.Execute("cont", nil, nil) }

// runUntil lets the stopped guest run until it has that age, and returns by how much it overshot.
// Time is taken from QEMU's own events, so that lateness does not add up.
func (m *monitor) runUntil(age time.Duration) (late time.Duration, err error) {
	if err := m.resume(); err != nil {
		return 0, err
	}
	resumed := m.qemu.Last("RESUME").At
	time.Sleep(age - m.age - time.Since(resumed))
	if err := m.qemu.Execute("stop", nil, nil); err != nil {
		return 0, err
	}
	m.age += m.qemu.Last("STOP").At.Sub(resumed)
	return m.age - age, nil
}
