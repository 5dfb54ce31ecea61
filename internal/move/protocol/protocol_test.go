package protocol

import (
	"bytes"
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var greeting = Hello{
	Sighting: ledger.Sighting{Name: "ann", ID: "0a", Site: "a", Epoch: 1},
	Spec:     ledger.Spec{ID: "0a", MemoryBytes: page.Size, DiskBytes: page.Size},
	Worth:    ledger.Coming,
}

func TestAHelloMustDescribeAPossibleDesktop(t *testing.T) {
	require.NoError(t, greeting.Check(ledger.Spec{}, false))
	require.NoError(t, greeting.Check(ledger.Spec{ID: "0a"}, false), "the site has only heard of it")
	require.NoError(t, greeting.Check(greeting.Spec, true))
	require.Error(t, greeting.Check(ledger.Spec{}, true))
	resized := greeting
	resized.Spec.MemoryBytes *= 2
	require.ErrorContains(t, resized.Check(greeting.Spec, true), "not the one")
	require.NoError(t, resized.Check(greeting.Spec, false), "its own site has changed it, and the ledger judges by the epoch")
	for want, spoil := range map[string]func(*Hello){
		"-1 bytes of memory": func(h *Hello) { h.Spec.MemoryBytes = -1 },
		"of disk":            func(h *Hello) { h.Spec.DiskBytes = math.MaxInt64 },
		"worth NaN":          func(h *Hello) { h.Worth = math.NaN() },
		`"../ann"`:           func(h *Hello) { h.Sighting.Name = "../ann" },
		`"0a/.."`:            func(h *Hello) { h.Spec.ID = "0a/.." },
	} {
		h := greeting
		spoil(&h)
		require.ErrorContains(t, h.Check(greeting.Spec, false), want)
	}
}

func FuzzFrames(f *testing.F) {
	for _, frame := range []any{
		greeting, Describe{Memory, []hashtree.Branch{{Level: 1}}, []byte{1}}, Bye{},
		Step{Seq: 1, Batches: []Batch{{Memory, []byte{1}}}, Load: true, Seal: &Seal{Epoch: 2}},
		Welcome{}, Redirect{"a/1"}, Refuse("no"), Described{[]page.Hash{{1}}, []byte{1}}, Applied{1}, Missed{1}, Loaded{}, Farewell{},
	} {
		f.Add(Frames.Frame(frame)[4:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := Frames.Decode(data)
		if err != nil {
			return
		}
		again, err := Frames.ReadFrame(bytes.NewReader(Frames.Frame(frame)))
		require.NoError(t, err)
		require.Equal(t, Frames.Frame(frame), Frames.Frame(again))
		switch frame := frame.(type) {
		case Hello:
			if frame.Check(ledger.Spec{}, false) == nil {
				require.Positive(t, hashtree.New(page.Count(frame.Spec.MemoryBytes)).Pages())
				require.Positive(t, hashtree.New(page.Count(frame.Spec.DiskBytes)).Pages())
				require.Equal(t, "dir", filepath.Dir(filepath.Join("dir", copies.Folder(frame.Sighting.Name, frame.Spec.ID))))
			}
		case Describe:
			if children, err := hashtree.New(1000).Children(frame.Branches); err == nil {
				require.Len(t, children, hashtree.Fanout*len(frame.Branches))
			}
		}
	})
}
