package depot

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// A node answers a stream of lackService with the layers that its site needs and that it has no copy of, or a corrupt one:
//
//	version u8 | n u32, little-endian | n x layer's name
//
// A node whose ledger may be out of date closes the stream without a word.
// It answers a stream of crampService in the same form, with the layers that it lacks the room to bring into its site.
const (
	lackService  = "layer-lacks"
	crampService = "layer-cramps"
	lackVersion  = 1
	maxLacks     = 1 << 16
	lacksWithin  = 5 * time.Second
)

type lackHeader struct {
	Version uint8
	Count   uint32
}

func (c *Maintainer) tellLacks(_ context.Context, _ cluster.Node, conn *wan.Conn) {
	defer conn.Close()
	var needed map[page.Hash]bool
	if !c.Read(func(state *ledger.State) { needed = state.Needed() }) {
		return
	}
	var lacks []page.Hash
	for layer := range needed {
		if c.depot.Lacks(layer) {
			lacks = append(lacks, layer)
		}
	}
	tell(conn, lacks)
}

func (c *Maintainer) tellCramps(_ context.Context, _ cluster.Node, conn *wan.Conn) {
	defer conn.Close()
	tell(conn, c.failed(func(f failure) bool { return f.cramped }))
}

func tell(conn *wan.Conn, layers []page.Hash) {
	_ = conn.SetDeadline(time.Now().Add(lacksWithin)) // fails only if the write will
	_, _ = conn.Write(encodeLacks(layers))            // the node that asked tries another
}

func encodeLacks(lacks []page.Hash) []byte {
	message := binary.LittleEndian.AppendUint32([]byte{lackVersion}, uint32(len(lacks)))
	for _, layer := range lacks {
		message = append(message, layer[:]...)
	}
	return message
}

func readLacks(r io.Reader) ([]page.Hash, error) {
	var header lackHeader
	switch err := binary.Read(r, binary.LittleEndian, &header); {
	case err != nil:
		return nil, err
	case header.Version != lackVersion:
		return nil, fmt.Errorf("the answer has version %d, and this release speaks version %d", header.Version, lackVersion)
	case header.Count > maxLacks:
		return nil, fmt.Errorf("the answer has %d layers, and the limit is %d", header.Count, maxLacks)
	}
	lacks := make([]page.Hash, header.Count)
	return lacks, binary.Read(r, binary.LittleEndian, lacks)
}

// ask sends a list of layers, if there are any, and returns the list that the node answers with.
func (d *Depot) ask(ctx context.Context, node cluster.Node, service string, layers ...page.Hash) ([]page.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, lacksWithin)
	defer cancel()
	conn, err := d.transport.Dial(ctx, node, service)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if len(layers) > 0 {
		if _, err := conn.Write(encodeLacks(layers)); err != nil {
			return nil, err
		}
	}
	return readLacks(conn)
}

// LackedBy returns the layers that another node's site needs, and of which that node has no sound copy.
func (d *Depot) LackedBy(ctx context.Context, node cluster.Node) ([]page.Hash, error) {
	return d.ask(ctx, node, lackService)
}

// lackedAt returns those of the layers that a site needs and that none of its nodes has, leaving this one out.
// It returns them all if no node answers.
func (d *Depot) lackedAt(ctx context.Context, site cluster.Site, layers []page.Hash) []page.Hash {
	lacked, _ := d.heldByFewer(ctx, site, layers, 1)
	return lacked
}

// scarceAt returns those of the layers that a site may need, and might lose with one node. No copy of them may be removed.
func (d *Depot) scarceAt(ctx context.Context, site cluster.Site, layers []page.Hash) []page.Hash {
	scarce, _ := d.heldByFewer(ctx, site, layers, ledger.LayerCopies)
	return scarce
}

// heldByFewer returns the layers of which fewer than so many nodes of a site say that they do not lack them, and whether any answered.
func (d *Depot) heldByFewer(ctx context.Context, site cluster.Site, layers []page.Hash, nodes int) (_ []page.Hash, answered bool) {
	layers, content := slices.Clone(layers), map[page.Hash]int{}
	for node := range d.nodesOf(site) {
		if len(layers) == 0 {
			break
		}
		if lacks, err := d.ask(ctx, node, lackService); err == nil {
			answered = true
			before := maps.Clone(content) // a layer may be given twice
			layers = slices.DeleteFunc(layers, func(layer page.Hash) bool {
				if !slices.Contains(lacks, layer) {
					content[layer] = before[layer] + 1
				}
				return content[layer] >= nodes
			})
		}
	}
	return layers, answered
}
