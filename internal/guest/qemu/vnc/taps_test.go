package vnc

import (
	"testing"
	"time"
)

func TestAroundAFreezeNoKeyButAModifierStaysDown(t *testing.T) {
	r := typing(t, keyPositions)
	r.relay.MayFreeze(time.Now().Add(time.Hour))
	r.gives("+2a +1e -1e +1e -1e", keyAt(leftShift, true), keyAt(0x1e, true), keyAt(0x1e, true))
	r.relay.MayFreeze(time.Now().Add(-tapsFor))
	r.gives("+30 +1e", keyAt(0x30, true), keyAt(0x1e, true))
}
