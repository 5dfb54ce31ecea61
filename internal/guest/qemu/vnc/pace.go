package vnc

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Text that can be read as it scrolls takes a fifth of textRate, in bytes a second. A screen full of new text takes a fifth of textBurst.
	textRate, textBurst = 2_500_000 / 8, 512 << 10

	// attentiveFor is how long after a key, a click or a turn of the wheel nothing is held back.
	attentiveFor = time.Second
)

// A pacer skips frames of text that pours past faster than anyone reads, while the user only watches. It leaves pictures and video alone.
type pacer struct {
	text   *rate.Limiter
	acted  atomic.Pointer[time.Time]
	action chan struct{}
}

func newPacer() *pacer {
	return &pacer{text: rate.NewLimiter(textRate, textBurst), action: make(chan struct{})}
}

// hurry says that the user has done something. It may be called during wait.
func (p *pacer) hurry() {
	p.acted.Store(new(time.Now()))
	select {
	case p.action <- struct{}{}:
	default:
	}
}

// wait returns when an update may go. The viewer asks for no other meanwhile.
func (p *pacer) wait(ctx context.Context, tiles []tile) {
	text := 0 // less all else
	for _, t := range tiles {
		if t.flat {
			text += len(t.data)
		} else {
			text -= len(t.data)
		}
	}
	if acted := p.acted.Load(); text <= 0 || acted != nil && time.Since(*acted) < attentiveFor {
		return
	}
	turn := p.text.ReserveN(time.Now(), min(cost(tiles), textBurst))
	select {
	case <-time.After(turn.Delay()):
	case <-p.action:
		turn.Cancel()
	case <-ctx.Done():
	}
}

// cost returns about how many bytes an update takes.
func cost(tiles []tile) (bytes int) {
	for _, t := range tiles {
		bytes += 16 + len(t.data)
	}
	return bytes
}
