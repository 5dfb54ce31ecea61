package receive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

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
					s.add(protocol.Step{Seq: first + early})
				}
				drain()
			}
			s.add(protocol.Step{Seq: seq})
			drain()
			require.GreaterOrEqual(t, applied, seq)
		}
		require.Empty(t, s.early)
	})
}

func TestEachGapInTheStepsIsReportedOnce(t *testing.T) {
	s := sequence{last: 10}
	come := func(seq uint64) []uint64 {
		defer s.add(protocol.Step{Seq: seq})
		return s.gaps(seq)
	}
	require.Empty(t, come(9))
	require.Equal(t, []uint64{11, 12}, come(13))
	require.Empty(t, come(14))
	require.Empty(t, come(12))
	require.Equal(t, []uint64{15}, come(16))
	require.Len(t, come(math.MaxUint64), maxEarly-6)
}

func FuzzExpress(f *testing.F) {
	f.Add(wire.Append(nil, protocol.Express{Desktop: "ann", Session: 7, Step: protocol.Step{Seq: 2}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		in := &intake{from: "a/1", hello: protocol.Hello{Session: 7}, express: make(chan protocol.Step, 1)}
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
