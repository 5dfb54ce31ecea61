package disk

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// A Snapshot is a desktop's whole disk at one earlier moment, as an nbd.Device that can only be read.
type Snapshot struct {
	// Spec is the desktop's latest that this node knows of, but for the size of its disk.
	Spec ledger.Spec

	Name string

	// Tenant is the person whose desktop it was.
	Tenant ledger.Tenant

	// LastResort means that no node has a copy that is less suspect.
	LastResort bool

	beneath *Disk // for its image
	desktop snapshots.Desktop
	id      snapshots.ID
	reader  *archive.Reader
}

// OpenSnapshot opens this node's copy of a snapshot. The caller closes it.
func OpenSnapshot(ctx context.Context, h *site.Handle, layers *depot.Depot, of snapshots.Desktop, id snapshots.ID) (_ *Snapshot, err error) {
	s := &Snapshot{desktop: of, id: id}
	s.reader, err = loop.Await(context.WithoutCancel(ctx), h.Real, func(done func(*archive.Reader, error)) { //nolint:forbidigo // it ends with the loop, and the reader must be closed
		s.Spec = h.Agent.Snapshots().Spec(of)
		for _, held := range h.Agent.Snapshots().Held(of) {
			if held.ID == id {
				s.Name = held.Name
				s.Tenant = held.Tenant()
			}
		}
		h.Agent.Snapshots().Read(of, id, done)
	})
	if err != nil {
		return nil, err
	}
	s.Spec.DiskBytes = int64(s.reader.Tree().Pages()) * page.Size
	if s.beneath, err = Open(ctx, h, layers, &ledger.Desktop{Name: of.Name, Spec: s.Spec}, User{}); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close may be called once no other call is in progress.
func (s *Snapshot) Close() { s.reader.Close() }

// Size implements nbd.Device.
func (s *Snapshot) Size() int64 { return s.Spec.DiskBytes }

// Content returns a hash in which any two snapshots differ whose disks do.
func (s *Snapshot) Content() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%d %s %s", s.Size(), s.Spec.Layers, s.reader.Tree().Root())))
}

// WriteAt implements nbd.Device.
func (*Snapshot) WriteAt(context.Context, []byte, int64) error { return syscall.EROFS }

// Zero implements nbd.Device.
func (*Snapshot) Zero(context.Context, int64, int64) error { return syscall.EROFS }

// ReadAt implements nbd.Device.
func (s *Snapshot) ReadAt(ctx context.Context, p []byte, off int64) error {
	whole := spanOf(off, int64(len(p)))
	buf := make([]byte, whole.bytes())
	for i := range whole.count {
		if err := s.read(ctx, whole.first+page.Number(i), page.At(buf, i)); err != nil {
			return err
		}
	}
	if len(p) > 0 {
		copy(p, buf[off%page.Size:])
	}
	return nil
}

// read fails with nbd.ErrDisconnect if this node's copy is damaged, and another's may not be.
func (s *Snapshot) read(ctx context.Context, n page.Number, dst []byte) error {
	if s.reader.Tree().Get(n) == page.Absent {
		return s.beneath.readImage(ctx, n, dst)
	}
	_, err := s.reader.Read(n, dst)
	if err != nil {
		s.beneath.site.Do(func() { s.beneath.site.Agent.Snapshots().Failed(s.desktop, s.id, err) })
		if !s.LastResort {
			err = fmt.Errorf("%w: %w", nbd.ErrDisconnect, err)
		}
	}
	return err
}

// Export calls write with extents, in rising order, which over zeros give the disk. An extent is valid only until write returns.
func (s *Snapshot) Export(ctx context.Context, write func(off int64, data []byte) error) error {
	tree, image := s.reader.Tree(), s.beneath.image
	return s.export(ctx, write, func(yield func(page.Number) bool) {
		for n := range union(span{count: tree.Pages()}, image.Next, tree.Next) {
			if h := tree.Get(n); h != page.Zero && (h != page.Absent || image.Hash(n) != page.Zero) && !yield(n) {
				return
			}
		}
	})
}

// ExportSince is Export for extents that go over another snapshot of the same desktop, which counts as zeros beyond its end.
func (s *Snapshot) ExportSince(ctx context.Context, other *Snapshot, write func(off int64, data []byte) error) error {
	tree := s.reader.Tree()
	return s.export(ctx, write, hashtree.Diff(archive.Resized(other.reader.Tree(), tree.Pages()), tree))
}

func (s *Snapshot) export(ctx context.Context, write func(off int64, data []byte) error, numbers iter.Seq[page.Number]) error {
	out := &extents{write: write, buf: make([]byte, 0, extentBlocks*page.Size)}
	for n := range numbers {
		dst, err := out.add(n)
		if err == nil {
			err = s.read(ctx, n, dst)
		}
		if err == nil {
			err = context.Cause(ctx)
		}
		if err != nil {
			return err
		}
	}
	return out.flush()
}
