package load

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

var tokenID = regexp.MustCompile(`token (\S+) opens`)

// lend issues a second token to the desktop's user, uses it, and revokes it.
func (d *desktop) lend(ctx context.Context, draw *rand.Rand) {
	loan, file := history.Loan{Span: history.Since(history.Now()), Desktop: d.Name}, d.Path(".toml")
	defer os.Remove(file)
	defer func() {
		loan.To = history.Now()
		d.Log.Add(loan)
	}()
	issued := d.At(rig.Pick(draw, d.Nodes(""))).Run(ctx, "token", "issue", d.Name, "--for", "2m", "--out", file, "--retry-for", "200ms")
	id := tokenID.FindSubmatch(issued.Output)
	if id == nil {
		loan.Unused, loan.Refused = fmt.Sprint("issue: ", issued.Failure()), issued.Answered
		rig.Rest(ctx, time.Second)
		return
	}
	server, err := d.serve(ctx, file, history.KV, func(string) {})
	if err != nil {
		loan.Unused, loan.Refused = err.Error(), server != nil && server.Exit == history.ExitRefused
		d.revoke(ctx, draw, string(id[1]), &loan)
		return
	}
	defer server.Stop()

	pinged := make(chan struct{})
	go func() {
		defer close(pinged)
		defer time.AfterFunc(rig.Patience, server.Stop).Stop()
		for {
			loan.LastUsed = max(loan.LastUsed, d.ping(ctx, server))
			select {
			case <-server.Exited:
				loan.Ended, loan.Exit = history.Now(), server.Exit
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	rig.Rest(ctx, rig.UpTo(draw, 2*time.Second))
	d.revoke(ctx, draw, string(id[1]), &loan)
	<-pinged
	if loan.Heard && rig.Rest(ctx, loan.Revoking.To+history.CutWithin-history.Now()) {
		if again, err := d.serve(ctx, file, history.KV, func(string) {}); err == nil {
			loan.Reopened = true
			again.Stop()
		}
	}
}

// ping uses one connection until it ends, and returns when the last request that was answered was sent.
func (d *desktop) ping(ctx context.Context, server *rig.Server) (last history.Instant) {
	c, err := d.dial(server, history.KV)
	if err != nil {
		return 0
	}
	defer c.Close()
	for err = c.SetDeadline(time.Now().Add(rig.Patience)); err == nil && rig.Rest(ctx, 20*time.Millisecond); {
		sent := history.Now()
		if _, err = io.WriteString(c, "PING\r\n"); err == nil {
			if err = expect(c.replies, "+PONG\r\n"); err == nil {
				last = sent
			}
		}
	}
	return last
}

// revoke need not be repeated once it has printed that the token is revoked, even if some sites have yet to hear.
func (d *desktop) revoke(ctx context.Context, draw *rand.Rand, id string, loan *history.Loan) {
	began := history.Now()
	err := rig.Eventually(ctx, func(ctx context.Context) error {
		r := d.At(rig.Pick(draw, d.Nodes(""))).Run(ctx, "token", "revoke", d.Name, "--id", id, "--json", "--retry-for", "200ms")
		if loan.Heard = r.Granted(); r.Exit == history.ExitRefused {
			d.Log.Fail(history.Tokens, d.Name, "revoking %s was refused: %s", id, r.Err)
		} else if len(r.Output) == 0 {
			return r.Failure()
		}
		return nil
	})
	if loan.Revoking = history.Since(began); err != nil {
		d.Log.Fail(history.Tokens, d.Name, "%s could not be revoked: %v", id, err)
	}
}
