package image

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net"
	"os"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// Ensure verifies a layer and, if it is missing or corrupt, fetches what is wrong with it from
// the sources in turn. What one source sent is kept for the next, and for a later call.
// Concurrent calls share one fetch, and open Images read the mended file.
//
// It returns a *MissingError only if every source answered that it has no good copy, and a *StoreError if the fault is this node's.
func (l *Library) Ensure(ctx context.Context, name page.Hash, sources iter.Seq[cluster.Node],
	dial func(context.Context, cluster.Node) (net.Conn, error),
) error {
	defer l.Hold(name)()
	h := l.handle(name)
	defer h.await(ctx)()
	if err := h.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.fetching.Release(1)
	err := l.verify(ctx, h, false)
	damage, corrupt := errors.AsType[*CorruptError](err)
	if !corrupt && !is[*MissingError](err) {
		return err
	}
	r, err := l.startRepair(name)
	if err != nil {
		return &StoreError{name, err}
	}
	defer r.close()
	if !r.partial {
		r.writing = func() { h.unsynced.Store(damage) }
	}
	if err = r.fromAny(ctx, sources, dial); err == nil {
		err = r.refused(l.publish(r.file, name))
	}
	if err != nil {
		if is[*StoreError](err) {
			r.indexed = nil // so that its part goes
		}
		return err
	}
	err = l.verify(ctx, h, true)
	if tell := l.repaired.Load(); corrupt && tell != nil && !is[*CorruptError](err) { // also if ctx has just ended
		(*tell)(damage)
	}
	return err
}

// OnRepair names whom Ensure tells of the damage that it has mended, whoever found that.
func (l *Library) OnRepair(tell func(*CorruptError)) { l.repaired.Store(&tell) }

// A repair brings a file, in whatever state, to be a layer. It writes a block only
// once it is checked, so it is safe under readers, and can be cut short at any point.
type repair struct {
	name    page.Hash
	file    *os.File
	writer  *steadyWriter // of file
	writing func()        // called before each write, unless it is nil
	partial bool          // file is not yet the node's own copy
	indexed *layer.File   // file, once its index is good
	wanted  []layer.Span  // the slots still wrong, once indexed is set
}

// startRepair works on the node's own copy if there is one. Otherwise it uses a
// partial file, which starts as an earlier fetch left it, or as the shared copy.
func (l *Library) startRepair(name page.Hash) (*repair, error) {
	own := LayerPath(l.dir, name)
	file, err := os.OpenFile(own, os.O_RDWR, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		return &repair{name: name, file: file, writer: &steadyWriter{file: file, sync: l.sync}}, err
	}
	if file, err = os.OpenFile(own+partialSuffix, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	writer := &steadyWriter{file: file, sync: l.sync, room: l.room}
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		l.salvage(io.NewOffsetWriter(writer, 0), name)
	}
	return &repair{name: name, file: file, writer: writer, partial: true}, nil
}

// salvage copies as much of the shared copy as it can. The rest is fetched, so no failure matters.
func (l *Library) salvage(dst io.Writer, name page.Hash) {
	if path, _, err := l.locate(name); err == nil {
		if src, err := os.Open(path); err == nil {
			_, _ = io.Copy(dst, src)
			src.Close()
		}
	}
}

func (r *repair) write(chunk []byte, offset int64) error {
	if r.writing != nil {
		r.writing()
	}
	_, err := r.writer.WriteAt(chunk, offset)
	return r.refused(err)
}

// refused blames err, unless it is nil, on this node's disk.
func (r *repair) refused(err error) error {
	if err == nil {
		return nil
	}
	return &StoreError{r.name, err}
}

func (r *repair) close() {
	r.file.Close()
	if r.partial && r.indexed == nil {
		_ = os.Remove(r.file.Name())
	}
}

