package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

// A crowd bounds what a node spends on its clients, however many they are.
type crowd struct {
	calls    *pace.Gate
	creates  *pace.Intake
	moves    *rate.Limiter
	refusals *rate.Limiter
	watches  atomic.Int64
}

func newCrowd() *crowd {
	return &crowd{
		calls: pace.NewGate(callWork), moves: rate.NewLimiter(movesEachSecond, movesAtOnce), refusals: rate.NewLimiter(promptRefusals, promptRefusals),
		creates: pace.NewIntake(),
	}
}

// awaitMove waits for the turn of a request for a move, or of a hint.
func (c *crowd) awaitMove(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	_ = c.moves.Wait(ctx)
}

// admit waits for a call's turn, and returns the error of fit, which says why the node can serve no call.
func (c *crowd) admit(ctx context.Context, fit func() error) error {
	c.calls.Wait(ctx)
	if err := fit(); err == nil || c.refusals.Allow() || clock.Sleep(ctx, holdFor) != nil {
		return err
	}
	return fit()
}

// outlastCaller waits for the boot of a new desktop whose caller has hung up. The work goes on regardless, so its turn must too.
// Otherwise a crowd of callers with deadlines would each begin a create at their last instant, and make way for the next.
func (s *server) outlastCaller(call context.Context, name, id string) {
	if call.Err() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.serving, pace.LongestIntake)
	defer cancel()
	_ = s.local.CatchUp(ctx) // after an error of either, the next create has its turn
	_ = s.local.Until(ctx, name, func() (over bool, err error) {
		err = s.local.Read(func(state *ledger.State) {
			d := state.Desktop(name)
			over = state.Claims[name].ID != id && (d.Spec.ID != id || !d.InUse() || d.Started || d.Stopped)
		})
		return over, err
	})
}

// watch counts a watch of a move, until end is called.
func (c *crowd) watch() (end func()) {
	c.watches.Add(1)
	return func() { c.watches.Add(-1) }
}

// lookAgain returns how soon a watch should look at its move's progress. A cutover and an outcome are in the ledger, which tells it at once.
func (c *crowd) lookAgain(waiting bool) time.Duration {
	if !waiting {
		return local.LookEvery
	}
	return min(max(time.Duration(c.watches.Load())*time.Second/waitingLooks, local.LookEvery), slowestLook)
}

// awaitTurn holds a call that needs the ledger until its turn, and then says why this node cannot take it, if it cannot.
func (s *server) awaitTurn(ctx context.Context, evenIfOutdated bool) error {
	return s.crowd.admit(ctx, func() error { return s.local.Fit(evenIfOutdated) })
}
