package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const prefix = "github.com/driftdesk/driftdesk/internal/"

// A table is the folders that docs/dev/architecture.md lists, in order.
type table []string

func readTable(t *testing.T) (listed table) {
	page, err := os.ReadFile("../docs/dev/architecture.md")
	require.NoError(t, err)
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z]+)` \\|").FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, row[1])
	}
	return listed
}

// place returns where a package's folder is listed, or -1.
func (listed table) place(pkg string) int {
	folder, _, _ := strings.Cut(pkg, "/")
	return slices.Index(listed, folder)
}

func TestImportsPointDownTheTable(t *testing.T) {
	listed := readTable(t)
	assert.LessOrEqual(t, len(listed), 13)
	for _, folder := range listed {
		assert.DirExists(t, folder)
	}
	require.NoError(t, fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		source, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		own := listed.place(path.Dir(file))
		if own < 0 {
			t.Errorf("the table has no place for %s", file)
		}
		for _, spec := range source.Imports {
			if pkg, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), prefix); ours && listed.place(pkg) < own {
				t.Errorf("%s imports %s, which is listed before it", file, pkg)
			}
		}
		return nil
	}))
}

func TestThePageNamesEveryPackageOfTheControlPlane(t *testing.T) {
	page, err := os.ReadFile("../docs/dev/architecture.md")
	require.NoError(t, err)
	packages, err := os.ReadDir("control")
	require.NoError(t, err)
	for _, pkg := range packages {
		assert.Regexp(t, "`"+pkg.Name()+"[`.]", string(page))
	}
}

// A simulation can stand in for a node only while these take the time and all else that they know as arguments.
func TestDecisionsHaveNoClockSocketOrGoroutine(t *testing.T) {
	var files []string
	for _, pkg := range []string{"policy", "control/recovery"} {
		own, err := filepath.Glob(pkg + "/*.go")
		require.NoError(t, err)
		require.NotEmpty(t, own)
		files = append(files, own...)
	}
	impure := regexp.MustCompile(`(?m)"(context|net|os|sync)[/"]|\btime\.(Now|Since|Until|Sleep|After|NewTi)|^\s*go `)
	for _, file := range files {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		if !strings.HasSuffix(file, "_test.go") {
			assert.Empty(t, impure.FindAllString(string(source), -1), file)
		}
	}
}

// Users have laptops. Compiling for them takes minutes from a cold cache, so this only resolves the imports, and portable_test.go compiles.
func TestTheUsersSideImportsNoneOfANode(t *testing.T) {
	for _, system := range []string{"windows", "darwin"} {
		list := exec.CommandContext(t.Context(), "go", "list", "-deps", "./user/...")
		list.Env = append(os.Environ(), "GOOS="+system)
		imports, err := list.CombinedOutput()
		require.NoError(t, err, "%s", imports)
		assert.Contains(t, string(imports), prefix+"user/gateway")
		assert.Empty(t, regexp.MustCompile(prefix+`(move|host|control|policy|storage|net/wan|guest\n|api\n).*`).FindAllString(string(imports), -1), system)
	}
}
