package depot

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// A node whose disk has failed can mend no layer, yet its desktops must read and move.
//
// A stream of lendService has a loan, little-endian, and then that many layers' names, bottom first. The answer is the blocks of that image, or nothing.
const (
	lendService = "layer-lend"

	maxLoan    = 256 // blocks
	lendWithin = 2 * time.Second
)

type loan struct {
	First          page.Number
	Blocks, Layers uint16
}

// Usable is Readable for a desktop that is here already. If this node cannot make its image whole, it returns what is left of that.
func (d *Depot) Usable(ctx context.Context, layers []page.Hash) (*image.Image, error) {
	img, err := d.Readable(ctx, layers)
	if _, missing := errors.AsType[*image.MissingError](err); err != nil && !missing && ctx.Err() == nil {
		if remains, gone := d.Remains(layers); gone == nil {
			return remains, nil
		}
	}
	return img, err
}

// Borrow fills dst with an image's blocks from another node of the site, and keeps nothing.
func (d *Depot) Borrow(ctx context.Context, layers []page.Hash, first page.Number, dst []byte) error {
	for part := range slices.Chunk(dst, maxLoan*page.Size) {
		lenders := d.nodesOf(d.self.Site())
		if last := d.lender.Load(); last != nil {
			lenders = after([]cluster.Node{*last}, lenders)
		}
		err := errors.New("the site has no other node")
		for node := range lenders {
			if err = d.borrowFrom(ctx, node, layers, first, part); err == nil {
				d.lender.Store(&node)
				break
			}
		}
		if err != nil {
			return err
		}
		first += maxLoan
	}
	return nil
}

func (d *Depot) borrowFrom(ctx context.Context, node cluster.Node, layers []page.Hash, first page.Number, dst []byte) error {
	ctx, cancel := context.WithTimeout(ctx, lendWithin)
	defer cancel()
	conn, err := d.transport.Dial(ctx, node, lendService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	asked := loan{first, uint16(len(dst) / page.Size), uint16(len(layers))}
	if err := errors.Join(binary.Write(conn, binary.LittleEndian, asked), binary.Write(conn, binary.LittleEndian, layers)); err != nil {
		return err
	}
	_, err = io.ReadFull(conn, dst)
	return err
}

func (d *Depot) lend(_ context.Context, from cluster.Node, conn *wan.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(lendWithin)) // fails only if the read will
	var asked loan
	if binary.Read(conn, binary.LittleEndian, &asked) != nil || asked.Blocks > maxLoan || from.Site() != d.self.Site() {
		return
	}
	layers, blocks := make([]page.Hash, asked.Layers), make([]byte, int(asked.Blocks)*page.Size)
	if binary.Read(conn, binary.LittleEndian, layers) != nil || slices.ContainsFunc(layers, func(l page.Hash) bool { return !d.Has(l) }) {
		return
	}
	if img, err := d.Open(layers); err == nil && img.Read(asked.First, blocks) == nil {
		_, _ = conn.Write(blocks) // the borrower tries another node
	}
}
