package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Export writes a desktop's disk, as it was at one moment, to what begin returns, which must read as zeros or as the request's earlier snapshot.
// An export that breaks off, as when the desktop moves, starts again with another call to begin, but never on another desktop of the name.
func (c *Client) Export(ctx context.Context, q *apiv1.ExportDiskRequest, begin func(head *apiv1.ExportDiskResponse) (io.WriterAt, error)) error {
	const forgiven = 3 // tries that had begun, and after which the client's patience is whole again
	var begun int
	same, err := c.sameDisk(ctx, q.GetName())
	if err != nil {
		return err
	}
	return c.repeat(ctx, func(progressed func()) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.ExportDisk(ctx, q)
		if err != nil {
			return err
		}
		defer stream.Close()
		if !stream.Receive() {
			return cmp.Or(stream.Err(), errors.New("the node sent no disk"))
		}
		if err := same(ctx, stream.Msg()); err != nil {
			return err
		}
		if begun++; begun <= forgiven {
			progressed()
		}
		size := stream.Msg().GetSizeBytes()
		if size == 0 || size > hashtree.MaxPages*page.Size {
			return fmt.Errorf("the node announced a disk of %d bytes", size)
		}
		disk, err := begin(stream.Msg())
		for err == nil && stream.Receive() {
			off, data := stream.Msg().GetOffset(), stream.Msg().GetData()
			if off > size || uint64(len(data)) > size-off {
				return fmt.Errorf("the node sent %d bytes at offset %d of a disk of %d", len(data), off, size)
			}
			_, err = disk.WriteAt(data, int64(off))
		}
		return cmp.Or(err, stream.Err())
	})
}

// sameDisk returns a check that each try of an export is of the disk that the first was. A snapshot is known by its content, since its desktop may be out of reach.
func (c *Client) sameDisk(ctx context.Context, name string) (func(context.Context, *apiv1.ExportDiskResponse) error, error) {
	if strings.Contains(name, "@") {
		var content string
		return func(_ context.Context, head *apiv1.ExportDiskResponse) error {
			if content = cmp.Or(content, head.GetContent()); content != head.GetContent() {
				return fmt.Errorf("the name %s has passed to another snapshot during the export", name)
			}
			return nil
		}, nil
	}
	first, err := c.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name})
	return func(ctx context.Context, _ *apiv1.ExportDiskResponse) error {
		_, err := c.Again(ctx, first) // a desktop that still has the name had it when the stream began
		return err
	}, err
}
