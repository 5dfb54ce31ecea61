package auth

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAUserMayCallOnlyTheseProcedures(t *testing.T) {
	token, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	var open []string
	service := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		r := httptest.NewRequest(http.MethodPost, "/"+string(service.FullName())+"/"+string(method.Name()), nil)
		r.Header.Set("Authorization", "Bearer "+token)
		c, err := admit(nil, r)
		if err != nil {
			require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
			continue
		}
		open = append(open, string(method.Name()))
		require.True(t, c.IsUser())
		if method.Name() != "ListOwnDesktops" { // which takes no argument, and answers only with what the token opens
			require.NotNil(t, method.Input().Fields().ByName("name"), "%s names no desktop", method.Name())
		}
		require.False(t, method.IsStreamingClient(), "the handler of %s would run before the token is checked", method.Name())
	}
	require.ElementsMatch(t, []string{"Book", "GetDesktop", "GetFullHash", "ListGateways", "ListOwnDesktops", "PrepareMove", "RequestMove", "RestartDesktop", "ListSnapshots", "TakeSnapshot", "DeleteSnapshot", "RollBackDesktop", "SleepDesktop", "StartDesktop", "StayAwake", "WatchMove"}, open)
}

func TestOneAddressCannotKeepManyTokensUnderCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, id := pki.NewUserToken(time.Now())
		d := newUserAuth(func(ctx context.Context, _ string) error { return clock.Sleep(ctx, RefuseAfter) })
		hungUp, cancel := context.WithCancel(t.Context())
		cancel()
		check := func(address string) error {
			return d.check(context.WithValue(hungUp, callerKey{}, Caller{ID: id, Address: address}), new(apiv1.GetDesktopRequest))
		}
		var flood sync.WaitGroup
		for range maxChecks {
			flood.Go(func() { _ = check("a") })
		}
		synctest.Wait()
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(check("a")))
		require.NoError(t, check("b"))
		flood.Wait()
		require.Empty(t, d.checking)
	})
}
