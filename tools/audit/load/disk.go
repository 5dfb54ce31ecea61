package load

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

const (
	block     = history.Block
	diskBytes = 16 << 20
	writers   = 4 // of the small cells

	// A new `disk serve` runs on the desktop's host, where it would hear a stale owner's acknowledgement. Most end when the
	// desktop leaves that host. One in stayEvery goes on through its former host, for the whole sessionLength.
	sessionLength = 15 * time.Second
	stayEvery     = 12
)

var baseImage = sync.OnceValue(func() []byte { return noise(diskBytes, "base") })

// A cell is a register on a disk. Its version 0 is the image's content.
type cell struct {
	index, offset, size int
	sent                int // the latest version; belongs to the cell's writer
}

// A disk is a desktop's, as the audit divides it.
type disk struct {
	*desktop
	cells    []*cell
	sessions int

	small    []*cell // some share a block with other writers' cells
	straddle []*cell // each lies across blocks, so it may be torn while it is written
	stretch  []*cell // one block each, end to end, for large requests
}

func newDisk(of *desktop) *disk {
	d := &disk{desktop: of}
	add := func(count, first, stride, size int) []*cell {
		for i := range count {
			d.cells = append(d.cells, &cell{index: len(d.cells), offset: first + i*stride, size: size})
		}
		return d.cells[len(d.cells)-count:]
	}
	d.small = slices.Concat(add(128, 0, block/writers, block/writers), add(192, diskBytes-block, -9*block, block))
	d.stretch = add(640, 1<<20, block, block)
	d.straddle = add(256, 4<<20, 6000, 6000)
	return d
}

// A diskClient is one connection to a disk.
type diskClient struct {
	*disk
	nbd    *nbdClient
	via    string
	failed atomic.Bool
}

// session serves the disk for as long as work takes.
func (d *disk) session(ctx context.Context, work func(*diskClient)) {
	host, _ := d.Watcher.Where(d.Name)
	c := &diskClient{disk: d, via: cmp.Or(host, d.Nodes("")[0])}
	d.sessions++
	var server *rig.Server
	if err := rig.Eventually(ctx, func(ctx context.Context) (err error) {
		if server, err = d.Near(c.via).Serve(ctx, d.tell("disk"), "disk", "serve", d.Name); err != nil {
			return err
		}
		if c.nbd, err = dialNBD(server.Socket); err != nil {
			server.Stop()
		}
		return err
	}); err != nil {
		d.Log.Fail(history.Recovery, d.Name, "its disk could not be served: %v", err)
		return
	}
	defer server.Stop()
	defer c.nbd.close()
	work(c)
}

// scribble keeps many requests in flight.
func (c *diskClient) scribble(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sessionLength)
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		for c.sessions%stayEvery != 0 && rig.Rest(ctx, 100*time.Millisecond) {
			if host, _ := c.Watcher.Where(c.Name); host != c.via {
				cancel()
			}
		}
	})
	workers := 0
	repeat := func(step func(*rand.Rand)) {
		workers++
		draw := c.newDraw("disk", c.sessions, workers)
		all.Go(func() {
			for rig.Rest(ctx, 40*time.Millisecond) && !c.failed.Load() {
				step(draw)
			}
		})
	}
	for writer := range writers {
		repeat(func(draw *rand.Rand) { c.write(c.pick(draw, writer)) })
		repeat(func(draw *rand.Rand) { c.read(c.pick(draw, writer)) })
	}
	repeat(func(draw *rand.Rand) { c.write(rig.Pick(draw, c.straddle)) })
	repeat(func(draw *rand.Rand) {
		c.rewrite(draw, c.stretch)
		rig.Rest(ctx, rig.UpTo(draw, 3*time.Second))
	})
}

// pick favours the first few cells, so that reads meet writes in flight.
func (d *disk) pick(draw *rand.Rand, writer int) *cell {
	rows := len(d.small) / writers
	if draw.IntN(2) == 0 {
		rows = 2
	}
	return d.small[draw.IntN(rows)*writers+writer]
}

// rewrite writes 132 KiB to 2.5 MiB at once. Only each block is promised to be whole.
func (c *diskClient) rewrite(draw *rand.Rand, stretch []*cell) {
	count := 33 + draw.IntN(len(stretch)>>draw.IntN(4)-32)
	c.write(stretch[draw.IntN(len(stretch)-count+1):][:count]...)
}

// read reads cells that lie end to end.
func (c *diskClient) read(cells ...*cell) {
	began, first := history.Now(), cells[0].offset
	data := make([]byte, len(cells)*cells[0].size)
	err := c.nbd.do(nbdRead, first, data)
	c.record(history.Access{Span: history.Since(began), Cell: cells[0].index, Versions: c.versions(cells, data, first)}, err)
}

// versions returns those of some cells, in data that was read at an offset.
func (d *disk) versions(cells []*cell, data []byte, offset int) (found []int) {
	for _, c := range cells {
		version := 0
		if value := data[c.offset-offset:][:c.size]; !bytes.Equal(value, baseImage()[c.offset:][:c.size]) {
			version = versionOf(d.Name, c.index, value)
		}
		found = append(found, version)
	}
	return found
}

// write reads the cells first, so that no lost write is hidden by the next.
func (c *diskClient) write(cells ...*cell) {
	c.read(cells...)
	var data []byte
	a, kind := history.Access{Write: true, Cell: cells[0].index}, uint16(nbdWriteZeroes)
	for _, cell := range cells {
		cell.sent++
		value := make([]byte, cell.size)
		if cell.sent%history.ZeroEvery != 0 {
			value, kind = stamp(c.Name, cell.index, cell.sent, cell.size), nbdWrite
		}
		data, a.Versions = append(data, value...), append(a.Versions, cell.sent)
	}
	began := history.Now()
	err := c.nbd.do(kind, cells[0].offset, data)
	a.Span = history.Since(began)
	c.record(a, err)
}

func (c *diskClient) record(a history.Access, err error) {
	a.Desktop, a.Via, a.Err = c.Name, c.via, history.Text(err)
	c.Log.Add(a)
	if err != nil {
		c.failed.Store(true)
	}
}

// sweep reads the whole disk, once nothing writes it.
func (c *diskClient) sweep() {
	began, data := history.Now(), make([]byte, diskBytes)
	err := c.nbd.do(nbdRead, 0, data)
	c.whole(history.Access{Span: history.Since(began), Via: c.via, Err: history.Text(err)}, data)
}

// export reads the whole disk again, with `desktop export`.
func (d *disk) export(ctx context.Context) {
	began, file := history.Now(), d.Path(".raw")
	defer os.Remove(file)
	r := d.Ask(ctx, "desktop", "export", d.Name, file)
	data, err := os.ReadFile(file)
	if err = cmp.Or(r.Failure(), err); err != nil || len(data) != diskBytes {
		d.Log.Fail(history.Disk, d.Name, "its export has %d bytes: %v", len(data), err)
		return
	}
	d.whole(history.Access{Span: history.Since(began), Via: r.Via, Export: true}, data)
}

// whole logs a read of the whole disk, and spoils the data.
func (d *disk) whole(a history.Access, data []byte) {
	a.Desktop, a.Versions = d.Name, d.versions(d.cells, data, 0)
	d.Log.Add(a)
	for _, cell := range d.cells {
		copy(data[cell.offset:][:cell.size], baseImage()[cell.offset:])
	}
	if a.Err == "" && !bytes.Equal(data, baseImage()) {
		d.Log.Fail(history.Disk, d.Name, "it has changed where nobody wrote")
	}
}
