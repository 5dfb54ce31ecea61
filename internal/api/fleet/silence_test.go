package fleet

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The getters of a missing answer make a silent node look empty, so that a plan or a list would pass for whole.
func TestWhoeverGathersLooksAtWhoWasSilent(t *testing.T) {
	gatherers := 0
	require.NoError(t, filepath.WalkDir("..", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || strings.Contains(file, "apiv1") {
			return err
		}
		source, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declared := range source.Decls {
			var gathers, looks bool
			for node := range ast.Preorder(declared) {
				if selector, ok := node.(*ast.SelectorExpr); ok {
					gathers = gathers || types.ExprString(selector) == "fleet.Gather"
					looks = looks || selector.Sel.Name == "Err" && types.ExprString(selector.X) != "ctx"
				}
			}
			if gathers {
				gatherers++
			}
			if gathers && !looks {
				t.Errorf("%s in %s passes over the errors of Gather: name the silent, or use Glean if an answer holds without them", declared.(*ast.FuncDecl).Name, file)
			}
		}
		return nil
	}))
	require.NotZero(t, gatherers)
}
