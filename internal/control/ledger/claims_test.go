package ledger

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every other path to an erasure only passes one of these on. A new one must be listed with its proof, here and in journal/proof-of-erasure.md.
func TestOnlyAnOrderBuriesADesktop(t *testing.T) {
	proofs := map[string]string{
		"deletion.go Delete":  "an operator's erasure",
		"deletion.go Attest":  "an operator's deletion, whose time two nodes have seen run out",
		"recovery.go recover": "an operator's discarding",
		"claims.go giveBack":  "none, so it names no desktop",
		"directory.go learn":  "another site's record of one of the above",
		"deletion.go bury":    "its callers'",
		"aside.go eraseAside": "its callers'",
		"aside.go EraseAside": "another site's record of one of the above",
		"erasure.go track":    "the record has just become Deleted",
	}
	found := map[string]string{}
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, name := range files {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		require.NoError(t, err)
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && erases(f) {
				place := name + " " + f.Name.Name
				if f.Name.Name == "apply" {
					place = fmt.Sprint(name, " ", f.Recv.List[0].Type)
				}
				found[place] = proofs[place]
			}
		}
	}
	require.Equal(t, proofs, found)
}

// erases reports whether a function marks a desktop as Deleted or an erasure as Ended, or calls one that is there to do that.
func erases(f *ast.FuncDecl) (found bool) {
	ast.Inspect(f, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			called, ok := n.Fun.(*ast.SelectorExpr)
			found = found || ok && (called.Sel.Name == "bury" || called.Sel.Name == "eraseAside")
		case *ast.AssignStmt:
			for i, value := range n.Rhs {
				field, _ := n.Lhs[i].(*ast.SelectorExpr)
				if name, ok := value.(*ast.Ident); ok && field != nil {
					found = found || name.Name == "Deleted" || name.Name == "true" && field.Sel.Name == "Ended"
				}
			}
		}
		return true
	})
	return found
}

func TestAGrantThatWasNotAskedForIsSought(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.answer("b")
	f.do(Grant{Name: "ann", ID: "ann0", Epoch: 5, By: "b"})
	require.False(t, f.Ended("ann", "ann0"))
	require.Contains(t, f.Directory.Review.Missing, "ann")
	f.answer("b")
	require.Equal(t, Nowhere, f.Desktop("ann").Site)
	require.True(t, f.Knows("ann", 5))
}

func TestANameThatIsGivenBackErasesNoDesktop(t *testing.T) {
	for name, commands := range map[string][]Command{
		"after a refusal":     {Create{Name: "ann", Spec: specOf("ann")}, Grant{Name: "ann", ID: "ann0"}},
		"later than expected": {Create{Name: "ann", Spec: specOf("ann"), Expected: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3).upgraded()
			for _, c := range commands {
				f.do(c)
			}
			f.do(Grant{Name: "ann", ID: "ann0", Epoch: 5, By: "b"})
			news := f.Desktop("ann").Sighting()
			require.False(t, f.Exists(f.Desktop("ann")))
			require.ErrorIs(t, f.try(Create{Name: "ann", Spec: specOf("ann")}), ErrOvertaken)

			other := newFixture(t, 3).upgraded()
			other.do(Keep{Sighting: Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 5}, Spec: specOf("ann")})
			other.do(Learn{news})
			require.False(t, other.Exists(other.Desktop("ann")))
			require.False(t, other.Ended("ann", "ann0") || other.Ended("ann", ""))
			require.Equal(t, Namesake, other.Doubts("a/1", "ann", "ann0"))
		})
	}
}

func TestNoIDIsUsedTwice(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.answer("b")
	name := "d"
	for i := 0; !f.Grants(name); i++ {
		name = fmt.Sprint("d", i)
	}
	for i := range keptBuried + 2 {
		id := fmt.Sprint(i)
		f.do(Learn{Sighting{Name: name, ID: id, Site: "b", Epoch: f.Desktop(name).Highest + 1, Deleted: i > 0}}) // the first was lost, and never erased
	}
	restored := NewState("a")
	require.NoError(t, restored.restore(f.Snapshot()()))
	f.State = restored
	for _, id := range []string{"0", "1", fmt.Sprint(keptBuried)} {
		require.ErrorIs(t, f.try(Create{Name: name, Spec: Spec{ID: id, MemoryBytes: 1}}), ErrOvertaken)
		f.do(Register{Name: name, ID: id, Site: "b"})
		require.NotEqual(t, id, f.Desktop(name).Spec.ID)
	}
	f.do(Register{Name: name, ID: "new", Site: "b"})
	require.Equal(t, "new", f.Desktop(name).Spec.ID)
}
