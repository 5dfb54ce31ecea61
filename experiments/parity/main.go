// Parity compares three ways to keep a standby's memory through the loss of one node, and prints a Markdown table.
//
//	go run ./experiments/parity
//
// Each way stores the same stand-ins' pages as a standby packs them, loses each node in turn, and must give every page back.
// Bytes are given as multiples of one copy. The product uses the second copy.
package main

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"log"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// desktops is how many share one parity. With the parity's own node, that takes a site of five.
const desktops = 4

// A stripe is packed pages on different nodes, and their XOR on one more. With one page, that is a second copy.
type stripe struct {
	pages  [][]byte
	remote int // how many of the pages are not at their desktop's keeper; they come last
}

func xor(blocks ...[]byte) (sum []byte) {
	for _, b := range blocks {
		sum = append(sum, make([]byte, max(len(b)-len(sum), 0))...)
		subtle.XORBytes(sum, sum, b)
	}
	return sum
}

// A cost is in bytes.
type cost struct {
	copy, disk int
	refresh    int // over the LAN, to change every page
	load       int // over the LAN, to load the memory at its keeper
	mend       int // over the LAN, to make every page again from what the other nodes have
}

func (c *cost) add(s stripe) {
	parity := xor(s.pages...)
	c.disk += len(parity)
	for i, p := range s.pages {
		c.copy, c.disk, c.refresh = c.copy+len(p), c.disk+len(p), c.refresh+len(p)
		if i >= len(s.pages)-s.remote {
			c.refresh, c.load = c.refresh+2*len(p), c.load+len(p) // its old version is read, to apply a diff to
		}
		rest := append(slices.Delete(slices.Clone(s.pages), i, i+1), parity)
		if !bytes.Equal(xor(rest...)[:len(p)], p) {
			log.Fatal("a page was not recovered")
		}
		if len(p) == 0 {
			continue
		}
		for _, b := range rest {
			c.mend += len(b)
		}
	}
}

// packed returns a stand-in's pages as they are stored, and nil for those that are zeros or in the image.
func packed(seed uint64) ([][]byte, error) {
	p, key := workload.Default(), workload.NewKey("parity")
	p.DiskMiB, p.BaseDataMiB = 256, 256
	memory := make([]byte, p.MemoryBytes())
	w := workload.Boot(workload.Memory{Bytes: memory, BeforeWrite: func(page.Number) {}}, p.DiskBytes(), p, key, seed, 1)
	for more := true; more; {
		var err error
		if more, err = w.Step(); err != nil {
			return nil, err
		}
	}
	known, block := map[page.Hash]bool{page.Zero: true}, make([]byte, page.Size)
	for n := range page.Number(p.BaseBlocks()) {
		key.Base(n, block)
		known[page.Sum(block)] = true
	}
	pages := make([][]byte, len(memory)/page.Size)
	for n := range pages {
		if h := page.Sum(page.At(memory, n)); !known[h] {
			pages[n] = store.Pack(page.Number(n), h, page.At(memory, n)).Data
		}
	}
	return pages, nil
}

func main() {
	var second, striped, shared cost
	all := make([][][]byte, desktops)
	for i := range all {
		pages, err := packed(uint64(i + 1))
		if err != nil {
			log.Fatal(err)
		}
		all[i] = pages
		for pair := range slices.Chunk(pages, 2) {
			second.add(stripe{pages: pair[:1]})
			second.add(stripe{pages: pair[1:]})
			striped.add(stripe{pages: pair, remote: 1})
		}
	}
	for n := range all[0] {
		var s stripe
		for _, pages := range all {
			s.pages = append(s.pages, pages[n])
		}
		shared.add(s)
	}
	fmt.Printf("One copy is %.3f of the memory.\n\n", float64(second.copy)/float64(desktops*len(all[0])*page.Size))
	fmt.Println("| | Disk | LAN, to refresh | LAN, to load | LAN, to mend |\n|---|---|---|---|---|")
	for i, c := range []cost{second, striped, shared} {
		times := func(bytes int) float64 { return float64(bytes) / float64(c.copy) }
		name := []string{"A second copy", "Two halves and their parity", "One parity for four desktops"}[i]
		fmt.Printf("| %s | %.2f | %.2f | %.2f | %.2f |\n", name, times(c.disk), times(c.refresh), times(c.load), times(c.mend))
	}
}
