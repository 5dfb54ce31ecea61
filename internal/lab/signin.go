package lab

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

const tokenLife = 365 * 24 * time.Hour

// A door lets a user in to their desktop at a site.
type door func(context.Context, cluster.Site) (terminal, error)

// signIn gives a desktop's user their door, if it has one.
func (r *run) signIn(ctx context.Context, d *desktop) error {
	if d.user == nil {
		return nil
	}
	return r.call(ctx, d.where, func(node api) (err error) {
		d.user.door, err = r.bed.signIn(ctx, node, d)
		return err
	})
}

// issueToken has an admin issue a token to a desktop's user, who then enters with nothing else.
func issueToken(ctx context.Context, admin api, d *desktop, dial client.Dialer) (door, error) {
	settings, _, err := admin.NewUserToken(ctx, d.userName(), tokenLife)
	if err != nil {
		return nil, fmt.Errorf("issue a token: %w", err)
	}
	return func(ctx context.Context, site cluster.Site) (terminal, error) {
		own := client.New(settings, client.WithDialer(dial))
		defer own.Close()
		return gateway.Open(ctx, gateway.Config{Desktop: d.ID, API: own, Token: settings.Token, Site: site, Dial: dial})
	}, nil
}

func (b realBed) signIn(ctx context.Context, admin api, d *desktop) (door, error) {
	return issueToken(ctx, admin, d, b.DialAsVisitor)
}

func (*remote) signIn(ctx context.Context, admin api, d *desktop) (door, error) {
	return issueToken(ctx, admin, d, new(net.Dialer).DialContext)
}

// userName is empty if the desktop has no user.
func (d *desktop) userName() string {
	if d.user == nil {
		return ""
	}
	return "user-of-" + d.ID
}
