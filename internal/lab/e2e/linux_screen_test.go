//go:build external

package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
)

// A vnc is the least of a viewer: version 3.8 with no password, and raw pixels of 32 bits (RFC 6143).
// After an error it does nothing.
type vnc struct {
	conn          net.Conn
	width, height uint16
	err           error
}

func (v *vnc) send(fields ...any) {
	for _, field := range fields {
		if v.err == nil {
			v.err = binary.Write(v.conn, binary.BigEndian, field)
		}
	}
}

func (v *vnc) receive(fields ...any) {
	for _, field := range fields {
		if v.err == nil {
			v.err = binary.Read(v.conn, binary.BigEndian, field)
		}
	}
}

func newVNC(conn net.Conn) *vnc {
	const noPassword, shared = uint8(1), uint8(1)
	var (
		version           [12]byte
		ways              uint8
		result, nameBytes uint32
		format            [16]byte
	)
	v := &vnc{conn: conn}
	v.receive(&version)
	v.send([]byte("RFB 003.008\n"))
	v.receive(&ways)
	v.receive(make([]byte, ways))
	v.send(noPassword)
	v.receive(&result)
	v.send(shared)
	v.receive(&v.width, &v.height, &format, &nameBytes)
	v.receive(make([]byte, nameBytes))
	return v
}

// frame returns the whole screen.
func (v *vnc) frame() ([]byte, error) {
	const request, pixel = 3, 4
	var update struct {
		Kind, _ uint8
		Count   uint16
	}
	v.send([]byte{request, 0}, []uint16{0, 0, v.width, v.height})
	v.receive(&update)
	screen := make([]byte, int(v.width)*int(v.height)*pixel)
	for range update.Count {
		var r struct {
			X, Y, Width, Height uint16
			Encoding            int32
		}
		if v.receive(&r); r.Encoding == keyPositions {
			continue
		} else if v.err != nil || update.Kind != 0 || r.Encoding != 0 {
			return nil, fmt.Errorf("message %+v with %+v: %w", update, r, v.err)
		}
		for y := range int(r.Height) {
			at := ((int(r.Y)+y)*int(v.width) + int(r.X)) * pixel
			v.receive(screen[at:][:int(r.Width)*pixel])
		}
	}
	return screen, v.err
}

// keyPositions is the pseudo-encoding by which a viewer asks to send those, and the server agrees.
const keyPositions = -258

func (v *vnc) press(key rune) {
	const keyEvent = 4
	v.send([]byte{keyEvent, 1, 0, 0}, key, []byte{keyEvent, 0, 0, 0}, key)
}
