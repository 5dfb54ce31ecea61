package vnc

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func pointer(buttons uint8, x uint16) []byte {
	return encode(uint8(pointerEvent), buttons, x, uint16(0))
}

func TestWhatIsHeldIsLetGoInAnOutage(t *testing.T) {
	r := typing(t, keyPositions)
	r.gives("+2a +ffff +1e 1@5", at(leftShift, shiftSym, true), key(deleteSym, true), at(0x1e, 'A', true), pointer(1, 5))
	r.silent = repeatsAfter - 1
	r.gives("")
	r.silent = repeatsAfter
	r.gives("-ffff -1e")
	r.silent = goneAfter
	r.gives("-2a 0@5")
	r.move(r.size)
	r.gives("")

	r.silent = 0
	r.gives("+2a +1e", at(0x1e, 'A', true))
	r.gives("0@9 0@9 1@9", pointer(1, 9), pointer(0, 9), pointer(1, 9)) // the drag is not taken up again as a click
}

func TestAModifierThatWasLetGoIsNotPressedAgainForItsRelease(t *testing.T) {
	r := typing(t)
	r.silent = goneAfter
	r.gives("+ffe3 -ffe3", key(ctrlSym, true))
	r.silent = 0
	r.gives("-ffe3 +1e -1e", key(ctrlSym, false), tap('a'))
}

func TestInputThatWaitsKeepsItsModifiersThroughAnOutage(t *testing.T) {
	r := typing(t)
	r.silent = goneAfter
	r.gives("+ffe1 +1e -1e +30 -30 -ffe1", key(shiftSym, true), tap('A'), tap('B'), key(shiftSym, false))
}

func TestAKeyIsLetGoForAViewerThatHangsBehindALiveClient(t *testing.T) {
	r := typing(t)
	r.gives("+ffff", key(deleteSym, true))
	r.hungFor = time.Hour + goneAfter
	r.gives("-ffff")
}

func TestAViewerThatLeavesJustAfterAMoveLeavesNothingDown(t *testing.T) {
	r := typing(t)
	r.gives("+ffe3 9@5", key(ctrlSym, true), pointer(0b1001, 5))
	r.move(r.size)
	r.ended = true
	r.turn()
	require.Eventually(t, func() bool {
		r.relay.Sweep()
		return slices.ContainsFunc(r.server.heard(), func(m []byte) bool { return slices.Equal(m, hungUp) })
	}, patience, time.Millisecond)
	require.Equal(t, [][]byte{key(ctrlSym, true), pointer(1, 5), key(ctrlSym, false), pointer(0, 5), hungUp}, r.server.heard())
}

func TestThePointerIsScaledAsQEMUWillScaleItBack(t *testing.T) {
	r := newRig(t)
	r.move(size{1400, 8})
	r.open()
	r.gives("1@0 0@704 1@1407", pointer(1, 0), pointer(0, 700), pointer(1, 60000))
}
