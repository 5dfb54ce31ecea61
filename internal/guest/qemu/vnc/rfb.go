package vnc

import (
	"encoding/binary"
	"image"
	"math"
	"math/bits"
)

// The parts of RFC 6143 and of its extensions that are used. Messages are laid out as their structures are, in big-endian order.
const (
	version    = "RFB 003.008\n"
	noSecurity = 1

	// From a viewer.
	setPixelFormat = 0
	setEncodings   = 2
	updateRequest  = 3
	keyEvent       = 4
	pointerEvent   = 5
	cutText        = 6
	setDesktopSize = 251
	qemuMessage    = 255 // whose one kind that is offered, zero, is a key event with a position

	// From a server.
	framebufferUpdate = 0
	colourMapEntries  = 1
	bell              = 2
	serverCutText     = 3

	rawEncoding       int32 = 0
	copyEncoding      int32 = 1
	zrleEncoding      int32 = 16
	desktopSize       int32 = -223
	keyPositions      int32 = -258
	ledState          int32 = -261 // followed by a byte of lights
	extendedSize      int32 = -308
	extendedClipboard int32 = 0xc0a1e5ce - 1<<32
)

var be, le = binary.BigEndian, binary.LittleEndian

func encode(parts ...any) (message []byte) {
	for _, part := range parts {
		message, _ = binary.Append(message, be, part) // each has a fixed size
	}
	return message
}

type size struct{ Width, Height uint16 }

type rectangle struct {
	X, Y     uint16
	Size     size
	Encoding int32
}

func rectangleAt(r image.Rectangle, encoding int32) rectangle {
	return rectangle{uint16(r.Min.X), uint16(r.Min.Y), size{uint16(r.Dx()), uint16(r.Dy())}, encoding}
}

func (r rectangle) bounds() image.Rectangle {
	return image.Rect(0, 0, int(r.Size.Width), int(r.Size.Height)).Add(image.Pt(int(r.X), int(r.Y)))
}

type pixelFormat struct {
	Bits, Depth, BigEndian, TrueColour uint8
	Max                                [3]uint16
	Shift                              [3]uint8
	_                                  [3]byte
}

var defaultFormat = pixelFormat{Bits: 32, Depth: 24, TrueColour: 1, Max: [3]uint16{255, 255, 255}, Shift: [3]uint8{16, 8, 0}}

func (f pixelFormat) valid() bool { return f.Bits == 8 || f.Bits == 16 || f.Bits == 32 }
func (f pixelFormat) bytes() int  { return int(f.Bits) / 8 }

// compact returns which of a pixel's bytes ZRLE sends.
func (f pixelFormat) compact() (from, to int) {
	var used uint32
	for i, most := range f.Max {
		used |= uint32(most) << f.Shift[i]
	}
	low, high := bits.Len32(used) <= 24, bits.TrailingZeros32(used) >= 8
	switch {
	case f.Bits != 32 || f.Depth > 24 || f.TrueColour == 0 || !low && !high:
		return 0, f.bytes()
	case low == (f.BigEndian == 0):
		return 0, 3
	}
	return 1, 4
}

// colourCube is how the server is asked for a viewer that wants a colour map, since QEMU would give that only eight bits.
func (f pixelFormat) colourCube() pixelFormat {
	f.TrueColour, f.Max, f.Shift = 1, [3]uint16{7, 7, 3}, [3]uint8{0, 3, 6}
	return f
}

// colourMap returns the message that gives each pixel of that cube its colour.
func colourMap() []byte {
	cube := pixelFormat{}.colourCube()
	var colours [256][3]uint16
	for pixel := range colours {
		for i, most := range cube.Max {
			colours[pixel][i] = uint16(pixel) >> cube.Shift[i] & most * (math.MaxUint16 / most)
		}
	}
	return encode([4]byte{colourMapEntries}, uint16(len(colours)), colours)
}

func key(sym uint32, down bool) []byte { return encode(uint8(keyEvent), down, [2]byte{}, sym) }

func keyAt(position uint8, down bool) []byte {
	return encode([3]byte{qemuMessage}, down, uint32(0), uint32(position))
}
