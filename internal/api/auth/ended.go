package auth

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// unexpired goes by the site's date, since this node's clock may be behind. A user's token is checked along with its desktop.
func (g *Guard) unexpired(c Caller) error {
	date := g.Site.Agent.Date()
	if invitation, err := pki.ParseInvitation(c.token); err == nil && !date.Before(invitation.Expires) {
		return fault.Coded(roster.ErrExpired(invitation))
	}
	if c.Role != "" && c.ID.Expired(date) {
		return fault.Coded(c.ID.ExpiredError())
	}
	return nil
}

// unrevoked refuses an operator whose credential this node knows to be revoked.
func (g *Guard) unrevoked(c Caller) error {
	if c.Role != "" && g.Members.View().Revoked[c.ID.Credential()] {
		return fault.Errorf(connect.CodeUnauthenticated, "%w: it is credential %s of operator %s", pki.ErrRevoked, c.ID.Credential(), c.Name)
	}
	return nil
}

// untilEnded returns a context that also ends once the caller's credential expires or is revoked, so that no stream outlasts it.
// One that opens something also ends in a long cut, in which no revocation can be heard.
// It then closes the request's body. It waits a moment first, so that an operator who revokes their own credential has the answer.
func (g *Guard) untilEnded(ctx context.Context, c Caller, r right, body io.Closer) (_ context.Context, stop func()) {
	const moment = time.Second
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for stale := g.Members.View().Stale; clock.Pause(ctx, barredWithin, stale) == nil; {
			stale = g.Members.View().Stale
			err := cmp.Or(g.unexpired(c), g.unrevoked(c), g.unbarred(c))
			if err == nil && r.opens {
				err = g.inTouch(ctx, c.ID, g.doubt().others)
			}
			if err != nil && clock.Sleep(ctx, moment) == nil {
				cancel(err)
				body.Close()
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// barredWithin is how soon a stream ends once its credential is barred.
const barredWithin = 500 * time.Millisecond

// unbarred refuses an operator whose credential this site has barred.
func (g *Guard) unbarred(c Caller) error {
	if c.Role == "" {
		return nil
	}
	var all ledger.Barred
	g.Site.Do(func() { all = g.Site.Agent.State().Barred })
	if _, barred := all[c.ID.Credential()]; barred {
		return fault.Errorf(connect.CodeUnauthenticated, "%w at site %s: it is credential %s of operator %s", pki.ErrRevoked, g.self.Site(), c.ID.Credential(), c.Name)
	}
	return nil
}
