package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

const (
	// ProviderPath needs no token, and serves the roster's signed entry for single sign-on.
	ProviderPath = "/provider"

	// IdentityHeader holds an sso.Identity, which says whose key has signed the call.
	IdentityHeader = "Driftdesk-Identity"
)

// Provider returns where the cluster's people sign in, and the time by a node's clock. No node can name another than the cluster's key has.
func (c *Client) Provider(ctx context.Context) (p *sso.Provider, now time.Time, err error) {
	const maxEntry = 1 << 20
	err = c.repeat(ctx, func(func()) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://driftdesk"+ProviderPath, http.NoBody)
		if err != nil {
			return err
		}
		response, err := c.route.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		entry, err := io.ReadAll(io.LimitReader(response.Body, maxEntry))
		if err != nil {
			return err
		}
		if p = roster.ProvesProvider(c.route.transport.authority, entry); p == nil {
			return connect.NewError(connect.CodeFailedPrecondition, sso.ErrOff)
		}
		now, err = http.ParseTime(response.Header.Get("Date"))
		return err
	})
	return p, now, err
}

// SignInSettings returns the settings for all who sign in.
func (c *Client) SignInSettings(ctx context.Context) (config.Client, error) {
	if _, _, err := c.Provider(ctx); err != nil {
		return config.Client{}, err
	}
	answer, err := c.GetCapabilities(ctx, new(apiv1.GetCapabilitiesRequest))
	settings := config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, SignIn: true, Via: c.via}
	if len(settings.API) == 0 { // no site has formed
		settings.API = c.route.addresses
	}
	return settings, err
}
