package vnc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const shiftSym, ctrlSym, rightAltSym, capsSym, deleteSym = 0xffe1, 0xffe3, 0xffea, 0xffe5, 0xffff

// at is a key event as TigerVNC sends it.
func at(position uint8, sym uint32, down bool) []byte {
	return encode([3]byte{qemuMessage}, down, sym, uint32(position))
}

func tapAt(position uint8, sym uint32) []byte {
	return append(at(position, sym, true), at(position, sym, false)...)
}

func tap(sym uint32) []byte { return append(key(sym, true), key(sym, false)...) }

// gives sends input, and checks all that the server hears from then on: +1e is a press at a position, -ffe1 the release of a keysym,
// and 1@5 the buttons at an x.
func (r *rig) gives(want string, input ...any) {
	r.Helper()
	const marker = 0xff13
	from := len(r.server.heard())
	r.send(input...)
	r.until(func() bool { return len(r.input) == 0 })
	r.turn()
	r.send(key(marker, false))
	r.until(func() bool {
		return slices.ContainsFunc(r.server.heard()[from:], func(m []byte) bool { return string(m) == string(key(marker, false)) })
	})
	var got []string
	for _, m := range r.server.heard()[from:] {
		switch m[0] {
		case keyEvent:
			got = append(got, fmt.Sprintf("%c%x", "-+"[m[1]], be.Uint32(m[4:])))
		case qemuMessage:
			got = append(got, fmt.Sprintf("%c%02x", "-+"[m[3]], be.Uint32(m[8:])))
		case pointerEvent:
			got = append(got, fmt.Sprintf("%d@%d", m[1], be.Uint16(m[2:])))
		}
	}
	require.Equal(r, want, strings.Join(got[:len(got)-1], " "))
}

// typing returns a viewer that has seen the screen, and so has its feed.
func typing(t *testing.T, encodings ...int32) *rig {
	r := newRig(t)
	r.move(size{208, 70})
	r.open(encodings...)
	r.look(func(int) {})
	return r
}

func TestAViewerIsOfferedPositionsOnceAndItsKeysKeepThem(t *testing.T) {
	r := typing(t, keyPositions)
	r.gives("+1a -1a +15 -15 +22 -22", tapAt(0x1a, 0xfc), tapAt(0x15, 'z'), tapAt(0x22, 0x6d0))
	r.move(r.size)
	r.look(func(int) {})
	require.Equal(t, []any{keyPositions}, r.news)
	require.Empty(t, typing(t).news)
}

func TestModifiersWithPositionsOutlastAMove(t *testing.T) {
	r := typing(t, keyPositions)
	r.gives("+b8 +3a +10", at(altGr, level3Shift, true), at(0x3a, ctrlSym, true), at(0x10, '@', true))
	r.relay.Settle()
	r.until(func() bool {
		return slices.ContainsFunc(r.server.heard(), func(m []byte) bool { return string(m) == string(keyAt(0x10, false)) })
	})
	r.move(r.size)
	r.gives("+b8 +3a -b8 -3a", at(altGr, 0, false), at(0x3a, 0, false))
	r.move(r.size)
	r.gives("")
}

func TestSymbolsAreFoundInTheGuestsLayout(t *testing.T) {
	for _, c := range []struct {
		layout, want string
		input        [][]byte
	}{
		{"us", "+1e -1e +2a +1e -1e -2a -1e", [][]byte{tap('a'), tap('A')}},
		{"us", "+ffe1 -ffe1 +35 -35 +ffe1 -35", [][]byte{key(shiftSym, true), tap('/')}}, // from a German keyboard
		{"us", "+b8 -b8 +2a +03 -03 -2a +b8 -03", [][]byte{key(level3Shift, true), tap('@')}},
		{"us", "+ffe3 +ffe1 +14 -14", [][]byte{key(ctrlSym, true), key(shiftSym, true), tap('t')}},
		{"us", "+ffea +21 -21", [][]byte{key(rightAltSym, true), tap('f')}},
		{"us", "+ffff -ffff +20 -20", [][]byte{tap(0xfc), tap(deleteSym), tap(' ')}},
		{"de", "+15 -15 +1a -1a +0c -0c +0d -0d", [][]byte{tap('z'), tap(0xfc), tap(0xdf), tap(0xfe51)}},
		{"de", "+b8 +12 -12", [][]byte{key(level3Shift, true), tap(0x20ac)}},
		{"de", "+ffe3 +ffea -ffe3 -ffea +b8 +10 -10 -b8 +ffea +ffe3 -10", [][]byte{key(ctrlSym, true), key(rightAltSym, true), tap('@')}},
		{"fr", "+10 -10 +2a +02 -02 -2a -02", [][]byte{tap('a'), tap('1')}},
		{"ru", "+22 -22 +22 -22", [][]byte{tap(0x6d0), tap(0x0100043f)}},
		{"pl", "+b8 +26 -26 -b8 -26", [][]byte{tap(0x1b3)}},
		{"fr", "+1a -1a +12 -12", [][]byte{tap('ê')}},
		{"es", "+ffe1 -ffe1 +28 -28 +ffe1 +1e -1e", [][]byte{key(shiftSym, true), tap('Á')}},
		{"cz", "+2a +0d -0d -2a +31 -31", [][]byte{tap(0x1f2)}}, // ň
		{"de", "+29 -29 +39 -39", [][]byte{tap('^')}},
		{"de", "+ffe5 -ffe5 +0d -0d +12 -12", [][]byte{tap(capsSym), tap('É')}},
		{"de", "+ffe3", [][]byte{key(ctrlSym, true), tap('^')}},
		{"ru", "+ffe3 +2e -2e", [][]byte{key(ctrlSym, true), tap('c')}},
		{"ru", "+1e -1e +2a +03 -03 -2a -03", [][]byte{tap('a'), tap('@')}},
	} {
		t.Run(c.layout+" "+c.want, func(t *testing.T) {
			t.Parallel()
			r := typing(t)
			r.layout = Layout(slices.Index(Layouts(), c.layout))
			r.gives(c.want, slices.Concat(c.input...))
		})
	}
}

