package image

import (
	"cmp"
	"encoding/binary"
	"net"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// mostPacking is how many cores' zstd fills a gigabit port.
const mostPacking = 4

// A Line is a connection that knows its rate.
type Line interface {
	// OutrunsZstd is safe for concurrent use.
	OutrunsZstd() bool
}

// A chunkWriter reads and packs a few chunks at once, and sends them in order. It sends none after one that has failed.
type chunkWriter struct {
	*relay
	conn    net.Conn
	encoder *zstd.Encoder
}

// chunksAtOnce is for either end of a connection.
func chunksAtOnce() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), mostPacking) }

func newChunkWriter(conn net.Conn) (*chunkWriter, error) {
	width := chunksAtOnce()
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(width), zstd.WithWindowSize(chunkSize), zstd.WithEncoderCRC(false))
	return &chunkWriter{newRelay(width), conn, encoder}, err
}

// emit queues the chunk that read returns, given room for one. Its error is that of an earlier chunk.
func (w *chunkWriter) emit(read func(room []byte) ([]byte, error)) error {
	return w.add(func(turn func() error) error {
		room := page.Borrow(page.Count(chunkSize + chunkHeaderSize + maxPacked))
		defer page.Return(room)
		chunk, err := read(room[:chunkSize])
		if err != nil {
			return err
		}
		frame := w.pack(room[chunkSize:][:chunkHeaderSize], chunk)
		_, err = binary.Encode(frame, le, chunkHeader{Length: uint32(len(frame) - chunkHeaderSize)})
		if err := cmp.Or(err, turn()); err != nil {
			return err
		}
		return write(w.conn, frame)
	})
}

func (w *chunkWriter) pack(dst, chunk []byte) []byte {
	if line, ok := w.conn.(Line); ok && line.OutrunsZstd() {
		return appendRawFrame(dst, chunk)
	}
	return w.encoder.EncodeAll(chunk, dst)
}

// appendRawFrame makes a zstd frame of raw blocks (RFC 8878, 3.1.1.2), for which the library has no level.
func appendRawFrame(dst, chunk []byte) []byte {
	const largestBlock, sizeShift, lastBlock = 128 << 10, 3, 1
	header, left := zstd.Header{SingleSegment: true, FrameContentSize: uint64(len(chunk))}, len(chunk)
	dst, _ = header.AppendTo(dst) // it refuses nothing
	for block := range slices.Chunk(chunk, largestBlock) {
		head := len(block) << sizeShift
		if left -= len(block); left == 0 {
			head |= lastBlock
		}
		dst = append(append(dst, byte(head), byte(head>>8), byte(head>>16)), block...)
	}
	return dst
}
