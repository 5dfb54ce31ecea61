package vnc

import (
	"slices"
	"testing"
)

func typingOn(t *testing.T, layout string) *rig {
	r := typing(t)
	r.layout = Layout(slices.Index(Layouts(), layout))
	return r
}

func TestKeysThatAModifierRenamesReachTheGuest(t *testing.T) {
	r := typing(t)
	r.gives("+ffe1 +ff09 -ff09 -ffe1", key(shiftSym, true), tap(0xfe20), key(shiftSym, false))
	r.gives("+2a +ff09 -ff09 -2a -ff09", tap(0xfe20))
	r.gives("+ffe3 +ff13", key(ctrlSym, true), key(0xff6b, true))
}

func TestAStaleCapsLockIsTurnedOffForALetterWhoseCapitalIsOnNoKey(t *testing.T) {
	typingOn(t, "fr").gives("+ffe5 -ffe5 +3a -3a +03 -03 +12 -12", tap(capsSym), tap('é'), tap('e'))
	typingOn(t, "de").gives("+ffe5 -ffe5 +3a -3a +0c -0c", tap(capsSym), tap('ß'))
}

func TestALayoutsCharactersAreTypedByTheirOlderSymbols(t *testing.T) {
	const lowQuotes, notEqual, oe, dzhe = 0xafe, 0x8bd, 0x13bd, 0x6af
	r := typingOn(t, "pl")
	r.gives("+b8 +2f -2f +02 -02 +11 -11", key(level3Shift, true), tap(lowQuotes), tap(notEqual), tap(oe))
	typingOn(t, "ua").gives("+b8 +11 -11", key(level3Shift, true), tap(dzhe))
}

func TestCharactersOfTheFourthLevelAreTyped(t *testing.T) {
	typingOn(t, "se").gives("+2a +b8 +28 -28 -b8 -2a -28", tap('Æ'))
}
