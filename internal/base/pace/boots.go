package pace

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/queue"
)

const (
	// bootWork is how much bulk work a boot counts as. Most of a boot is the guest's own doing, which cannot be timed.
	bootWork = 100 * time.Millisecond

	// showsIn is how long after a desktop has begun to run its first writes have shown in the window, if they are slow.
	showsIn = 3 * slowBurst

	// StartWithin is the longest that a desktop which is slow to start holds up the next.
	StartWithin = 2 * time.Second

	// A boot waits until nothing has been slow for calmFor. So that writes which never stop cannot keep desktops
	// from booting, it gives up after so many times the longest wait that it has seen, or after calmWithin.
	calmFor    = 250 * time.Millisecond
	calmWaits  = 40
	calmWithin = 10 * time.Second

	// A desktop that has had no burst for this long is taken to have written what it had to.
	burstsApart = 2 * slowBurst

	rebootsAtOnce = 8
)

// Boots admits a node's boots one at a time, and only as fast as it takes what those before them write.
// Once they run, nothing can shorten their waits: each is the bytes that all have in flight, over the rate of the disk.
type Boots struct {
	gate               *Gate
	window             *Window
	syncs              *Signal
	draw               func() float64 // from 0 to 1
	cohort             *Cohort
	turn, young, makes *queue.Queue

	// The turn guards these.
	calmAt  time.Time // when a boot last found the node calm
	endless int       // how many writes at once a boot has waited for in vain since then
}

// NewBoots returns the boots of desktops that write through the window.
func NewBoots(w *Window, c *Cohort) *Boots {
	return &Boots{
		gate: NewGate(bootWork), window: w, cohort: c, syncs: Syncs, draw: rand.Float64, turn: queue.New(1, 0),
		young: queue.New(1, 0), makes: queue.New(rebootsAtOnce, 0),
	}
}

// Admit waits until a process may be made. The caller calls started once the desktop runs in it, or will not.
func (b *Boots) Admit(ctx context.Context) (started func(), _ error) {
	asked := time.Now()
	next, err := b.turn.Enter(ctx, queue.Request{})
	if err != nil {
		return nil, err
	}
	defer next()
	shown, err := b.young.Enter(ctx, queue.Request{Stay: StartWithin}) // once the last boot has left it
	if err != nil {
		return nil, err
	}
	shown()
	b.gate.Wait(ctx)
	b.awaitCalm(ctx, asked)
	b.cohort.awaitTurn(ctx)
	if shown, err = b.young.Enter(ctx, queue.Request{Stay: StartWithin}); err != nil {
		return nil, err
	}
	return func() { time.AfterFunc(showsIn, shown) }, nil
}

// Readmit is Admit for a desktop that has lost its process. Its user is waiting already, so it waits only while
// several others' processes are being made. The caller calls made once its own has been, or has failed.
func (b *Boots) Readmit(ctx context.Context) (made func(), _ error) {
	return b.makes.Enter(ctx, queue.Request{Stay: StartWithin})
}

// A lag is a wait that was too long.
type lag struct {
	length time.Duration
	ended  time.Time
	lasts  bool // or another like it does
}

// awaitCalm goes by the node's own desktops' bursts, and by its disk, which other nodes' desktops write to too.
//
// Quick bursts must end too: nodes that share a disk would each add a desktop before any could feel the others'. After slow ones
// even one desktop a node was too many, so the node sits out. It draws for how long, or all would come back at once.
//
// A boot's time in the queue counts towards its limit, unless those before it did find calm. So a crowd waits out an endless writer only once.
// Each boot still waits afresh for the writes that have come on top of that one's.
func (b *Boots) awaitCalm(ctx context.Context, asked time.Time) {
	began, longest, part := time.Now(), slowBurst, b.draw()
	var added time.Time
	for writes := 0; ; {
		used, earned := b.window.rest()
		rest := time.Duration(part * float64(earned))
		idle := time.Since(used) >= burstsApart+rest
		calm := idle
		for _, l := range []lag{b.window.lag(), b.syncs.lag()} {
			if l.lasts || time.Since(l.ended) < calmFor {
				calm, longest = false, max(longest, l.length)
			}
		}
		most := b.window.takeMost()
		if writes = cmp.Or(most, writes); most > b.endless {
			added = time.Now()
		}
		settled := idle || b.endless > 0 && time.Since(added) >= burstsApart
		switch limit := min(calmWaits*longest, calmWithin) + rest; {
		case calm:
			b.calmAt, b.endless = time.Now(), 0
		case time.Since(began) >= limit:
			b.endless = writes
		case settled && min(time.Since(asked), time.Since(b.calmAt)) >= limit:
		case clock.Sleep(ctx, slowBurst) == nil:
			continue
		}
		return
	}
}
