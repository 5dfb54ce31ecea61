package wire

import (
	"encoding/binary"
	"fmt"
	"io"
)

// MaxFrame is the greatest length of a frame on a stream.
const MaxFrame = 32 << 20

// Frame returns the encoding of v behind its length in four bytes, for a stream.
func (u *Union) Frame(v any) []byte { return u.FrameIn(nil, v) }

// FrameIn is Frame, but uses room if that is large enough.
func (u *Union) FrameIn(room []byte, v any) []byte {
	frame := u.Append(append(room[:0], 0, 0, 0, 0), v)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}

// ReadFrame reads one value that Frame encoded.
func (u *Union) ReadFrame(r io.Reader) (any, error) {
	return u.ReadFrameIn(r, func(size int) []byte { return make([]byte, size) })
}

// ReadFrameIn is ReadFrame, but reads into the bytes that room gives. The value's Bulk fields lie in those.
func (u *Union) ReadFrameIn(r io.Reader, room func(size int) []byte) (any, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	n := binary.BigEndian.Uint32(head[:])
	if n > MaxFrame {
		return nil, fmt.Errorf("frame of %d bytes is over the limit of %d", n, MaxFrame)
	}
	body := room(int(n))
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	return u.Decode(body)
}
