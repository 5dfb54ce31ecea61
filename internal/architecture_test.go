package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

// uses has what the page lets each part of the API import of the others.
func uses(t *testing.T) map[string][]string {
	page, err := os.ReadFile("../docs/dev/architecture.md")
	require.NoError(t, err)
	parts := map[string][]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `api/([a-z]+)` \\|[^|]*\\|(.*)").FindAllStringSubmatch(string(page), -1) {
		parts[row[1]] = append(regexp.MustCompile("[a-z]+").FindAllString(row[2], -1), "revision", "field", "fault")
		require.DirExists(t, "api/"+row[1])
	}
	require.NotEmpty(t, parts)
	return parts
}

func TestTheAPIsPartsImportOnlyWhatThePageAllows(t *testing.T) {
	parts := uses(t)
	others := []string{"apitest", "apiv1", "client", "console", "digest", "portal", "rush", "tunnel"}
	require.NoError(t, fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || path.Dir(file) == "api" {
			return err
		}
		source, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		allowed := []string{"auth", "local"}
		within, inAPI := strings.CutPrefix(file, "api/")
		if own, _, _ := strings.Cut(within, "/"); inAPI {
			allowed = parts[own]
			assert.True(t, allowed != nil || slices.Contains(others, own), "the page has no row for %s", file)
		}
		for _, spec := range source.Imports {
			if part, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), prefix+"api/"); ours && parts[part] != nil {
				assert.Contains(t, allowed, part, "%s imports it", file)
			}
		}
		return nil
	}))
}

// methods returns those that a package declares on a pointer to one of its types.
func methods(t *testing.T, pkg, of string) map[string]*ast.FuncDecl {
	files, err := filepath.Glob(pkg + "/*.go")
	require.NoError(t, err)
	found := map[string]*ast.FuncDecl{}
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
		source, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declared := range source.Decls {
			if f, ok := declared.(*ast.FuncDecl); ok && f.Recv != nil && types.ExprString(f.Recv.List[0].Type) == "*"+of {
				found[f.Name.Name] = f
			}
		}
	}
	require.NotEmpty(t, found)
	return found
}

// Every feature is tempted to add to these four. One that must should take something else out, and one that shrinks them lowers the ceiling.
func TestTheCentralTypesDoNotGrow(t *testing.T) {
	fields := slices.DeleteFunc(reflect.VisibleFields(reflect.TypeFor[ledger.Desktop]()), func(f reflect.StructField) bool { return f.Anonymous })
	hooks := slices.DeleteFunc(methods(t, "control/ledger", "txn")["edit"].Body.List, func(s ast.Stmt) bool {
		_, call := s.(*ast.ExprStmt)
		return !call
	})
	assert.LessOrEqual(t, len(methods(t, "api", "server")), 180, "methods of api.server")
	assert.LessOrEqual(t, len(methods(t, "control/site", "Agent")), 145, "methods of site.Agent")
	assert.LessOrEqual(t, len(fields), 127, "fields of ledger.Desktop, with those of its parts")
	assert.LessOrEqual(t, len(hooks), 26, "hooks of txn.edit")
}
