package members

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/memo"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// keyEvery is how often a node tries to have one credential's key listed.
const keyEvery = 5 * time.Second

// keying has the roster list the key of each admin's credential from an earlier release, as that is used, so that it can sign the loss of a site (N3).
type keying struct {
	*Registry
	begin func(auth.Caller)
	tried memo.Map[pki.TokenID, bool]
}

// ListKeys returns what watches the calls that have passed the guard for such credentials. Its work lasts until end returns.
func (s *Registry) ListKeys(ctx context.Context) (watch func(http.Handler) http.Handler, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	k := &keying{Registry: s}
	var tries sync.WaitGroup
	k.begin = func(c auth.Caller) { tries.Go(func() { k.try(auth.WithCaller(ctx, c)) }) }
	return k.watching, func() {
		cancel()
		tries.Wait()
	}
}

// watching makes no call wait.
func (k *keying) watching(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := auth.CallerOf(r.Context()); c.Role == pki.Admin && (len(c.Via) == 0 || c.Sign) && k.Members.View().LacksKey(c.Operator) {
			if _, lately := k.tried.Get(c.ID); !lately {
				k.tried.Put(c.ID, true, keyEvery)
				c.Via, c.Fetch = nil, false
				k.begin(c)
			}
		}
		next.ServeHTTP(w, r)
	})
}

// try lists the key here, or shows the token to a signer, which then tries itself.
func (k *keying) try(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*keyEvery)
	defer cancel()
	c := auth.CallerOf(ctx)
	_, err := fleet.AtSigner(ctx, k.Fleet, "", fleet.Peer.ListCredentials, new(apiv1.ListCredentialsRequest), func(signer roster.Signer) (answer *apiv1.ListCredentialsResponse, err error) {
		if !k.lossesCanBeSigned(ctx) {
			return answer, nil
		}
		listed, err := signer.ListKey(c.Operator)
		if listed {
			k.Ledger.Note(ctx, "operator.keyed", c.Name, "credential "+string(c.ID.Credential())+" can now sign the loss of a site")
		}
		return answer, err
	})
	if err != nil {
		k.Log.Debug("cannot list the key of an admin's credential yet", "operator", c.Name, "error", err)
	}
}

// lossesCanBeSigned reports whether every ledger keeps signatures, and every earlier loss has one or needs none.
// Once all admins have keys no site believes a loss without one, so a lost site that came back would run on.
func (s *Registry) lossesCanBeSigned(ctx context.Context) bool {
	unsigned := false
	err := s.Ledger.Read(func(state *ledger.State) {
		unsigned = slices.ContainsFunc(state.Lost(), func(site cluster.Site) bool {
			return state.LossProofs[site] == cluster.Proof{} && !s.Roster.Emptied(site)
		})
	})
	if err != nil || unsigned {
		return false
	}
	for _, r := range fleet.Gather(ctx, s.Fleet.Sites(), fleet.AnswerWithin, s.StatusOf) {
		if r.Err != nil || r.Value.GetProtocol() < ledger.GuardedSince {
			return false
		}
	}
	return true
}
