package vnc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func TestTheStateFitsAConnection(t *testing.T) {
	require.LessOrEqual(t, binary.Size(state{}), session.StateSize)
}

func TestAViewerOutlivesAMoveAtEveryRectangle(t *testing.T) {
	for _, encoding := range []int32{rawEncoding, zrleEncoding} {
		for _, format := range []pixelFormat{defaultFormat, {Bits: 16, Depth: 16, TrueColour: 1}, {Bits: 8, TrueColour: 1}} {
			t.Run(fmt.Sprint(encoding, format.Bits), func(t *testing.T) {
				r := newRig(t)
				r.open(encoding)
				r.format = format
				r.send([4]byte{setPixelFormat}, format)
				want, rectangles := r.server.picture(format), 0
				require.Equal(t, want, r.look(func(int) { rectangles++ }))
				for moveAt := range rectangles {
					r.look(func(i int) {
						if i == moveAt {
							r.move(r.size)
						}
					})
					require.Equal(t, want, r.look(func(int) {}))
				}
			})
		}
	}
}

func TestCompactPixels(t *testing.T) {
	for want, f := range map[[2]int][]pixelFormat{
		{0, 3}: {defaultFormat, {Bits: 32, Depth: 24, BigEndian: 1, TrueColour: 1, Max: defaultFormat.Max, Shift: [3]uint8{24, 16, 8}}},
		{1, 4}: {{Bits: 32, Depth: 24, BigEndian: 1, TrueColour: 1, Max: defaultFormat.Max, Shift: defaultFormat.Shift}},
		{0, 4}: {{Bits: 32, Depth: 32, TrueColour: 1}, {Bits: 32, Depth: 24, TrueColour: 1, Max: defaultFormat.Max, Shift: [3]uint8{24, 8, 0}}},
	} {
		for _, f := range f {
			from, to := f.compact()
			require.Equal(t, want, [2]int{from, to}, "%+v", f)
		}
	}
}

func TestANewSizeReachesAViewerThatCanFollow(t *testing.T) {
	r := newRig(t)
	r.open(zrleEncoding, desktopSize)
	r.move(size{65, 33})
	require.Equal(t, r.server.picture(r.format), r.look(func(int) {}))

	r = newRig(t)
	r.open(zrleEncoding)
	r.move(size{65, 33})
	r.send(uint8(updateRequest), true, [4]byte{}, r.size)
	r.until(func() bool { return r.closed })
}

func TestNoKeyOrButtonSticksInAMove(t *testing.T) {
	const shift, capsLock = 0xffe1, 0xffe5
	drag := []byte{pointerEvent, 1, 0, 5, 0, 5}
	r := newRig(t)
	r.open()
	pressed := [][]byte{key(shift, true), key(capsLock, true), key(capsLock, false), keyAt(0x1e, true), drag}
	r.send([4]byte{cutText}, uint32(3), []byte("cut"), slices.Concat(pressed...))
	r.until(func() bool { return len(r.input) == 0 })
	r.relay.Settle()
	r.until(func() bool { return len(r.server.heard()) > len(pressed) })
	require.Equal(t, append(pressed, keyAt(0x1e, false)), r.server.heard())

	r.move(r.size)
	r.send(key(shift, false))
	r.until(func() bool { return len(r.server.heard()) == 3 })
	require.Equal(t, [][]byte{key(shift, true), drag, key(shift, false)}, r.server.heard())
}

func TestABurstOfClicksIsSpacedAndOnlyMotionIsLeftOut(t *testing.T) {
	r := newRig(t)
	r.move(size{208, 70})
	r.open()
	var burst []byte
	for x := range byte(100) {
		burst = append(burst, pointerEvent, x/25%2, 0, x, 0, 0)
	}
	began := time.Now()
	r.send(burst)
	r.until(func() bool {
		heard := r.server.heard()
		return len(heard) > 0 && heard[len(heard)-1][3] == 99
	})
	heard := r.server.heard()
	require.GreaterOrEqual(t, time.Since(began), time.Duration(len(heard)-1)*pointerGap)
	for _, x := range []byte{25, 50, 75} {
		require.Contains(t, heard, []byte{pointerEvent, x / 25 % 2, 0, x, 0, 0})
	}
}

func TestOlderVersionsShakeHands(t *testing.T) {
	for says, hears := range map[string]string{
		"RFB 003.003\n\x01": "\x00\x00\x00\x01", "RFB 003.007\n\x01\x01": "\x01\x01",
		"RFB 003.005\n\x01": "\x00\x00\x00\x01", "RFB 003.889\n\x01": "\x00\x00\x00\x01",
	} {
		r := newRig(t)
		r.send([]byte(says))
		r.expect([]byte(version+hears), r.server.size, defaultFormat)
	}
}

func FuzzViewer(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n"), false)
	f.Add(encode([4]byte{setPixelFormat}, pixelFormat{Bits: 24}), true)
	f.Add(encode([4]byte{setEncodings, 0, 255, 255}), true)
	f.Add(encode(key(0, true), uint8(updateRequest), [9]byte{}), true)
	f.Add(encode(keyAt(altGr, true), key(0x010000e9, true), key('A', true), [6]byte{pointerEvent, 255, 255}), true)
	f.Fuzz(func(t *testing.T, input []byte, opened bool) {
		r := newRig(t)
		if opened {
			r.open()
		}
		r.send(input[:min(len(input), 256)])
		r.until(func() bool {
			return r.closed || len(r.input) < len(version) || r.input[0] == setEncodings || r.input[0] == setPixelFormat
		})
	})
}

func TestAViewerThatEndsInMidMessageIsClosed(t *testing.T) {
	for name, greeted := range map[string]bool{"of the handshake": false, "of a key": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if greeted {
				r.open()
			}
			r.send(uint8(keyEvent))
			r.turn()
			require.False(t, r.closed)
			r.ended = true
			r.turn()
			require.True(t, r.closed)
		})
	}
}
