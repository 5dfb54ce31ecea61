package codec

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/flanglet/kanzi-go/v2/bitstream"
	"github.com/flanglet/kanzi-go/v2/entropy"
	"github.com/ulikunitz/xz/lzma"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

type pb struct {
	Volume Source
	Pages  []Page
	Held   map[Ref][]byte
}
type nopc struct{ bytes.Buffer }

func (*nopc) Close() error { return nil }

func cpu() time.Duration {
	var n unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &n)
	return time.Duration(n.Nano())
}

func tpaq(kind string, prime, data []byte) int {
	if len(data) == 0 {
		return 0
	}
	ctx := map[string]any{"entropy": kind, "blockSize": uint(max(len(prime)+len(data), 1<<16) * 2), "size": uint(max(len(prime)+len(data), 1<<16))}
	p, _ := entropy.NewTPAQPredictor(&ctx)
	for _, b := range prime {
		for i := 7; i >= 0; i-- {
			p.Update(b >> i & 1)
		}
	}
	out := new(nopc)
	bs, _ := bitstream.NewDefaultOutputBitStream(out, 1<<16)
	e, _ := entropy.NewBinaryEntropyEncoder(bs, p)
	e.Write(data)
	e.Dispose()
	bs.Close()
	return out.Len()
}
func zs(l Level, dict, data []byte) int {
	if len(data) == 0 {
		return 0
	}
	f := frame{raw: data}
	f.pack(l, dict)
	return len(f.packed)
}
func br(q int, data []byte) int {
	var b bytes.Buffer
	w := brotli.NewWriterOptions(&b, brotli.WriterOptions{Quality: q, LGWin: 24})
	w.Write(data)
	w.Close()
	return b.Len()
}
func lz(data []byte) int {
	var b bytes.Buffer
	w, _ := lzma.WriterConfig{DictCap: 1 << 24, Properties: &lzma.Properties{LC: 0, LP: 3, PB: 3}}.NewWriter(&b)
	w.Write(data)
	w.Close()
	return b.Len()
}

func split(b *pb, primed bool) ([streamCount][]byte, []byte, []kind) {
	sent, target := findCopies(b.Pages)
	deltas := make([]delta, 1)
	for i := range sent {
		if sent[i] == whole {
			sent[i] = deltas[0].choose(&b.Pages[i], primed)
		}
	}
	s, d := gather(b.Pages, sent, target, deltas)
	return s, d, sent
}
func each(b *pb, primed bool, f func(s int, dict, data []byte) int) (n [streamCount]int) {
	s, d, _ := split(b, primed)
	for i := range s {
		switch {
		case i == noises:
			n[i] = zs(Fast, nil, s[i])
		case i == wholes:
			n[i] = f(i, d, s[i])
		default:
			n[i] = f(i, nil, s[i])
		}
	}
	return
}

var _ = page.Size

type opt struct {
	name string
	f    func(b *pb) [streamCount]int
}

var opts = []opt{
	{"good", func(b *pb) [streamCount]int {
		return each(b, false, func(_ int, d, x []byte) int { return zs(Good, nil, x) })
	}},
	{"better", func(b *pb) [streamCount]int {
		return each(b, true, func(_ int, d, x []byte) int { return zs(Better, d, x) })
	}},
	{"best", func(b *pb) [streamCount]int {
		return each(b, true, func(_ int, d, x []byte) int { return zs(Best, d, x) })
	}},
	{"br9", func(b *pb) [streamCount]int { return each(b, false, func(_ int, d, x []byte) int { return br(9, x) }) }},
	{"br10", func(b *pb) [streamCount]int { return each(b, false, func(_ int, d, x []byte) int { return br(10, x) }) }},
	{"lzma", func(b *pb) [streamCount]int { return each(b, false, func(_ int, d, x []byte) int { return lz(x) }) }},
	{"tpaq", func(b *pb) [streamCount]int {
		return each(b, false, func(_ int, d, x []byte) int { return tpaq("TPAQ", nil, x) })
	}},
	{"tpaq-primed", func(b *pb) [streamCount]int {
		return each(b, true, func(_ int, d, x []byte) int { return tpaq("TPAQ", d, x) })
	}},
	{"tpaqx-primed", func(b *pb) [streamCount]int {
		return each(b, true, func(_ int, d, x []byte) int { return tpaq("TPAQX", d, x) })
	}},
}

func TestProbe(t *testing.T) {
	f, err := os.Open(os.Getenv("GOB"))
	if err != nil {
		t.Skip()
	}
	var all []*pb
	if err := gob.NewDecoder(f).Decode(&all); err != nil {
		t.Fatal(err)
	}
	var raw [streamCount]int
	var kinds [kindCount]int
	var some []*pb
	step := 1
	fmt.Sscan(os.Getenv("STEP"), &step)
	for i, b := range all {
		if i%step == step-1 {
			some = append(some, b)
		}
	}
	dict := 0
	for _, b := range some {
		s, d, k := split(b, true)
		dict += len(d)
		for i := range s {
			raw[i] += len(s[i]) / 1000
		}
		for _, k := range k {
			kinds[k]++
		}
	}
	fmt.Println(len(some), "batches; raw", raw, "dict", dict/1000, "kinds", kinds)
	re := regexp.MustCompile(os.Getenv("ONLY"))
	sem := make(chan int, 7)
	for _, o := range opts {
		if !re.MatchString(o.name) {
			continue
		}
		var mu sync.Mutex
		var wg sync.WaitGroup
		var sum [streamCount]int
		var took time.Duration
		for _, b := range some {
			sem <- 1
			wg.Go(func() {
				runtime.LockOSThread()
				t0 := cpu()
				n := o.f(b)
				mu.Lock()
				took += cpu() - t0
				for i := range n {
					sum[i] += n[i]
				}
				mu.Unlock()
				<-sem
			})
		}
		wg.Wait()
		total := 0
		for i := range sum {
			total += sum[i]
			sum[i] /= 1000
		}
		fmt.Printf("%-28s %7d kB %6.1fs %v\n", o.name, total/1000, took.Seconds(), sum)
	}
}
