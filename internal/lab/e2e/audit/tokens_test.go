//go:build external

package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	gateway "github.com/driftdesk/driftdesk/internal/api/gateway/client"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// cutWithin is how long a token may work after every site has heard that it is revoked.
const cutWithin = time.Second

// lend issues a second token to the desktop's user, uses it, and revokes it.
func (d *desktop) lend(ctx context.Context, draw *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	// A fault may keep a call from being answered, but none excuses a refusal.
	excuse := func(what string, err error) {
		if d.note("token not used", "%s: %s: %v", d.name, what, err); client.Refused(err) || errors.Is(err, gateway.ErrRevoked) || !d.struck(began, time.Now()) {
			d.broken("tokens", "%s: %s: %v", d.name, what, err)
		}
	}
	settings, issued, err := d.Client(pick(draw, d.Nodes(""))).NewUserToken(ctx, d.name, 2*patience)
	if err != nil {
		excuse("issue", err)
		return
	}
	session, err := d.openSession(ctx, settings, nil)
	if err != nil {
		excuse("open", err)
		d.revoke(ctx, draw, issued.GetToken().GetId())
		return
	}
	defer session.Close()

	lastAnswered := make(chan time.Time)
	go func() {
		var last time.Time // when that request was sent
		for session.Err() == nil && ctx.Err() == nil {
			conn, err := session.Dial(ctx, "kv")
			for err == nil && rest(ctx, 20*time.Millisecond) {
				sent := time.Now()
				if err = expect(conn, []byte("PING\r\n"), []byte("+PONG\r\n")); err == nil {
					last = sent
				}
			}
			if conn != nil {
				conn.Close()
			}
			rest(ctx, 20*time.Millisecond)
		}
		lastAnswered <- last
	}()
	rest(ctx, upTo(draw, 2*time.Second))
	if err := session.Err(); err != nil {
		d.broken("tokens", "%s: a live token was cut off: %v", d.name, err)
	}
	heard := d.revoke(ctx, draw, issued.GetToken().GetId())
	revoked := time.Now()
	last := <-lastAnswered
	d.note("token cut off", "%s: %v after its revocation, and last used after %v; all had heard: %t", d.name, time.Since(revoked), last.Sub(revoked), heard)
	if err := session.Err(); !errors.Is(err, pki.ErrRevoked) {
		d.broken("tokens", "%s: the session of a revoked token ended with: %v", d.name, err)
	}
	if heard && last.After(revoked.Add(cutWithin)) {
		d.broken("tokens", "%s: a token that was revoked at %s worked at %s", d.name, stamp(revoked), stamp(last))
	}
	if heard {
		d.refuses(ctx, settings, revoked)
	}
}

// revoke reports whether every site has heard.
func (d *desktop) revoke(ctx context.Context, draw *rand.Rand, id string) (heard bool) {
	if err := eventually(ctx, func(ctx context.Context) error {
		answer, err := d.Client(pick(draw, d.Nodes(""))).RevokeTokens(ctx, &apiv1.RevokeTokensRequest{User: d.name, TokenId: id})
		d.note("revocation", "%s: %s: unreachable %v: %v", d.name, id, answer.GetUnreachableSites(), err)
		if client.Refused(err) {
			d.broken("tokens", "%s: revoking %s was refused: %v", d.name, id, err)
		}
		heard = err == nil && len(answer.GetUnreachableSites()) == 0
		return err
	}); err != nil {
		d.broken("tokens", "%s: %s could not be revoked: %v", d.name, id, err)
	}
	return heard
}

func (d *desktop) refuses(ctx context.Context, settings config.Client, revoked time.Time) {
	rest(ctx, time.Until(revoked.Add(cutWithin)))
	if session, err := d.openSession(ctx, settings, nil); err == nil {
		d.broken("tokens", "%s: a token that was revoked at %s opened a session", d.name, stamp(revoked))
		session.Close()
	}
}
