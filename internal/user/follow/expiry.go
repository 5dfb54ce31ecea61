package follow

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The user is told once as the token's time left falls below each of these.
var warnings = []time.Duration{pki.WarnBefore, 24 * time.Hour, time.Hour, 5 * time.Minute}

// checkDateEvery bounds a wait for the next warning, since timers stand still while a laptop sleeps.
const checkDateEvery = time.Minute

// warnOfExpiry returns when ctx ends, or after the last warning.
func warnOfExpiry(ctx context.Context, expires time.Time, notify func(Event)) {
	for ahead := warnings; len(ahead) > 0; {
		left := time.Until(expires)
		if left <= 0 { // by this machine's clock, which may be wrong; the gateway decides
			return
		} else if left > ahead[0] {
			if clock.Sleep(ctx, min(left-ahead[0], checkDateEvery)) != nil {
				return
			}
			continue
		}
		notify(Event{Kind: Expiring, Expires: expires})
		for len(ahead) > 0 && left <= ahead[0] {
			ahead = ahead[1:]
		}
	}
}
