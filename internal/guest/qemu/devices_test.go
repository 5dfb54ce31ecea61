package qemu

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// streamOf returns what QEMU saves of one block. A page is filled with its byte, and one of zeros is sent as that byte.
func streamOf(pages ...byte) []byte {
	number := func(n int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	const name, footer = "\x04vram", "\x7e\x00\x00\x00\x02"
	size := len(pages) * page.Size
	stream := slices.Concat([]byte("QEVM…"+ramSection), number(size|4), []byte(name), number(size), number(0))
	for i, fill := range pages {
		if i%2 == 0 {
			stream = slices.Concat(stream, number(flagEnd), []byte(footer+"\x02\x00\x00\x00\x02"))
		}
		flags, content := flagPage, bytes.Repeat([]byte{fill}, page.Size)
		if fill == 0 {
			flags, content = flagFilled, content[:1]
		}
		if i == 0 {
			content = append([]byte(name), content...)
		} else {
			flags |= flagSameBlock
		}
		stream = slices.Concat(stream, number(i*page.Size|flags), content)
	}
	return slices.Concat(stream, number(flagEnd), []byte(footer+"\x04 the registers"))
}

func (d *devices) requireRoundTrip(t *testing.T, stream []byte) {
	var replayed bytes.Buffer
	require.NoError(t, d.replay(&replayed, func([]byte) {}))
	require.True(t, bytes.Equal(stream, replayed.Bytes()), "another stream was replayed")
}

func TestAPageKeepsItsSlotWhenOthersTurnToZeros(t *testing.T) {
	d := new(devices)
	for _, pages := range [][]byte{{1, 2, 3, 4, 5}, {0, 2, 0, 0, 5}, {7, 0, 0, 4, 5}} {
		stream := streamOf(pages...)
		require.NoError(t, d.store(bytes.NewReader(stream)))
		d.requireRoundTrip(t, stream)
		require.Equal(t, bytes.Repeat([]byte{5}, page.Size), d.slots[4][:])
		require.Less(t, int(d.length), 256)
	}
}

func TestAStateThatDoesNotFitIsAnError(t *testing.T) {
	noise := io.LimitReader(rand.NewChaCha8([32]byte{}), mib+1)
	require.ErrorContains(t, new(devices).store(noise), "there is room for")
}

func TestFullQueuesOfDiskRequestsFit(t *testing.T) {
	const queues, depth, segments, elementSize = 2, 256, 254, 49164
	random := rand.New(rand.NewPCG(1, 1))
	d, stream := new(devices), streamOf(1, 0, 2)
	for range queues * depth {
		element := make([]byte, elementSize)
		for i := range segments { // each a page anywhere in 8 GiB
			binary.LittleEndian.PutUint64(element[8*i:], random.Uint64N(2<<20)*page.Size)
			binary.LittleEndian.PutUint64(element[16<<10+16*i:], page.Size)
		}
		stream = append(stream, element...)
	}
	require.NoError(t, d.store(bytes.NewReader(stream)))
	d.requireRoundTrip(t, stream)

	require.NoError(t, d.store(bytes.NewReader(stream[:mib])))
	require.Zero(t, d.packed, "the release before reads only a plain skeleton")
	d.requireRoundTrip(t, stream[:mib])
}

func TestTheReservesPartsStartOnPages(t *testing.T) {
	var r *reserve
	for _, offset := range []uintptr{unsafe.Offsetof(r.devices), unsafe.Offsetof(r.devices.slots), unsafe.Offsetof(r.console), unsafe.Offsetof(r.sessions), unsafe.Offsetof(r.lan), unsafe.Sizeof(r.lan)} {
		require.Zero(t, offset%page.Size)
	}
	require.LessOrEqual(t, sessionPlan.Size(), len(r.sessions))
}

func FuzzAnyStreamIsReplayedAsItCame(f *testing.F) {
	f.Add(streamOf(1, 0, 2))
	f.Add(streamOf(0, 0, 0)[:70])
	f.Add([]byte(ramSection))
	d := new(devices)
	f.Fuzz(func(t *testing.T, stream []byte) {
		if d.store(bytes.NewReader(stream)) == nil {
			d.requireRoundTrip(t, stream)
		}
	})
}
