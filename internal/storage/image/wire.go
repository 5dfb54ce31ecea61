package image

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// A connection carries one request and its answer. Numbers are little-endian.
//
//	request  version u8 | layer's name | n u32 | n x (first slot u32, count u32)
//	chunk    status u8 | length u32 | zstd frame of at most chunkSize bytes
//
// The answer is a series of chunks, which ends early at one whose status is not ok.
// To a request with no spans: the layer's number of blocks as a u32, then its index,
// cut by pieces. Otherwise: the blocks of each span in turn, each span cut by pieces.
const (
	wireVersion = 1

	maxSpans  = 1 << 16
	chunkSize = 256 << 10
	maxPacked = chunkSize + 1<<10

	chunkHeaderSize = 5

	// stallTimeout bounds the wait for one request or chunk.
	stallTimeout = time.Minute
)

const (
	statusOK      = iota
	statusLacking // the source has no copy, or a corrupt one
	statusRefused // the source does not understand the request, or cannot read its disk
)

var (
	le = binary.LittleEndian

	errLacking = errors.New("it has no good copy")
)

type requestHeader struct {
	Version uint8
	Layer   page.Hash
	Spans   uint32
}

type chunkHeader struct {
	Status uint8
	Length uint32
}

// pieces cuts a range of a file into the offsets and lengths of its chunks.
func pieces(offset, length int64) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		for done := int64(0); done < length && yield(offset+done, int(min(chunkSize, length-done))); {
			done += chunkSize
		}
	}
}

func indexPieces(blocks int) iter.Seq2[int64, int] {
	return pieces(layer.Offset(blocks), layer.IndexSize(blocks))
}

func spanPieces(s layer.Span) iter.Seq2[int64, int] {
	return pieces(layer.Offset(int(s.First)), int64(s.Count)*page.Size)
}

// converse runs talk and then closes conn, sooner if ctx ends.
func converse(ctx context.Context, conn net.Conn, talk func() error) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err := talk()
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// send writes the binary forms of values in one call.
func send(conn net.Conn, values ...any) error {
	var message bytes.Buffer
	for _, v := range values {
		if err := binary.Write(&message, le, v); err != nil {
			return err
		}
	}
	return write(conn, message.Bytes())
}

func write(conn net.Conn, message []byte) error {
	_ = conn.SetDeadline(time.Now().Add(stallTimeout)) // fails only if the write will
	_, err := conn.Write(message)
	return err
}

func receive(conn net.Conn, value any) error {
	_ = conn.SetDeadline(time.Now().Add(stallTimeout)) // fails only if the read will
	return binary.Read(conn, le, value)
}

func readRequest(conn net.Conn) (page.Hash, []layer.Span, error) {
	var header requestHeader
	if err := receive(conn, &header); err != nil {
		return page.Absent, nil, err
	}
	if header.Version != wireVersion {
		return page.Absent, nil, fmt.Errorf("the request has version %d, and this release speaks version %d", header.Version, wireVersion)
	}
	if header.Spans > maxSpans {
		return page.Absent, nil, fmt.Errorf("the request has %d spans, and the limit is %d", header.Spans, maxSpans)
	}
	spans := make([]layer.Span, header.Spans)
	return header.Layer, spans, receive(conn, spans)
}

// A chunkReader unpacks an answer.
type chunkReader struct {
	conn          net.Conn
	decoder       *zstd.Decoder
	packed, plain []byte
}

func newChunkReader(conn net.Conn) (*chunkReader, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(chunkSize))
	return &chunkReader{conn: conn, decoder: decoder, packed: make([]byte, maxPacked)}, err
}

// next returns a chunk that must have that length. It is valid until the next call.
func (r *chunkReader) next(length int) (_ []byte, err error) {
	var header chunkHeader
	if err := receive(r.conn, &header); err != nil {
		return nil, fmt.Errorf("the answer was cut off: %w", err)
	}
	switch {
	case header.Status == statusLacking:
		return nil, errLacking
	case header.Status != statusOK:
		return nil, errors.New("it refused the request; its log says why")
	case header.Length > maxPacked:
		return nil, fmt.Errorf("it sent a chunk of %d bytes, and the limit is %d", header.Length, maxPacked)
	}
	packed := r.packed[:header.Length]
	if _, err := io.ReadFull(r.conn, packed); err != nil {
		return nil, fmt.Errorf("the answer was cut off: %w", err)
	}
	if r.plain, err = r.decoder.DecodeAll(packed, r.plain[:0]); err != nil {
		return nil, fmt.Errorf("it sent a bad chunk: %w", err)
	}
	if len(r.plain) != length {
		return nil, fmt.Errorf("it sent %d bytes in place of %d", len(r.plain), length)
	}
	return r.plain, nil
}
