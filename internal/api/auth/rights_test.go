package auth

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// procedures returns every procedure's path by its name.
func procedures() map[string]string {
	paths := map[string]string{}
	service := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		name := string(service.Methods().Get(i).Name())
		paths[name] = "/" + string(service.FullName()) + "/" + name
	}
	return paths
}

func TestEveryProcedureForEveryRole(t *testing.T) {
	least := map[string]pki.Role{"AProcedureThatNoRuleNames": pki.Admin}
	paths := procedures()
	for name, path := range paths {
		least[name] = cmp.Or(rights[path].role, pki.Admin)
	}
	paths["AProcedureThatNoRuleNames"] = "/driftdesk.v1.DriftdeskService/AProcedureThatNoRuleNames"

	// These hold whatever the rules are changed to.
	for role, names := range map[pki.Role]string{
		pki.Viewer: `GetDesktop GetImageSkew ListDeleted ListDesktops ListDrains ListEvents ListHoldings ListImages ListLayers ListMembers ListSettings ListStandbys ListTokens
			ListCheckpoints ListLostDesktops PlanCopy ListSightings ListMoves MeasureRush ObserveSite ReportRush SearchDesktops Status WatchMove WatchSites`,
		pki.Helpdesk: "Book CancelMove ExpectReboot ForecastMove GetRevision PinDesktop PrepareMove RecordRevocation RecoverSite RequestMove RevokeTokens StartDesktop StopDesktop",
		pki.Admin: `AssignDesktop ChooseCopy ConfirmRestore CopyCheckpoint CreateDesktop DeclareLost DeleteDesktop EndDrain EraseDesktop ExpelNode ExportDisk ImportImage InviteNode IssueCredential IssueToken
			ListCredentials ListGateways RecordSightings RecoverDesktop OpenDisk PauseMoves ReaddressNode RebalanceSite RecordPause RestoreDesktop RevokeCredentials SetCommute SetSetting SetUplink StackImage StartDrain`,
	} {
		for name := range strings.FieldsSeq(names) {
			require.Contains(t, paths, name)
			least[name] = role
		}
	}
	const joining = "JoinCluster"

	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	stranger, err := pki.NewAuthority()
	require.NoError(t, err)
	token := func(a *pki.Authority, role pki.Role) string {
		token, err := a.Token(pki.Operator{Name: "ada", Role: role, Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		return token
	}
	for bearer, c := range map[string]struct {
		token string
		may   func(name string) bool
	}{
		"a viewer":   {token(authority, pki.Viewer), func(name string) bool { return least[name] == pki.Viewer }},
		"a helpdesk": {token(authority, pki.Helpdesk), func(name string) bool { return least[name] != pki.Admin }},
		"an admin":   {token(authority, pki.Admin), func(name string) bool { return name != joining }},
		"a joiner":   {authority.Invite("a/1", pki.Invitation{Node: "a/2", Address: "host:1"}), func(name string) bool { return name == joining }},

		"another cluster's admin": {token(stranger, pki.Admin), func(string) bool { return false }},
		"nobody":                  {"", func(string) bool { return false }},
	} {
		for name, path := range paths {
			r := httptest.NewRequest(http.MethodPost, path, nil)
			r.Header.Set("Authorization", "Bearer "+c.token)
			_, err := admit(authority.Trust(), r)
			require.Equal(t, c.may(name), err == nil, "whether %s may call %s: %v", bearer, name, err)
			if err != nil {
				require.Contains(t, []connect.Code{connect.CodePermissionDenied, connect.CodeUnauthenticated}, connect.CodeOf(err))
			}
		}
	}
}

func TestAdmitNeedsATokenWithTheRole(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	stranger, err := pki.NewAuthority()
	require.NoError(t, err)
	bearer := func(a *pki.Authority, role pki.Role, life time.Duration) string {
		token, err := a.Token(pki.Operator{Name: "ada", Role: role, Expires: time.Now().Add(life)})
		require.NoError(t, err)
		return "Bearer " + token
	}
	const status, move, remove = apiv1.DriftdeskServiceStatusProcedure, apiv1.DriftdeskServiceRequestMoveProcedure, apiv1.DriftdeskServiceDeleteDesktopProcedure
	for name, c := range map[string]struct {
		procedure, authorization string
		refusal                  connect.Code
	}{
		"no token":          {status, "", connect.CodeUnauthenticated},
		"another authority": {status, bearer(stranger, pki.Admin, time.Hour), connect.CodeUnauthenticated},
		"expired":           {status, bearer(authority, pki.Admin, -time.Hour), connect.CodeUnauthenticated},
		"viewer reads":      {status, bearer(authority, pki.Viewer, time.Hour), 0},
		"viewer moves":      {move, bearer(authority, pki.Viewer, time.Hour), connect.CodePermissionDenied},
		"helpdesk moves":    {move, bearer(authority, pki.Helpdesk, time.Hour), 0},
		"helpdesk deletes":  {remove, bearer(authority, pki.Helpdesk, time.Hour), connect.CodePermissionDenied},
		"admin deletes":     {remove, bearer(authority, pki.Admin, time.Hour), 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := httptest.NewRequest(http.MethodPost, c.procedure, nil)
			r.Header.Set("Authorization", c.authorization)
			caller, err := admit(authority.Trust(), r)
			if c.refusal != 0 {
				require.Equal(t, c.refusal, connect.CodeOf(err))
				return
			}
			require.NoError(t, err)
			require.Equal(t, "ada", caller.Name)
		})
	}
}
