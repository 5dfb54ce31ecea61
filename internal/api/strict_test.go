package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
)

func TestASlipInJSONReachesNoHandler(t *testing.T) {
	const reached = "not implemented"
	prefix, handler := apiv1.NewDriftdeskServiceHandler(apiv1.UnimplementedDriftdeskServiceHandler{}, strictJSON())
	for _, c := range [][3]string{
		{"EraseDesktop", `{"name": "a", "dryRun": true}`, "invalid_argument.*unknown field.*dryRun"},
		{"DeleteDesktop", `{"name": "a", "keep_for": "9s"}`, "unknown field.*keep_for"},
		{"RecoverDesktop", `{"desktop": {"title": "a"}}`, "unknown field.*title"},
		{"RevokeTokens", `{"user": "a", "tokenID": "1"}`, "unknown field.*tokenID"},
		{"RevokeTokens", `{"user": "a"}`, "token_id.*all"},
		{"RevokeTokens", `{"user": "a", "token_id": ""}`, "token_id.*all"},
		{"RevokeTokens", `{"user": "a", "token_id": null}`, "token_id.*all"},
		{"RevokeTokens", `{"user": "a", "token_id": "1", "all": true}`, "not both"},
		{"RevokeCredentials", `{"operator": "a"}`, "give either"},
		{"RemoveImage", `{"name": "a", "erase": true}`, "give either"},
		{"PushImage", `{"name": "a", "sites": []}`, "give either"},
		{"PauseMoves", `{}`, "give either"},
		{"IssueToken", `{"user": "a"}`, "give either"},
		{"AssignDesktop", `{"name": "a"}`, "user.*nobody"},
		{"AssignDesktop", `{"name": "a", "nobody": true}`, reached},
		{"RevokeTokens", `{"user": "a", "all": true}`, reached},
		{"RevokeTokens", `{"user": "a", "token_id": "1"}`, reached},
		{"RevokeTokens", `{"user": "a", "tokenId": "1"}`, reached},
		{"Status", `{}`, reached},
	} {
		for _, kind := range []string{"application/json", "application/json; charset=UTF-8"} {
			r, w := httptest.NewRequest(http.MethodPost, prefix+c[0], strings.NewReader(c[1])), httptest.NewRecorder()
			r.Header.Set("Content-Type", kind)
			handler.ServeHTTP(w, r)
			assert.Regexp(t, c[2], w.Body.String(), "%s %s as %s", c[0], c[1], kind)
		}
	}
}

func TestAnEmptyFieldInTheBinaryFormDoesNotMeanAll(t *testing.T) {
	const onlyAUser, all = "\x0a\x01a", "\x70\x01"
	call := func(upgraded bool, request, via string) string {
		prefix, handler := apiv1.NewDriftdeskServiceHandler(apiv1.UnimplementedDriftdeskServiceHandler{}, connect.WithInterceptors(strictScopes(func() bool { return upgraded })))
		r, w := httptest.NewRequest(http.MethodPost, prefix+"RevokeTokens", strings.NewReader(request)), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/proto")
		r.Header.Set(auth.ViaHeader, via)
		handler.ServeHTTP(w, r)
		return w.Body.String()
	}
	assert.Contains(t, call(true, onlyAUser, ""), "give either")
	assert.Contains(t, call(true, onlyAUser+all, ""), "not implemented")
	assert.Contains(t, call(false, onlyAUser, ""), "not implemented", "the last release's commands work until the upgrade ends")
	assert.Contains(t, call(true, onlyAUser, "b/1"), "not implemented", "even if that has ended at a site that the call is passed on to")
}
