package image

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// Serve answers one request from another node's Ensure, and closes conn. It sends
// only blocks that match their hashes. Being asked for a missing layer is no error.
// It asks a conn that is a Line whether to compress.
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
	out, err := newChunkWriter(conn)
	if err != nil {
		return err
	}
	if len(spans) == 0 {
		err = emitIndex(file, out)
	} else {
		err = emitBlocks(file, spans, out)
	}
	return cmp.Or(out.finish(), err)
}

func emitIndex(file *layer.File, out *chunkWriter) error {
	index := io.MultiReader(bytes.NewReader(le.AppendUint32(nil, uint32(file.Blocks()))), file.Index())
	emit := func(length int) error {
		chunk := make([]byte, length)
		_, err := io.ReadFull(index, chunk)
		return out.emit(func([]byte) ([]byte, error) { return chunk, err })
	}
	err := emit(4)
	for _, length := range indexPieces(file.Blocks()) {
		if err == nil {
			err = emit(length)
		}
	}
	return err
}

func emitBlocks(file *layer.File, spans []layer.Span, out *chunkWriter) error {
	for _, span := range spans {
		if end := int(span.First) + int(span.Count); end > file.Blocks() {
			return fmt.Errorf("asked for blocks up to %d of a layer that has %d", end, file.Blocks())
		}
		for offset, length := range spanPieces(span) {
			read := func(room []byte) ([]byte, error) {
				return room[:length], file.ReadSlots(int(offset/page.Size), room[:length])
			}
			if err := out.emit(read); err != nil {
				return err
			}
		}
	}
	return nil
}
