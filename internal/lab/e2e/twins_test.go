//go:build long || external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesThatDifferOnlyInCaseAreNeverTakenAsTwo(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "Alice", north)
	w.give("bob", "bertha", north)
	w.importBase(south)
	disk := filepath.Join(w.dir, "base.raw")
	create := func(name, user string) []string {
		return []string{"desktop", "create", name, "--user", user, "--image", "base", "--site", "south", "--memory", "1MiB", "--workload", "off"}
	}
	for _, line := range [][]string{
		create("alice", ""), create("BERTHA", ""), create("carl", "Ann"),
		{"desktop", "assign", "bertha", "--user", "ANN"},
		{"desktop", "list", "--user", "Ann"},
		{"token", "list", "--user", "Ann"},
		{"token", "revoke", "Ann"},
		{"image", "import", disk, "--name", "Base", "--site", "west"},
		{"invite", "North/4"},
		{"operator", "issue", "Admin", "--role", "viewer", "--out", "-"},
	} {
		require.Contains(t, w.fails(refused, line...), "letter case", line)
	}
	require.Contains(t, w.fails(refused, "desktop", "show", "alice"), "did you mean Alice?")
	require.Contains(t, w.must("events", "--subject", "alice"), "Alice")
	w.must(create("carl", "ann")...)
}
