package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWhatTheBranchesHaveKeptIsAnAncestor(t *testing.T) {
	l := Lineage[Index]{}.Fork(7, 1).Fork(9, 3)
	for _, c := range []struct {
		branch ID
		at     Index
		want   Kinship
	}{{7, 3, Ancestor}, {7, 4, Stray}, {9, 4, Ancestor}, {8, 2, Stray}, {0, 2, Stray}, {8, 1, Unknown}, {0, 1, Unknown}} {
		require.Equal(t, c.want, l.Judge(c.branch, c.at), "%+v", c)
	}
	require.Equal(t, []ID{0, 7, 7, 9}, []ID{l.BranchAt(1), l.BranchAt(2), l.BranchAt(3), l.BranchAt(4)})
	require.Equal(t, Stray, l.Fork(5, 2).Judge(7, 3), "a fork from before its own branch began")
	require.Equal(t, Ancestor, l.Judge(7, 3), "which leaves the old lineage as it was")
	require.Equal(t, Unknown, Lineage[Index]{}.Judge(7, 1))
}

// A replica is a Copy with the obvious record of its past: every write that it holds.
type replica struct {
	Copy[Index]
	writes []uint64
}

func (r replica) within(other replica) bool {
	return len(r.writes) <= len(other.writes) && slices.Equal(r.writes, other.writes[:len(r.writes)])
}

// wander returns each state of something that is written, forked, cut back and restored. Its first writes have no lineage.
func wander(random *rand.Rand, steps int, restores float64) (states []replica) {
	now := replica{Copy[Index]{At: 1}, []uint64{0}}
	for range steps {
		states = append(states, now)
		fork := len(now.Lineage) == 0 || random.IntN(2) == 0
		if random.Float64() < restores {
			now, fork = states[random.IntN(len(states))], true
			now.At -= Index(random.IntN(min(int(now.At), 3)))
		}
		if fork {
			now.Lineage = now.Lineage.Fork(ID(random.Uint64()), now.At)
		}
		now.writes = append(slices.Clone(now.writes[:now.At]), random.Uint64())
		now.At++
	}
	return states
}

func TestKinshipAgreesWithTheWritesThatCopiesHold(t *testing.T) {
	verdicts := map[Kinship]int{}
	for seed := range uint64(30) {
		states := wander(rand.New(rand.NewPCG(seed, 0)), 150, []float64{0, 0.02, 0.3}[seed%3])
		for i, now := range states {
			if len(now.Lineage) > Kept {
				t.Fatalf("seed %d: a lineage has %d branches", seed, len(now.Lineage))
			}
			for _, old := range states[:i] {
				kinship, within := now.Lineage.Judge(old.Lineage.Tip(), old.At), old.within(now)
				verdicts[kinship]++
				if kinship == Ancestor && !within || kinship == Stray && within || kinship == Unknown && old.At > now.Lineage[0].From {
					t.Fatalf("seed %d: %v has kinship %d to %v", seed, old.Copy, kinship, now.Copy)
				}
				if now.Diverges(old.Copy) && (within || now.within(old)) || now.Diverges(old.Copy) != old.Diverges(now.Copy) {
					t.Fatalf("seed %d: %v diverges from %v", seed, old.Copy, now.Copy)
				}
			}
		}
	}
	require.Len(t, verdicts, 3)
}

func TestCopiesDivergeOnlyIfEachHasWhatTheOtherLacks(t *testing.T) {
	monday := Copy[Index]{Lineage[Index]{}.Fork(7, 1), 3}
	restored := Copy[Index]{monday.Lineage.Fork(9, 3), 4}
	require.False(t, restored.Diverges(monday))
	require.True(t, restored.Diverges(Copy[Index]{monday.Lineage, 4}))
	require.True(t, restored.Diverges(Copy[Index]{monday.Lineage.Fork(8, 3), 4}))
	require.True(t, restored.Diverges(Copy[Index]{At: 2}), "one that went on with no lineage")
	require.False(t, restored.Diverges(Copy[Index]{}), "one that does not say")
}
