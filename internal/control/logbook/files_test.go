package logbook

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

var self = cluster.Member{Node: "a/1", Incarnation: 7}

func TestNoFailureKillOrPowerCutLosesAnEntryThatWasWritten(t *testing.T) {
	for seed := range uint64(200) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		require.NoError(t, fs.MkdirAll("data"))
		f, _ := openFiles(fs, "data")
		var told clock.Time
		for at := clock.Time(1); at < 40; at++ {
			fs.SetHook(func(memfs.Op, string) error {
				if random.IntN(8) == 0 {
					return errors.New("the disk fails")
				}
				return nil
			})
			if f.write(Entries{{Member: self, At: at}}) == nil {
				told = at
			}
			fs.SetHook(nil)
			if random.IntN(3) == 0 {
				if random.IntN(2) == 0 {
					fs.Crash(random)
				}
				var entries Entries
				f, entries = openFiles(fs, "data")
				require.GreaterOrEqual(t, entries.Of(self).At, told, "seed %d", seed)
			}
		}
	}
}

func TestEntriesForgetOnlyANodesOldestIncarnation(t *testing.T) {
	other := Entry{cluster.Member{Node: "a/2", Incarnation: 1}, 5, 0, false, End{}, Takeover{}}
	of := func(incarnation cluster.Incarnation, at clock.Time) Entry {
		return Entry{cluster.Member{Node: self.Node, Incarnation: incarnation}, at, 0, false, End{}, Takeover{}}
	}
	var es Entries
	for _, e := range []Entry{other, of(9, 1), of(3, 8), of(3, 2), of(5, 4)} {
		es.add(e, 2)
	}
	require.Equal(t, Entries{other, of(3, 8), of(5, 4)}, es)
}

func FuzzDecode(f *testing.F) {
	whole := leaf{3, Entries{{self, 9, 4, true, End{}, Takeover{[]cluster.Incarnation{2}, 7, 3}}}, formers{"ann": {2}}}
	f.Add(whole.encode())
	f.Add(whole.encode()[:40])
	f.Fuzz(func(t *testing.T, content []byte) {
		require.Contains(t, []leaf{{}, whole}, decode(content))
	})
}
