package pace

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// bootWork is how much bulk work a boot counts as. Most of a boot is the guest's own doing, which cannot be timed.
	bootWork = 100 * time.Millisecond

	// A boot has one of a few places from its start until its first writes can have shown in the window.
	bootPlaces = 2
	showsIn    = 400 * time.Millisecond

	// calmWithin bounds each boot's wait for the window, so that desktops which never stop writing cannot keep others from booting.
	calmWithin = 2 * time.Second
)

// Boots admits a node's boots only as fast as it takes what those before them write.
type Boots struct {
	gate   *Gate
	window *Window
	turn   *semaphore.Weighted
	places *semaphore.Weighted
}

// NewBoots returns the boots of desktops that write through the window.
func NewBoots(w *Window) *Boots {
	return &Boots{gate: NewGate(bootWork), window: w, turn: semaphore.NewWeighted(1), places: semaphore.NewWeighted(bootPlaces)}
}

// Admit returns when a process may be made, or ctx has ended. The caller calls made once it has been, or has failed.
func (b *Boots) Admit(ctx context.Context) (made func()) {
	if b.turn.Acquire(ctx, 1) != nil {
		return func() {}
	}
	defer b.turn.Release(1)
	if b.places.Acquire(ctx, 1) != nil {
		return func() {}
	}
	b.gate.Wait(ctx)
	patience, cancel := context.WithTimeout(ctx, calmWithin)
	defer cancel()
	b.window.awaitCalm(patience)
	release := sync.OnceFunc(func() { b.places.Release(1) })
	time.AfterFunc(calmWithin, release) // one that is slow to start holds up no other for long
	return func() { time.AfterFunc(showsIn, release) }
}
