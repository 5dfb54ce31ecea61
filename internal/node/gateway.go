package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

func (n *node) newGateway(socket *net.UDPConn) *gateway.Gateway {
	return gateway.New(gateway.Config{
		Identity: n.identity, Socket: socket, Send: n.mail.relay, Uplink: n.mail.link.Admit, Check: n.checkToken, Heard: n.presence.Hear, Log: n.log,
		Identify: func(token string) (pki.TokenID, error) { return auth.Identify(n.identity.Trust(), token) },
		Admit:    n.admit, Roster: n.book.View, Visited: n.noteVisit,
		Find: func(ctx context.Context, desktop string) (cluster.Node, error) {
			return loop.Await(ctx, n.site.Real.At(loop.Low), func(done func(cluster.Node, error)) { n.site.Agent.Directory().Find(desktop, done) })
		},
	})
}

func (n *node) notes() local.Notes {
	return local.Notes{Dir: filepath.Join(n.cfg.DataDir, "events"), Site: n.site.At(loop.Low), Log: n.log}
}

func (n *node) noteVisit(desktop string, id pki.TokenID, through cluster.Node) {
	by := ledger.Actor{Name: n.book.View().Credentials[id.Credential()].Operator}
	n.notes().Add(ledger.Event{By: by, Action: "session.open", Subject: desktop, Detail: fmt.Sprintf("through %s, with credential %v", through, id)})
}

func (n *node) admit(ctx context.Context, id pki.TokenID, desktop string) (cluster.Node, error) {
	if !id.IsOperator() {
		return auth.AdmitUser(ctx, n.site.At(loop.Low), n.cfg.Name, id, desktop)
	}
	if n.rosterCheck().Opening(ctx, id) != nil {
		return "", gateway.ErrUndecided
	}
	err := n.checkToken(desktop, id, 0)
	if errors.Is(err, gateway.ErrUnsure) {
		err = gateway.ErrUndecided
	}
	return "", err
}

// checkToken believes only a current ledger, since one that is catching up takes a newer token for a stranger's.
func (n *node) checkToken(desktop string, id pki.TokenID, asker uint64) (err error) {
	if id.Expired(n.site.Agent.Date()) {
		return id.ExpiredError()
	}
	if id.IsOperator() {
		err = n.book.View().CheckAdmin(id)
		n.site.At(loop.High).Do(func() {
			if n.site.Agent.State().Bars(id.Credential()) {
				err = pki.ErrRevoked
			}
		})
	} else {
		n.site.At(loop.High).Do(func() { // all the node's datagrams may be waiting for this
			if err = gateway.ErrUnsure; n.site.Agent.Current() {
				err = n.site.Agent.Access().CheckToken(desktop, id, asker)
			}
		})
	}
	if errors.Is(err, ledger.ErrUndecided) || errors.Is(err, roster.ErrUnknown) {
		return gateway.ErrUnsure
	}
	return err
}

// heir returns the node to which self is trying to hand the desktop, if there is one.
func heir(d *ledger.Desktop, self cluster.Node) cluster.Node {
	if a := d.Attempt; a != nil && a.From.Node == self {
		return a.To
	}
	return ""
}

// predecessor returns the node that is trying to hand the desktop to self, if there is one.
func predecessor(d *ledger.Desktop, self cluster.Node) cluster.Node {
	if a := d.Attempt; a != nil && a.To == self {
		return a.From.Node
	}
	return ""
}

// trouble says why a desktop that has a process does not run, if it does not.
func trouble(d *ledger.Desktop) string {
	if cause := d.HeldUp(); cause != "" {
		return "its disk requests wait for " + cause
	}
	return d.GuestTrouble()
}
