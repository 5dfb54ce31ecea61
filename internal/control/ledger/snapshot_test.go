package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// downtown is a ledger with the given number of residents, each with a full history, and as many forwarding records.
func downtown(t testing.TB, residents int) fixture {
	f, random := newSizedFixture(t, 6, 1<<20), rand.New(rand.NewPCG(1, 1))
	id := func() string { return fmt.Sprintf("%016x", random.Uint64()) }
	when := func() time.Time { return time.Unix(1_800_000_000+random.Int64N(1e6), random.Int64N(1e9)) }
	sums := func() Checksums { return Checksums{page.Sum([]byte(id())), page.Sum([]byte(id()))} }
	for i := range residents {
		d := f.create(fmt.Sprint("resident-", i))
		for range keptMoves {
			report := Report{Rounds: random.IntN(9), Pauses: 1, BytesSent: random.Int64N(1e9), Freeze: time.Duration(random.Int64N(3e8))}
			d.Moves = append(d.Moves, Move{ID: id(), From: "inner-7", To: "a", Outcome: Arrived, Requested: when(), Ended: when(), Report: report})
		}
		last := &d.Move("").Report
		last.Source = sums()
		last.Destination = last.Source
		for range keptStalls {
			(&txn{State: f.State}).stall(&d.History, Stall{Ended: when(), Length: time.Duration(random.Int64N(3e9)), Cause: "its node could not renew its lease"})
		}
		f.do(Learn{Sighting{Name: fmt.Sprint("visitor-", i), ID: id(), Site: "b", Epoch: 9}})
	}
	return f
}

func TestSnapshotIsOfTheInstantAtWhichItWasTaken(t *testing.T) {
	f := downtown(t, 10)
	want, encode := f.Snapshot()(), f.Snapshot()
	f.do(Delete{Name: "resident-3"})
	f.judge("a/2", Gone)
	require.Equal(t, want, encode())
}

func BenchmarkSnapshot(b *testing.B) {
	f := downtown(b, 4200)
	data := f.Snapshot()()
	b.Run("on the loop", func(b *testing.B) {
		for b.Loop() {
			f.Snapshot()
		}
	})
	b.Run("off the loop", func(b *testing.B) {
		for encode := f.Snapshot(); b.Loop(); {
			encode()
		}
		b.ReportMetric(float64(len(data)), "bytes")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, NewState("a").restore(data))
		}
	})
}
