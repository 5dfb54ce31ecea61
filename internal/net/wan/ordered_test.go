package wan

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLanesKeepOrder(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.start("a/2")
	const count = 5000
	for _, lane := range []Lane{Control, Bulk} {
		connect(a, b, lane)
		for i := range count {
			a.Send("a/2", lane, fmt.Append(nil, i))
		}
		a.Send("a/2", lane, randomBytes(MaxPayload))
		for i := range count {
			require.Equal(t, fmt.Sprint(i), string(b.next().payload))
		}
		require.True(t, bytes.Equal(randomBytes(MaxPayload), b.next().payload))
	}
}

func TestControlCarriesALargeLedgerInsideASiteOnly(t *testing.T) {
	bed := newTestbed(t, "a", "b")
	a, b := bed.start("a/1"), bed.start("a/2")
	ledger := randomBytes(3*MaxPayload + 1)
	connect(a, b, Control)
	a.Send("a/2", Control, ledger)
	require.True(t, bytes.Equal(ledger, b.next().payload))

	stranger, err := b.peer("b/1")
	require.NoError(t, err)
	_, err = readFrame(bytes.NewReader(binary.BigEndian.AppendUint32(nil, MaxPayload+1)), stranger.lanes[Control].largest)
	require.ErrorIs(t, err, errSize)
}

func TestALaneLosesNothingWhileItsReaderIsBusy(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a")
	const stall = 400 * time.Millisecond // which is less than Linux leaves a probe unanswered
	a, b := bed.start("a/1", func(t *Transport) { t.stall = stall }), bed.start("a/2")
	connect(a, b, Bulk)
	p, err := b.peer("a/1")
	require.NoError(t, err)
	const count = 6 // which is more than the sockets hold, and less than the outbox does
	payload := randomBytes(MaxPayload)
	p.lanes[Bulk].receiving.Lock()
	for range count {
		a.Send("a/2", Bulk, payload)
	}
	time.AfterFunc(2*probesAnsweredWithin, p.lanes[Bulk].receiving.Unlock)
	for range count {
		require.True(t, bytes.Equal(payload, b.next().payload))
	}
}

func TestOlderConnectionCannotOvertake(t *testing.T) {
	b := newTestbed(t, "a").start("a/2")
	p, err := b.peer("a/1")
	require.NoError(t, err)
	require.True(t, p.lanes[Bulk].deliver([]byte("new"), 2))
	require.False(t, p.lanes[Bulk].deliver([]byte("old"), 1))
	require.Len(t, b.inbox, 1)
}

func TestFullOutboxDrops(t *testing.T) {
	var workers sync.WaitGroup
	var written []byte
	gate := make(chan struct{})
	o := &outbox{
		limit: 3 * (1 + itemOverhead),
		spawn: func(f func()) bool { workers.Go(f); return true },
		write: func(batch [][]byte) { <-gate; written = append(written, slices.Concat(batch...)...) },
	}
	for _, c := range []byte("abcde") {
		o.push([]byte{c})
	}
	close(gate)
	workers.Wait()
	o.push([]byte("f"))
	workers.Wait()
	require.Equal(t, "abcf", string(written))
}

func TestLanesOutliveARestart(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.start("a/2")
	for _, lane := range []Lane{Control, Bulk} {
		repeat(a, b, lane, "before")
		b.stop()
		repeat(a, bed.start("a/2"), lane, "after the receiver's")
		a.stop()
		repeat(bed.start("a/1"), b, lane, "after the sender's")
	}
}

func BenchmarkLanes(b *testing.B) {
	for _, c := range []struct {
		name string
		lane Lane
		size int
	}{{"datagram", Datagram, 100}, {"control", Control, 100}, {"bulk", Bulk, 4 << 10}, {"bulk", Bulk, 1 << 20}} {
		b.Run(fmt.Sprint(c.name, "/", c.size), func(b *testing.B) {
			bed := newTestbed(b, "a")
			from, to, payload := bed.start("a/1"), bed.start("a/2"), randomBytes(c.size)
			b.SetBytes(int64(c.size))
			for b.Loop() {
				from.Send("a/2", c.lane, payload)
				to.next()
			}
		})
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi"))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if payload, err := readFrame(bytes.NewReader(data), maxLedger); err == nil {
			require.True(t, bytes.HasPrefix(data, append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...)))
		}
	})
}
