//go:build long || external

package e2e

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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

	for i := range 8 {
		var creates sync.WaitGroup
		var made atomic.Int32
		for site, name := range map[string]string{"north": "desk", "south": "Desk"} {
			creates.Go(func() {
				if r := w.on(desk).run(append(create(fmt.Sprint(name, i), ""), "--site", site)...); r.code == 0 {
					made.Add(1)
				} else {
					assert.Contains(t, r.stderr, "letter case")
				}
			})
		}
		creates.Wait()
		require.EqualValues(t, 1, made.Load(), "of two that were created at once")
	}
}

func TestImagesThatDifferOnlyInCaseAreNotImportedAtOnce(t *testing.T) {
	w := onLoopback(t)
	w.importBase(north)
	for i := range 4 {
		var imports sync.WaitGroup
		var made atomic.Int32
		for site, name := range map[string]string{"north": "disk", "south": "Disk"} {
			imports.Go(func() {
				if w.on(desk).run("image", "import", filepath.Join(w.dir, "base.raw"), "--name", fmt.Sprint(name, i), "--site", site).code == 0 {
					made.Add(1)
				}
			})
		}
		imports.Wait()
		require.EqualValues(t, 1, made.Load())
	}
}
