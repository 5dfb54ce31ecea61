// Package crowd bounds what a node spends on its clients, however many they are.
package crowd

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
)

const (
	// callWork is about what a call costs, with the entry in the ledger that it may lead to.
	callWork = 1500 * time.Microsecond

	// A request or hint makes work for every node of two sites, after the call that would show it has ended. So even a calm node
	// takes them at this rate, which is far more than it can carry out. One that would wait longer than longestTurn does not wait.
	movesEachSecond, movesAtOnce = 50, 32
	longestTurn                  = 5 * time.Second

	// A node that has lost its lease turns away this many calls a second at once, so that their clients try another.
	promptRefusals = 50

	// Any more are first held for this long. Their clients would be back at once, and might keep the node too busy to recover.
	holdFor = time.Second

	// All of a node's watches of waiting moves look at them about this many times a second, but each at least every slowestLook.
	waitingLooks = 40
	slowestLook  = 10 * time.Second
)

// A Crowd is the clients of one node.
type Crowd struct {
	calls    *pace.Gate
	Creates  *pace.Intake // the turns of new desktops
	moves    *rate.Limiter
	refusals *rate.Limiter
	watches  atomic.Int64
}

// New returns a crowd in which nobody waits.
func New() *Crowd {
	return &Crowd{
		calls: pace.NewGate(callWork), moves: rate.NewLimiter(movesEachSecond, movesAtOnce), refusals: rate.NewLimiter(promptRefusals, promptRefusals),
		Creates: pace.NewIntake(),
	}
}

// AwaitMove waits for the turn of a request for a move, or of a hint.
func (c *Crowd) AwaitMove(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	_ = c.moves.Wait(ctx)
}

// Admit waits for a call's turn, and returns the error of fit, which says why the node can serve no call.
func (c *Crowd) Admit(ctx context.Context, fit func() error) error {
	c.calls.Wait(ctx)
	if err := fit(); err == nil || c.refusals.Allow() || clock.Sleep(ctx, holdFor) != nil {
		return err
	}
	return fit()
}

// Watch counts a watch of a move, until end is called.
func (c *Crowd) Watch() (end func()) {
	c.watches.Add(1)
	return func() { c.watches.Add(-1) }
}

// LookAgain returns how soon a watch should look at its move's progress. A cutover and an outcome are in the ledger, which tells it at once.
func (c *Crowd) LookAgain(waiting bool) time.Duration {
	if !waiting {
		return local.LookEvery
	}
	return min(max(time.Duration(c.watches.Load())*time.Second/waitingLooks, local.LookEvery), slowestLook)
}
