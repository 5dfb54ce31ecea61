package lab

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

const tokenLife = 7 * 24 * time.Hour

// signIn has an admin issue a token to a desktop's user, who then enters at its home with nothing else.
func signIn(ctx context.Context, admin api, d *desktop, dial client.Dialer) (terminal, error) {
	settings, _, err := admin.NewUserToken(ctx, d.userName(), tokenLife)
	if err != nil {
		return nil, fmt.Errorf("issue a token: %w", err)
	}
	own := client.New(settings, client.WithDialer(dial))
	defer own.Close()
	return gateway.Open(ctx, gateway.Config{Desktop: d.ID, API: own, Token: settings.Token, Site: d.Home, Dial: dial})
}

func (b realBed) signIn(ctx context.Context, admin api, d *desktop) (terminal, error) {
	return signIn(ctx, admin, d, b.DialAsVisitor)
}

func (*remote) signIn(ctx context.Context, admin api, d *desktop) (terminal, error) {
	return signIn(ctx, admin, d, new(net.Dialer).DialContext)
}

// userName is empty if the desktop has no user.
func (d *desktop) userName() string {
	if d.user == nil {
		return ""
	}
	return "user-of-" + d.ID
}
