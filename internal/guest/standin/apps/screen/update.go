package screen

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

// The output is a row of updates, in big-endian order. An update's sum is the CRC-32 of all that the
// connection has carried up to it, but for sums. So it shows any byte that is lost, repeated or out of place.
//
//	version:1  length of pixels:2  epoch:8  input's bytes:8  input's sum:4  pixels  sum:4
const (
	version  = 1
	headSize = 1 + 2 + 8 + 8 + 4
	framing  = headSize + crc32.Size
)

// ErrGarbled says that a Viewer was not given exactly what the desktop wrote.
var ErrGarbled = errors.New("the output is not what the desktop wrote")

// Input sums up all the input of a connection. The zero value is none.
type Input struct {
	Bytes uint64
	Sum   uint32
}

// And returns the input with p after it.
func (in Input) And(p []byte) Input {
	return Input{in.Bytes + uint64(len(p)), crc32.Update(in.Sum, crc32.IEEETable, p)}
}

// An Update says in which epoch the desktop wrote it, and what input the desktop had taken by then.
type Update struct {
	Epoch cluster.Epoch
	Input Input
}

func (u Update) appendHead(p []byte, pixels int) []byte {
	p = binary.BigEndian.AppendUint16(append(p, version), uint16(pixels))
	p = binary.BigEndian.AppendUint64(p, uint64(u.Epoch))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(p, u.Input.Bytes), u.Input.Sum)
}

// A Viewer checks one connection's output from its start. The zero value is ready.
type Viewer struct {
	partial []byte
	offset  int // of that
	sum     uint32
}

// Take returns the updates that p completes. After an error the Viewer is of no use.
func (v *Viewer) Take(p []byte) (updates []Update, err error) {
	v.partial = append(v.partial, p...)
	rest := v.partial
	defer func() { v.partial = v.partial[:copy(v.partial, rest)] }()
	for len(rest) >= headSize {
		size := framing + int(binary.BigEndian.Uint16(rest[1:]))
		if rest[0] != version || size > service.MinBuffer {
			return updates, fmt.Errorf("%w: no update starts at byte %d", ErrGarbled, v.offset)
		}
		if len(rest) < size {
			break
		}
		body := rest[:size-crc32.Size]
		if v.sum = crc32.Update(v.sum, crc32.IEEETable, body); v.sum != binary.BigEndian.Uint32(rest[len(body):]) {
			return updates, fmt.Errorf("%w: the update at byte %d has the wrong sum", ErrGarbled, v.offset)
		}
		updates = append(updates, Update{
			Epoch: cluster.Epoch(binary.BigEndian.Uint64(body[3:])),
			Input: Input{binary.BigEndian.Uint64(body[11:]), binary.BigEndian.Uint32(body[19:])},
		})
		rest, v.offset = rest[size:], v.offset+size
	}
	return updates, nil
}
