//go:build long || external

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNamesAreCompletedAndSuggested(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "alice", north)
	w.give("bob", "bertha", north)
	w.whole()
	for line, want := range map[string]string{
		"desktop show ":                "alice bertha",
		"move alice s":                 "south south/1 south/2 south/3",
		"prepare alice ":               "north south west",
		"node drain w":                 "west/1 west/2 west/3",
		"status --site n":              "north",
		"desktop create a":             "",
		"desktop create carl --image ": "base",
		"token revoke ":                "ann bob",
		"operator revoke ":             "admin",
		"events --subject b":           "bertha",
	} {
		w.eventually(func(c *assert.CollectT) {
			names, _, _ := strings.Cut(w.must(strings.Split("__complete "+line, " ")...), ":")
			assert.Equal(c, want, strings.Join(strings.Fields(names), " "), line)
		})
	}
	for line, want := range map[string]string{
		"desktop show alcie":               "alice",
		"move cancle alice":                "cancel",
		"move alice suoth":                 "south",
		"node drain nort/2":                "north/2",
		"status --site wset":               "west",
		"desktop create carl --image bsae": "base",
	} {
		require.Contains(t, w.fails(refused, strings.Fields(line)...), "; did you mean "+want+"?")
	}
	require.NotContains(t, w.fails(refused, "desktop", "show", "zebedee"), "did you mean")
	user, _ := w.issue("ann", desk)
	require.NotContains(t, user.must("__complete", "connect", ""), "bertha")
	require.NotContains(t, user.fails(refused, "desktop", "show", "berta"), "bertha")
}
