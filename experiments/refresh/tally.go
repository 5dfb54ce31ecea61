package main

import (
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/experiments/internal/cpu"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// A tally adds up what batches cost at one level.
type tally struct {
	level codec.Level

	mu    sync.Mutex
	bytes [codec.Memory + 1]int
	took  time.Duration
	kinds map[string]int
}

func talliesOf(names string) (tallies []*tally, _ error) {
	for name := range strings.SplitSeq(names, ",") {
		t := new(tally)
		for t.level.String() != name {
			if t.level++; t.level > codec.Dense {
				return nil, fmt.Errorf("the codec has no level %q", name)
			}
		}
		tallies = append(tallies, t)
	}
	return tallies, nil
}

func (t *tally) add(b *batch, most codec.Level) (err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	level, began := min(t.level, most), cpu.Time()
	if level == codec.Dense && !codec.Repays(b.pages) {
		level = codec.Good
	}
	data := codec.Encode(nil, b.pages, level)
	took := cpu.Time() - began
	if *decode {
		var decoded codec.Batch
		decoded, err = codec.Decode(data, int(b.pages[len(b.pages)-1].Number)+1, b)
		page.Return(decoded.Content)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes[b.volume], t.took = t.bytes[b.volume]+len(data), t.took+took
	return err
}

func (t *tally) addKind(kind string, pages []codec.Page, most codec.Level) {
	size := len(codec.Encode(nil, pages, min(t.level, most)))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kinds == nil {
		t.kinds = map[string]int{}
	}
	t.kinds[kind] += size
}

// sortByKind splits a batch by what the guest has its pages for now.
func (d *desktop) sortByKind(b *batch) map[string][]codec.Page {
	if b.volume == codec.Disk {
		return map[string][]codec.Page{"disk": b.pages}
	}
	const leastReported = trace.Free + 9
	parts := map[string][]codec.Page{}
	for _, p := range b.pages {
		kind := "free, in blocks of 2 MiB"
		switch use := trace.Use(d.uses[p.Number]); {
		case use == trace.Program:
			kind = "programs: " + looksLike(p.Content)
		case use < trace.JustFreed:
			kind = [...]string{trace.Kernel: "kernel", trace.FileCache: "file cache"}[use]
		case use < leastReported:
			kind = "free, in smaller blocks"
		}
		parts[kind] = append(parts[kind], p)
	}
	return parts
}

// looksLike guesses what a page holds, from the words that are not zero.
func looksLike(content []byte) string {
	var all, pixels, pointers, text int
	seen := map[byte]bool{}
	for word := range slices.Chunk(content, 8) {
		switch w := binary.LittleEndian.Uint64(word); {
		case w == 0:
			continue
		case word[3] == word[7] && (word[3] == 0xff || word[3] == 0 && word[2] != 0 && word[6] != 0):
			pixels++
		case w>>40 != 0 && (w>>47 == 0 || w>>51 == 0x1fff):
			pointers++
		case w&0x8080808080808080 == 0 && w&0x6060606060606060 != 0:
			text++
		}
		all, seen[word[0]], seen[word[7]] = all+1, true, true
	}
	switch {
	case pixels > all*3/4:
		return "pixels"
	case pointers > all/8:
		return "heap"
	case text > all*3/4:
		return "text"
	case len(seen) > 230:
		return "compressed"
	}
	return "other"
}

func mb(bytes ...int) string {
	sum := 0
	for _, b := range bytes {
		sum += b
	}
	return fmt.Sprintf("%.1f", float64(sum)/1e6)
}

func report(days []*day) {
	header := func(columns ...string) {
		fmt.Printf("\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
	}
	header("Habit", "Level", "Refreshes", "Disk ahead", "Memory ahead", "Disk in the move", "Memory in the move", "All", "CPU ahead, s")
	for _, y := range days {
		for _, t := range y.ahead {
			fmt.Printf("| %s | %v | %d | %s | %s | %s | %s | %s | %.0f |\n", y.name, t.level, y.refreshes, mb(t.bytes[codec.Disk]), mb(t.bytes[codec.Memory]),
				mb(y.move.bytes[codec.Disk]), mb(y.move.bytes[codec.Memory]), mb(append(t.bytes[:], y.move.bytes[:]...)...), t.took.Seconds())
		}
	}
	if !*byKind {
		return
	}
	header("Habit", "Kind", "Ahead", "In the move")
	for _, y := range days {
		kinds := slices.AppendSeq(slices.Collect(maps.Keys(y.move.kinds)), maps.Keys(y.ahead[0].kinds))
		slices.Sort(kinds)
		for _, k := range slices.Compact(kinds) {
			fmt.Printf("| %s | %s | %s | %s |\n", y.name, k, mb(y.ahead[0].kinds[k]), mb(y.move.kinds[k]))
		}
	}
}
