//go:build linux

package roster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// A certificate is renewed early, so that the cluster's key can be out of reach for most of its life.
const (
	renewAfter   = pki.NodeLifetime / 6
	overdueAfter = pki.NodeLifetime / 2
	renewRetry   = time.Minute
)

type (
	// renewal asks a signer for a new certificate. It is only ever for the sender, and for the key that the roster lists.
	renewal struct{}

	renewed struct {
		Certificate []byte
		Refusal     string
	}
)

func (k *Keeper) certificateAge() time.Duration {
	return pki.NodeLifetime - time.Until(k.cfg.Identity.Expires())
}

func (k *Keeper) renewalDue() bool {
	return k.certificateAge() >= renewAfter || k.cfg.Identity.Postdated()
}

func (k *Keeper) renew(ctx context.Context) {
	errs := []error{errors.New("no signer has renewed it")}
	for _, signer := range k.View().Signers() {
		err := k.renewAt(ctx, signer)
		if err == nil {
			k.cfg.Log.Info("renewed this node's certificate", "signer", signer, "expires", k.cfg.Identity.Expires())
			return
		}
		errs = append(errs, err)
	}
	if ctx.Err() == nil {
		k.cfg.Log.Warn("this node's certificate is due for renewal", "expires", k.cfg.Identity.Expires(), "error", errors.Join(errs...))
	}
}

func (k *Keeper) renewAt(ctx context.Context, signer cluster.Node) (err error) {
	var answer renewed
	if signer == k.self {
		answer = k.certify(k.self)
	} else if answer, err = ask[renewed](ctx, k, signer, renewal{}); err != nil {
		return err
	}
	if answer.Refusal != "" {
		return fmt.Errorf("%.300s", answer.Refusal)
	}
	return k.cfg.Identity.Renew(answer.Certificate)
}

func (k *Keeper) certify(node cluster.Node) (answer renewed) {
	signer, err := k.Signer()
	if err == nil {
		err = k.cfg.Identity.Trust().CheckDate(time.Now())
	}
	if err == nil {
		answer.Certificate, err = signer.authority.Certify(node, k.View().Members[node].TLSKey, time.Now())
	}
	if err != nil {
		answer.Refusal = err.Error()
	}
	return answer
}

// Speaks returns the protocol version that a node was last heard to speak, or zero.
func (k *Keeper) Speaks(node cluster.Node) int { return k.cfg.Transport.Speaks(node) }

// Alarms adds what an operator should know about this node's standing in the cluster.
func (k *Keeper) Alarms(found *alarm.List) {
	if k.certificateAge() >= overdueAfter {
		found.Raise(alarm.CertificateOverdue, k.self, "the certificate of %s %s on %s, and no signer has renewed it; run 'driftdesk key restore' on a node that it can reach",
			k.self, prose.Either(k.certificateAge() < pki.NodeLifetime, "ends", "ended"), k.cfg.Identity.Expires().UTC().Format(time.DateOnly))
	}
	if nodes := k.cfg.Transport.Incompatible(); len(nodes) > 0 {
		found.Raise(alarm.UpgradeUnfinished, nodes[0].Site(), "%s speaks protocol version %d, and %s speaks %d (nodes refused: %d): %v",
			nodes[0], k.Speaks(nodes[0]), k.self, k.Speaks(k.self), len(nodes), wan.ErrVersion)
	}
}
