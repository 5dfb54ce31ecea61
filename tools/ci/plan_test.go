package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

// A test that is renamed would quietly lose its cores.
func TestEachNeedNamesATestOrAPackage(t *testing.T) {
	t.Chdir("../..")
	files, err := filepath.Glob(e2e + "/*_test.go")
	require.NoError(t, err)
	var source strings.Builder
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		source.Write(text)
	}
	for name := range needs {
		if strings.HasPrefix(name, "./") {
			assert.DirExists(t, name)
		} else if !strings.Contains(source.String(), "\nfunc "+name+"(") {
			t.Errorf("tools/ci/needs.go lists %s, which %s does not have", name, e2e)
		}
	}
}

func TestASubtestNeedsWhatItsTestDoesAndNoLessThanIsUsual(t *testing.T) {
	const crowd = "TestACrowdOfRequestsArrivesAndRebootsNobody"
	assert.Equal(t, needs[crowd].Cores, needOf(crowd+"/a/b", aCluster).Cores)
	assert.Equal(t, turn.Need{Cores: 100, Length: time.Hour}, needOf(crowd, turn.Need{Cores: 100, Length: time.Hour}))
	assert.Equal(t, aCluster, needOf("TestNew", aCluster))
}

func TestEveryPackagesTaggedTestsHaveAJob(t *testing.T) {
	t.Chdir("../..")
	stages, err := workshop{dir: "/w"}.everything(t.Context(), nil)
	require.NoError(t, err)
	listed, err := readTree(t.Context())
	require.NoError(t, err)
	tagged := gaining(listed.external, listed.plain)
	require.Subset(t, tagged, []string{e2e, sim, audit, spec, "./internal/guest/qemu"})
	for _, s := range stages {
		for _, j := range slices.Concat(s.lanes...) {
			if j.maySkip == nil || slices.Contains(j.command, "-run") || slices.Contains(j.command, "-race") {
				continue
			}
			tagged = slices.DeleteFunc(tagged, func(folder string) bool {
				onlyLong := !slices.Contains(gaining(listed.external, listed.long), folder)
				return j.dir == folder && slices.Contains(j.command, workshop{dir: "/w"}.binary(external, folder)) ||
					slices.Contains(j.command, folder) && (slices.Contains(j.command, "external") || onlyLong && slices.Contains(j.command, "long"))
			})
		}
	}
	require.Empty(t, tagged)
}

func TestEachTestIsInOnePart(t *testing.T) {
	for test, want := range map[string]int{"TestAb": 0, "TestAc": 1, "TestB": 2, "FuzzA": 2} {
		var in []int
		for i, part := range inParts(plain, sim, "^TestAb", "^TestA") {
			matches := func(flag string, otherwise bool) bool {
				words := part[0].command
				if at := slices.Index(words, flag); at >= 0 && words[at+1] != "" {
					return regexp.MustCompile(words[at+1]).MatchString(test)
				}
				return otherwise
			}
			if matches("-run", true) && !matches("-skip", false) {
				in = append(in, i)
			}
		}
		assert.Equal(t, []int{want}, in, test)
	}
}
