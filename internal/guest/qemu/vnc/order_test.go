package vnc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAModifierOutlastsAChangeOfFeed(t *testing.T) {
	const shift = 0xffe1
	r := newRig(t)
	r.open()
	r.send(key(shift, true), [2]byte{setEncodings}, uint16(1), zrleEncoding, key('@', true))
	r.until(func() bool { return len(r.server.heard()) == 4 })
	require.Equal(t, [][]byte{key(shift, true), hungUp, key(shift, true), keyAt(0x03, true)}, r.server.heard())
}

func TestAViewerThatHasEndedGoesFirstAndLiftsNoOthersModifier(t *testing.T) {
	const shift = 0xffe1
	first, second := newRig(t), newRig(t)
	first.open()
	second.open()
	second.relay, second.beside = first.relay, first
	second.send(key(shift, true))
	second.until(func() bool { return len(first.server.heard()) == 1 })

	typed := [][]byte{keyAt(0x1e, true), keyAt(0x1e, false), keyAt(0x30, true), keyAt(0x30, false)}
	first.send(slices.Concat(typed...))
	first.ended = true
	second.send(keyAt(0x02, true))
	second.until(func() bool { return first.closed && len(second.input) == 0 && len(first.server.heard()) >= 8 })
	require.Equal(t, slices.Concat([][]byte{key(shift, true)}, typed, [][]byte{hungUp, key(shift, true), keyAt(0x02, true)}), first.server.heard())
}
