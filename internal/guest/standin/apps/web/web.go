// Package web is a stand-in desktop as a browser shows it: notes that are saved to the desktop's
// disk, and a picture that moves only when the desktop sends a frame.
package web

import (
	"crypto/rand"
	"encoding/binary"
	"iter"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

// App is the service "web".
type App struct{}

// Name implements service.App.
func (App) Name() string { return "web" }

// Size implements service.App.
func (App) Size(int64) (memory, disk int) { return page.Size + capacity, slots * slotSize }

// Boot implements service.App.
func (App) Boot(m service.Machine) {
	n := openNotes(m)
	rand.Read(n.Boot[:])
	n.load()
	n.store()
}

// Serve implements service.App.
func (App) Serve(m service.Machine, c service.Conn) {
	n := openNotes(m)
	defer n.store()
	if v := openViewer(c); v.Upgraded {
		v.serve(n)
	} else {
		serveHTTP(v)
	}
}

// Tick implements service.App.
func (App) Tick(m service.Machine, conns iter.Seq[service.Conn]) {
	n := openNotes(m)
	n.autosave()
	n.store()
	for c := range conns {
		m.TickIn(service.TickInterval)
		if v := openViewer(c); v.Upgraded {
			v.update(n)
		}
	}
}

// decode and encode carry a struct of fixed size out of and into the desktop's memory, where there is always room for it.
func decode(memory []byte, v any) {
	if _, err := binary.Decode(memory, binary.LittleEndian, v); err != nil {
		panic(err)
	}
}

func encode(memory []byte, v any) {
	if _, err := binary.Encode(memory, binary.LittleEndian, v); err != nil {
		panic(err)
	}
}
