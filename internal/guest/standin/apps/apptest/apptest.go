// Package apptest runs an app with no desktop around it, on a disk and a clock that a test drives.
package apptest

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

// A Machine runs one app. Its memory is at a new address after Move.
type Machine struct {
	Rate float64 // what ScreenRate returns

	app     service.App
	moves   cluster.Epoch
	site    string
	now     time.Duration
	memory  []byte
	cache   []byte
	durable []byte
	unsaved []int // offsets of blocks
	conns   []*Conn
}

// Boot starts an app on a desktop with this much memory. Its disk is a copy of disk, and may be nil.
func Boot(app service.App, desktopMemory int64, disk []byte) *Machine {
	size, diskSize := app.Size(desktopMemory)
	m := &Machine{app: app, site: "home", memory: make([]byte, size), cache: make([]byte, diskSize), durable: bytes.Clone(disk)}
	copy(m.cache, disk)
	app.Boot(m)
	return m
}

// Desktop implements service.Machine.
func (*Machine) Desktop() service.Desktop { return service.Desktop{Name: "alice", ID: "a11ce"} }

// Memory implements service.Machine.
func (m *Machine) Memory() []byte { return m.memory }

// Disk implements service.Machine.
func (m *Machine) Disk() []byte {
	if m.durable == nil {
		return nil
	}
	return m.cache
}

// Cache implements service.Machine.
func (m *Machine) Cache() []byte { return m.cache }

// Site implements service.Machine.
func (m *Machine) Site() string { return m.site }

// Epoch implements service.Machine.
func (m *Machine) Epoch() cluster.Epoch { return 1 + m.moves }

// ScreenRate implements service.Machine.
func (m *Machine) ScreenRate() float64 { return m.Rate }

// Now implements service.Machine.
func (m *Machine) Now() time.Duration { return m.now }

// TickIn implements service.Machine. Only the test makes ticks.
func (*Machine) TickIn(time.Duration) {}

// Saved implements service.Machine.
func (m *Machine) Saved() bool { return len(m.unsaved) == 0 }

// Save implements service.Machine. Nothing is durable until WriteBack.
func (m *Machine) Save(offset, length int) {
	for at := offset - offset%page.Size; at < offset+length; at += page.Size {
		m.unsaved = append(m.unsaved, at)
	}
}

// WriteBack offers choose each block that Save was given, and makes durable those that it takes.
// It returns the disk as a reboot would find it.
func (m *Machine) WriteBack(choose func() bool) []byte {
	m.unsaved = slices.DeleteFunc(m.unsaved, func(at int) bool {
		chosen := choose()
		if chosen {
			copy(m.durable[at:], m.cache[at:][:page.Size])
		}
		return chosen
	})
	return m.durable
}

// Move wipes the memory that the app has seen, and carries on with a copy.
func (m *Machine) Move(site string) {
	old := m.memory
	m.site, m.memory, m.moves = site, bytes.Clone(old), m.moves+1
	clear(old)
}

// Tick lets time pass, and then ticks once.
func (m *Machine) Tick(elapsed time.Duration) {
	m.now += elapsed
	m.app.Tick(m, func(yield func(service.Conn) bool) {
		for _, c := range m.conns {
			if !c.closed && !yield(desktopEnd{c}) {
				return
			}
		}
	})
}

// Dial opens a connection whose buffers are as small as the contract allows.
func (m *Machine) Dial() *Conn {
	c := &Conn{machine: m}
	m.conns = append(m.conns, c)
	c.serve()
	return c
}

// RoundTrip is every connection's.
const RoundTrip = 12500 * time.Microsecond

// A Conn is a client's end. The app runs inside its methods.
type Conn struct {
	machine       *Machine
	input, output []byte
	state         [service.StateSize]byte
	ended, closed bool
	progressed    bool
}

// Send gives the app p. What does not fit its buffer waits.
func (c *Conn) Send(p []byte) {
	c.input = append(c.input, p...)
	c.serve()
}

// CloseWrite ends the app's input.
func (c *Conn) CloseWrite() {
	c.ended = true
	c.serve()
}

// Receive takes the app's output until it has no more to give.
func (c *Conn) Receive() (all []byte) {
	for len(c.output) > 0 {
		all, c.output = append(all, c.output...), nil
		c.serve()
	}
	return all
}

// Closed reports whether the app has closed the connection.
func (c *Conn) Closed() bool { return c.closed }

func (c *Conn) serve() {
	for c.progressed = true; c.progressed && !c.closed; {
		c.progressed = false
		c.machine.app.Serve(c.machine, desktopEnd{c})
	}
}

type desktopEnd struct{ *Conn }

func (c desktopEnd) Input() []byte            { return c.input[:min(len(c.input), service.MinBuffer)] }
func (c desktopEnd) Ended() bool              { return c.ended && len(c.input) <= service.MinBuffer }
func (c desktopEnd) Room() int                { return service.MinBuffer - len(c.output) }
func (c desktopEnd) Backlog() int             { return len(c.output) }
func (c desktopEnd) Close()                   { c.closed = true }
func (c desktopEnd) State() []byte            { return c.state[:] }
func (c desktopEnd) RoundTrip() time.Duration { return RoundTrip }

func (c desktopEnd) Consume(n int) {
	c.input = c.input[len(c.Input()[:n]):]
	c.progressed = c.progressed || n > 0
}

func (c desktopEnd) Write(p []byte) {
	if len(p) > c.Room() {
		panic("the app wrote more than it had room for")
	}
	c.output = append(c.output, p...)
	c.progressed = c.progressed || len(p) > 0
}
