package nbd

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"syscall"
)

// A client that has asked for structured replies gets the answer to a read in chunks, so that zeros need not be sent.
// A chunk is: u32 magic, u16 flags, u16 type, u64 cookie, u32 length, and that much payload.
type chunk struct {
	flags, kind uint16
	cookie      uint64
	length      uint32
}

const (
	magicChunk = 0x668e33ef
	chunkSize  = 20

	chunkFlagDone = 1 << 0

	chunkNone   = 0
	chunkData   = 1       // payload: u64 offset, data
	chunkHole   = 2       // payload: u64 offset, u32 length
	chunkErrors = 1 << 15 // is set in every type of error; payload: u32 errno, u16 length, message, and perhaps more
	chunkError  = chunkErrors + 1
)

// leastHole is worth a chunk of its own. Holes are multiples of it.
const leastHole = 16 << 10

var (
	zeros       [leastHole]byte
	errBadChunk = errors.New("a chunk does not fit its request")
)

func (c chunk) appendTo(b []byte) []byte {
	b = be.AppendUint32(b, magicChunk)
	b = be.AppendUint16(b, c.flags)
	b = be.AppendUint16(b, c.kind)
	b = be.AppendUint64(b, c.cookie)
	return be.AppendUint32(b, c.length)
}

func readChunk(r *bufio.Reader) (chunk, error) {
	b, err := readHeader(r, chunkSize, magicChunk)
	if err != nil {
		return chunk{}, err
	}
	return chunk{be.Uint16(b[4:]), be.Uint16(b[6:]), be.Uint64(b[8:]), be.Uint32(b[16:])}, nil
}

// writeChunks answers a read. The writer keeps its error.
func writeChunks(w *bufio.Writer, q request, data []byte, errno syscall.Errno) {
	switch {
	case errno != 0:
		head := chunk{chunkFlagDone, chunkError, q.cookie, 6}.appendTo(w.AvailableBuffer())
		_, _ = w.Write(be.AppendUint16(be.AppendUint32(head, uint32(errno)), 0))
		return
	case len(data) == 0:
		_, _ = w.Write(chunk{chunkFlagDone, chunkNone, q.cookie, 0}.appendTo(w.AvailableBuffer()))
	}
	for offset := uint64(q.offset); len(data) > 0; {
		n, hole := firstRun(data)
		c := chunk{kind: chunkData, cookie: q.cookie, length: uint32(8 + n)}
		if n == len(data) {
			c.flags = chunkFlagDone
		}
		if hole {
			c.kind, c.length = chunkHole, 12
			_, _ = w.Write(be.AppendUint32(be.AppendUint64(c.appendTo(w.AvailableBuffer()), offset), uint32(n)))
		} else {
			_, _ = w.Write(be.AppendUint64(c.appendTo(w.AvailableBuffer()), offset))
			_, _ = w.Write(data[:n])
		}
		data, offset = data[n:], offset+uint64(n)
	}
}

// firstRun returns the length of the hole or the data with which p begins.
func firstRun(p []byte) (n int, hole bool) {
	hole = bytes.HasPrefix(p, zeros[:])
	for n = leastHole; n < len(p) && bytes.HasPrefix(p[n:], zeros[:]) == hole; {
		n += leastHole
	}
	return min(n, len(p)), hole
}

// take reads the payload of one of the call's chunks.
func (c *call) take(r *bufio.Reader, k chunk) error {
	var field [12]byte
	switch {
	case k.kind == chunkNone && k.length == 0:
		return nil
	case k.kind&chunkErrors != 0 && k.length >= 6 && k.length <= maxOptionData:
		if _, err := io.ReadFull(r, field[:4]); err != nil {
			return err
		}
		if c.errno = syscall.Errno(be.Uint32(field[:])); c.errno == 0 {
			return errBadChunk
		}
		_, err := r.Discard(int(k.length) - 4)
		return err
	case k.kind == chunkHole && k.length == 12:
		if _, err := io.ReadFull(r, field[:]); err != nil {
			return err
		}
		part, err := c.claim(be.Uint64(field[:]), be.Uint32(field[8:]))
		clear(part)
		return err
	case k.kind == chunkData && k.length > 8:
		if _, err := io.ReadFull(r, field[:8]); err != nil {
			return err
		}
		part, err := c.claim(be.Uint64(field[:]), k.length-8)
		if err == nil {
			_, err = io.ReadFull(r, part)
		}
		return err
	}
	return errBadChunk
}

// claim returns the part of a read that a chunk fills. The protocol forbids chunks that overlap, so counting them shows when all is there.
func (c *call) claim(offset uint64, length uint32) ([]byte, error) {
	start := int64(offset) - c.offset
	if !within(int64(len(c.into)), start, int64(length)) {
		return nil, errBadChunk
	}
	c.filled += int(length)
	return c.into[start:][:length], nil
}
