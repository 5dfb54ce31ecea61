package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// made returns a change to a small tree, in which api imports ledger, which imports clock, and the tests of wan import api.
func made(sources map[string]string, files ...string) change {
	const clock, ledger, api = module + "/internal/clock", module + "/internal/ledger", module + "/internal/api"
	c := change{files: files, read: func(file string) string { return sources[file] }, tree: tree{plain: map[string]pkg{}, external: map[string]pkg{}}}
	for _, p := range []pkg{
		{ImportPath: clock},
		{ImportPath: ledger, Deps: []string{clock, module + "/internal/gone"}},
		{ImportPath: api, Deps: []string{clock, ledger}},
		{ImportPath: module + "/internal/wan", XTestImports: []string{api}},
		{ImportPath: module + e2e[1:], TestImports: []string{api}},
	} {
		p.TestGoFiles = []string{"a_test.go"}
		c.plain[folderOf(p.ImportPath)] = p
		if strings.HasSuffix(p.ImportPath, "wan") || strings.HasSuffix(p.ImportPath, "e2e") {
			p.TestGoFiles = []string{"a_test.go", "root_test.go"}
		}
		c.external[folderOf(p.ImportPath)] = p
	}
	c.long = c.plain
	return c
}

func TestAChangeAffectsWhatIsBuiltFromItOrReadsIt(t *testing.T) {
	sources := map[string]string{"internal/clock/a_test.go": `os.ReadFile("../../docs/clock.md")`}
	for file, want := range map[string]string{
		"internal/clock/clock.go":      "api clock lab/e2e ledger wan",
		"internal/api/page/script.js":  "api lab/e2e wan",
		"internal/ledger/more_test.go": "ledger",
		"internal/gone/gone.go":        "ledger",
		"docs/clock.md":                "clock",
		"journal/clock.md":             "",
		"go.sum":                       "api clock lab/e2e ledger wan",
	} {
		assert.Equal(t, want, strings.ReplaceAll(strings.Join(made(sources, file).affected(), " "), "./internal/", ""), file)
	}
}

func TestWhatAChangeAffectsIsRunOrNamed(t *testing.T) {
	const file, slow = "internal/lab/e2e/new_test.go", "TestAFaultAtEveryStepOfACutover"
	sources := map[string]string{file: "package e2e\nfunc TestMain() {}\nfunc TestNew() {}\nfunc helper() {}\nfunc " + slow + "() {}"}
	plan := func(files ...string) (commands string, left []string) {
		stages, left := workshop{dir: "/w"}.changed(made(sources, files...), "")
		for _, s := range stages {
			for _, j := range slices.Concat(s.lanes...) {
				commands += j.dir + " " + strings.Join(j.command, " ") + "\n"
			}
		}
		return commands, left
	}

	commands, left := plan("internal/api/api.go")
	assert.Contains(t, commands, "go test ./internal/api ./internal/lab/e2e ./internal/wan\n")
	assert.Contains(t, commands, "golangci-lint run --allow-parallel-runners ./internal/api\n")
	assert.NotContains(t, commands, "-test.v")
	assert.Equal(t, []string{"./internal/wan", e2e}, left)

	commands, left = plan("internal/wan/wan.go", file)
	assert.Regexp(t, `(?m)^./internal/wan .*-test.v`, commands)
	assert.Contains(t, commands, "-test.run ^(TestNew)$ ")
	assert.Equal(t, []string{slow, e2e}, left)
}
