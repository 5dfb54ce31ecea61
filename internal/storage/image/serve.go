package image

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// Serve answers one request from another node's Ensure, and closes conn. It sends
// only blocks that match their hashes. Being asked for a missing layer is no error.
func (l *Library) Serve(ctx context.Context, conn net.Conn) error {
	return converse(ctx, conn, func() error {
		err := l.answer(conn)
		switch {
		case is[*MissingError](err):
			return send(conn, chunkHeader{Status: statusLacking})
		case is[*CorruptError](err):
			_ = send(conn, chunkHeader{Status: statusLacking})
		case err != nil:
			_ = send(conn, chunkHeader{Status: statusRefused})
		}
		return err
	})
}

func (l *Library) answer(conn net.Conn) error {
	name, spans, err := readRequest(conn)
	if err != nil {
		return fmt.Errorf("read a request for a layer: %w", err)
	}
	if _, _, err := l.locate(name); err != nil {
		return err // before a name that is merely asked for gets a handle
	}
	defer l.Hold(name)()
	file, err := l.load(l.handle(name), false)
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(chunkSize), zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	var packed []byte
	emit := func(chunk []byte) error {
		packed = encoder.EncodeAll(chunk, packed[:0])
		return send(conn, chunkHeader{Length: uint32(len(packed))}, packed)
	}
	if len(spans) == 0 {
		return emitIndex(file, emit)
	}
	return emitBlocks(file, spans, emit)
}

func emitIndex(file *layer.File, emit func([]byte) error) error {
	if err := emit(le.AppendUint32(nil, uint32(file.Blocks()))); err != nil {
		return err
	}
	index, buf := file.Index(), make([]byte, chunkSize)
	for _, length := range indexPieces(file.Blocks()) {
		if _, err := io.ReadFull(index, buf[:length]); err != nil {
			return err
		}
		if err := emit(buf[:length]); err != nil {
			return err
		}
	}
	return nil
}

func emitBlocks(file *layer.File, spans []layer.Span, emit func([]byte) error) error {
	buf := make([]byte, chunkSize)
	for _, span := range spans {
		if end := int(span.First) + int(span.Count); end > file.Blocks() {
			return fmt.Errorf("asked for blocks up to %d of a layer that has %d", end, file.Blocks())
		}
		for offset, length := range spanPieces(span) {
			if err := file.ReadSlots(int(offset/page.Size), buf[:length]); err != nil {
				return err
			}
			if err := emit(buf[:length]); err != nil {
				return err
			}
		}
	}
	return nil
}
