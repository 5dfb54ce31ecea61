package main

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

func TestUsesAreReadFromTheKernelsRecords(t *testing.T) {
	const held = 1<<32 | 0xffffffff // a type of none, and a count of one
	var structs, want []byte
	for _, p := range []struct {
		fields map[int]uint64
		use    trace.Use
	}{
		{map[int]uint64{typeAt: buddyType, orderAt: 1}, trace.Free + 1},
		{nil, trace.Free + 1},
		{nil, trace.JustFreed},
		{map[int]uint64{typeAt: held, mappingAt: 0x1001}, trace.Program},
		{map[int]uint64{headAt: 0x2001}, trace.Program},
		{map[int]uint64{typeAt: held, mappingAt: 0x1000, flagsAt: swapBackedFlag}, trace.Program},
		{map[int]uint64{typeAt: held, mappingAt: 0x1000}, trace.FileCache},
		{map[int]uint64{typeAt: held, mappingAt: 0x1000, flagsAt: slabFlag}, trace.Kernel},
	} {
		s := make([]byte, structPageSize)
		for at, value := range p.fields {
			binary.LittleEndian.PutUint64(s[at:], value)
		}
		structs, want = append(structs, s...), append(want, byte(p.use))
	}
	require.Equal(t, want, appendUses(nil, structs))
}