func TestACharacterThatCannotBeTypedRingsTheBell(t *testing.T) {
	r := typing(t)
	r.gives("", tap('ü'))
	require.Equal(t, []byte{bell}, r.output.Bytes())
}

func TestEveryLayoutFitsTheKeys(t *testing.T) {
	for _, l := range layouts {
		require.Len(t, []rune(l.levels[0]), len(characterKeys), l.name)
		for _, row := range l.levels {
			require.LessOrEqual(t, len([]rune(row)), len(characterKeys), l.name)
		}
	}
}

func TestEveryLayoutTypesAllOfASCII(t *testing.T) {
	for i, l := range layouts {
		for c := '!'; c <= '~'; c++ {
			position, _ := Layout(i).find(c)
			dead, _ := Layout(i).spell(c)
			require.True(t, position != 0 || dead != 0, "%s lacks %c", l.name, c)
		}
	}
}

func TestLocksAreTurnedForAViewerThatTakesNoLights(t *testing.T) {
	const keypad1, keypadEnd = 0xffb1, 0xff9c
	r := typing(t, keyPositions)
	r.gives("+3a -3a +1e -1e +1e -1e", tapAt(0x1e, 'A'), tapAt(0x1e, 'A'))
	r.gives("+45 -45 +4f -4f", tapAt(0x4f, keypad1))
	r.move(r.size) // whose guest never lights them
	r.gives("+1e -1e +4f -4f", tapAt(0x1e, 'A'), tapAt(0x4f, keypad1))
	r.gives("+2a +1e -1e -2a -1e", tap('a'))
	r.gives("+3a +3a -3a +1e -1e", at(0x3a, capsSym, true), tapAt(0x3a, capsSym), tapAt(0x1e, 'a'))
	r.gives("+45 -45 +4f -4f", tapAt(0x4f, keypadEnd))
}

func TestALockThatTheGuestTurnedWithNoViewerThereIsKnownByTheFirstKey(t *testing.T) {
	r := newRig(t)
	r.server.light(capsLock)
	r.open(keyPositions, ledState) // of which it has yet to be told
	for _, f := range r.relay.feeds {
		f.opened = time.Now().Add(time.Hour) // however late the report is
	}
	r.gives("+3a -3a +1e -1e", tapAt(0x1e, 'a'))
}

func TestALateLightDoesNotUndoALaterPress(t *testing.T) {
	r := typing(t, keyPositions)
	r.gives("+3a -3a +3a -3a", tapAt(0x3a, capsSym), tapAt(0x3a, capsSym))
	r.relay.locks.pressedAt = time.Now().Add(time.Hour) // however slow this test is
	r.server.light(capsLock)
	r.until(func() bool { return r.relay.locks.reported&capsLock != 0 })
	r.gives("+1e -1e", tapAt(0x1e, 'a'))
}

func TestAViewerIsToldOfEachChangeOfTheLightsAndOfNoMove(t *testing.T) {
	r := newRig(t)
	r.server.light(numLock)
	r.server.still.Store(true)
	r.open(ledState)
	r.look(func(int) {})
	r.server.light(numLock | capsLock)
	r.until(func() bool { return r.locks.On&capsLock != 0 })
	r.turn()
	require.Zero(t, r.output.Len(), "no update comes unasked")
	r.look(func(int) {})
	r.gives("+1e -1e", tapAt(0x1e, 'a')) // such a viewer turns the lock itself
	r.move(r.size)
	r.server.light(numLock | capsLock)
	r.look(func(int) {})
	require.Equal(t, []any{numLock, numLock | capsLock}, r.news)
}
