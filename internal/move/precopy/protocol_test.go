package precopy

import (
	"bytes"
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

var greeting = hello{
	Sighting: ledger.Sighting{Name: "ann", ID: "0a", Site: "a", Epoch: 1},
	Spec:     ledger.Spec{ID: "0a", MemoryBytes: page.Size, DiskBytes: page.Size},
	Worth:    ledger.Coming,
}

func TestAHelloMustDescribeAPossibleDesktop(t *testing.T) {
	require.NoError(t, greeting.check(ledger.Spec{}, false))
	require.NoError(t, greeting.check(ledger.Spec{ID: "0a"}, false), "the site has only heard of it")
	require.NoError(t, greeting.check(greeting.Spec, true))
	require.Error(t, greeting.check(ledger.Spec{}, true))
	for want, spoil := range map[string]func(*hello){
		"-1 bytes of memory": func(h *hello) { h.Spec.MemoryBytes = -1 },
		"of disk":            func(h *hello) { h.Spec.DiskBytes = math.MaxInt64 },
		"worth NaN":          func(h *hello) { h.Worth = math.NaN() },
		"not the one":        func(h *hello) { h.Spec.MemoryBytes *= 2 },
		`"../ann"`:           func(h *hello) { h.Sighting.Name = "../ann" },
		`"0a/.."`:            func(h *hello) { h.Spec.ID = "0a/.." },
	} {
		h := greeting
		spoil(&h)
		require.ErrorContains(t, h.check(greeting.Spec, false), want)
	}
}

func TestStepsTakeEffectOnceAndInOrderWhicheverWayTheyCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const count = 3 * maxEarly
		var s sequence
		var applied uint64
		drain := func() {
			for st, ok := s.next(); ok; st, ok = s.next() {
				applied++
				require.Equal(t, applied, st.Seq)
			}
			require.LessOrEqual(t, len(s.early), maxEarly)
		}
		for seq := uint64(1); seq <= count; seq++ {
			if seq%maxEarly == 1 {
				first := rapid.Uint64Range(0, count).Draw(t, "first")
				for early := range rapid.Uint64Range(0, count-first).Draw(t, "length") {
					s.add(step{Seq: first + early})
				}
				drain()
			}
			s.add(step{Seq: seq})
			drain()
			require.GreaterOrEqual(t, applied, seq)
		}
		require.Empty(t, s.early)
	})
}

func TestEachGapInTheStepsIsReportedOnce(t *testing.T) {
	s := sequence{last: 10}
	come := func(seq uint64) []uint64 {
		defer s.add(step{Seq: seq})
		return s.gaps(seq)
	}
	require.Empty(t, come(9))
	require.Equal(t, []uint64{11, 12}, come(13))
	require.Empty(t, come(14))
	require.Empty(t, come(12))
	require.Equal(t, []uint64{15}, come(16))
	require.Len(t, come(math.MaxUint64), maxEarly-6)
}

func FuzzFrames(f *testing.F) {
	for _, frame := range []any{
		greeting, describe{memory, []hashtree.Branch{{Level: 1}}}, bye{},
		step{Seq: 1, Batches: []batch{{memory, []byte{1}}}, Load: true, Seal: &seal{Epoch: 2}},
		welcome{}, redirect{"a/1"}, refuse("no"), described{[]page.Hash{{1}}}, applied{1}, missed{1}, loaded{}, farewell{},
	} {
		f.Add(frames.Frame(frame)[4:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := frames.Decode(data)
		if err != nil {
			return
		}
		again, err := frames.ReadFrame(bytes.NewReader(frames.Frame(frame)))
		require.NoError(t, err)
		require.Equal(t, frames.Frame(frame), frames.Frame(again))
		switch frame := frame.(type) {
		case hello:
			if frame.check(ledger.Spec{}, false) == nil {
				require.Positive(t, hashtree.New(page.Count(frame.Spec.MemoryBytes)).Pages())
				require.Positive(t, hashtree.New(page.Count(frame.Spec.DiskBytes)).Pages())
				require.Equal(t, "dir", filepath.Dir(filepath.Join("dir", site.Folder(frame.Sighting.Name, frame.Spec.ID))))
			}
		case describe:
			if children, err := hashtree.New(1000).Children(frame.Branches); err == nil {
				require.Len(t, children, hashtree.Fanout*len(frame.Branches))
			}
		}
	})
}

func FuzzExpress(f *testing.F) {
	f.Add(wire.Append(nil, express{"ann", 7, step{Seq: 2}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		in := &intake{from: "a/1", hello: hello{Session: 7}, express: make(chan step, 1)}
		r := &Receiver{active: map[string]*intake{"ann": in}}
		r.Express("a/2", payload)
		require.Empty(t, in.express, "it came from another node")
		r.Express("a/1", payload)
		r.Express("a/1", payload)
		close(in.express)
		var s sequence
		s.add(<-in.express)
		for st, ok := s.next(); ok; st, ok = s.next() {
			require.Equal(t, s.last, st.Seq)
		}
	})
}
