package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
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
	prefix, handler := apiv1.NewDriftdeskServiceHandler(apiv1.UnimplementedDriftdeskServiceHandler{}, strictJSON())
	const onlyAUser = "\x0a\x01a"
	r, w := httptest.NewRequest(http.MethodPost, prefix+"RevokeTokens", strings.NewReader(onlyAUser)), httptest.NewRecorder()
	r.Header.Set("Content-Type", "application/proto")
	handler.ServeHTTP(w, r)
	assert.Regexp(t, "give either|not implemented", w.Body.String())
	openbug.Shows(t, "api-ignores-unknown-fields", func(t openbug.T) { assert.Contains(t, w.Body.String(), "give either") })
}
