package vnc

import "time"

// A guest that has read a key's press and not yet its release repeats the key, if a freeze and its own slow start outlast its delay.
// So around a freeze each key goes down and up at once. One that is really held still repeats, since the viewer repeats its press.
//
// A move stops the guest for a moment every half second while its pause is near, and an emulated guest is slow for as long as it is cold.
const tapsFor = coldKeysFor

// MayFreeze says that the guest is about to be stopped, and may soon be stopped for longer.
func (r *Relay) MayFreeze(now time.Time) { r.tapsUntil = now.Add(tapsFor) }