func (r *repair) fromAny(ctx context.Context, sources iter.Seq[cluster.Node],
	dial func(context.Context, cluster.Node) (net.Conn, error),
) error {
	if err := r.survey(ctx); err != nil && !is[*CorruptError](err) {
		return err
	}
	if r.indexed != nil && len(r.wanted) == 0 {
		return nil
	}
	var failures []error
	for source := range sources {
		err := r.from(ctx, func() (net.Conn, error) { return dial(ctx, source) })
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case is[*StoreError](err):
			return err
		case !errors.Is(err, errLacking):
			failures = append(failures, fmt.Errorf("from %s: %w", source, err))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("fetch layer %s: %w", r.name, errors.Join(failures...))
	}
	return &MissingError{Layer: r.name}
}

// survey finds the slots that are wrong on the disk, or returns a *CorruptError if the index is.
func (r *repair) survey(ctx context.Context) error {
	indexed, err := layer.Open(r.file.Name(), r.name)
	if err != nil {
		return err
	}
	if r.wanted, err = indexed.Damaged(ctx, layer.OnDisk, func() bool { return true }); !is[*CorruptError](err) {
		r.indexed = indexed
	}
	if err != nil && ctx.Err() == nil && r.indexed != nil {
		return r.refused(err)
	}
	return err
}

func (r *repair) from(ctx context.Context, dial func() (net.Conn, error)) error {
	if r.indexed == nil {
		if err := r.ask(ctx, dial, nil, r.receiveIndex); err != nil {
			return err
		}
		if err := r.survey(ctx); is[*CorruptError](err) {
			return errors.New("it sent an index that does not match the layer's name")
		} else if err != nil {
			return err
		}
	}
	var bytes int64
	for _, span := range r.wanted {
		bytes += int64(span.Count) * page.Size
	}
	if ctx.Value(unhurried{}) != nil || bytes > syncEvery { // a desktop that waits for a little gets it, even below the floor
		if err := r.writer.room.errIfLacking(bytes); err != nil {
			return r.refused(err)
		}
	}
	for len(r.wanted) > 0 {
		spans := slices.Clone(r.wanted[:min(len(r.wanted), maxSpans)])
		err := r.ask(ctx, dial, spans, func(answer *chunkReader) error { return r.receiveBlocks(answer, spans) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *repair) ask(ctx context.Context, dial func() (net.Conn, error), spans []layer.Span, take func(*chunkReader) error) error {
	conn, err := dial()
	if err != nil {
		return err
	}
	return converse(ctx, conn, func() error {
		if err := send(conn, requestHeader{wireVersion, r.name, uint32(len(spans))}, spans); err != nil {
			return err
		}
		answer, err := newChunkReader(conn)
		if err != nil {
			return err
		}
		defer answer.decoder.Close()
		return take(answer)
	})
}

// receiveIndex puts an index at the end of the file, and keeps the blocks before it.
func (r *repair) receiveIndex(answer *chunkReader) error {
	count, err := answer.next(4)
	if err != nil {
		return err
	}
	blocks := int(le.Uint32(count))
	for offset, length := range indexPieces(blocks) {
		chunk, err := answer.next(length)
		if err != nil {
			return err
		}
		if err := r.write(chunk, offset); err != nil {
			return err
		}
	}
	return r.refused(r.file.Truncate(layer.Offset(blocks) + layer.IndexSize(blocks)))
}

// receiveBlocks takes spans, a copy of the start of r.wanted, and strikes off each chunk once written.
func (r *repair) receiveBlocks(answer *chunkReader, spans []layer.Span) error {
	for _, span := range spans {
		for offset, length := range spanPieces(span) {
			chunk, err := answer.next(length)
			if err != nil {
				return err
			}
			if r.indexed.Match(int(offset/page.Size), chunk) != nil {
				return errors.New("it sent a block that does not match its hash")
			}
			if err := r.write(chunk, offset); err != nil {
				return err
			}
			r.wanted[0].First += uint32(length / page.Size)
			r.wanted[0].Count -= uint32(length / page.Size)
		}
		r.wanted = r.wanted[1:]
	}
	return nil
}
