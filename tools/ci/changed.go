package main

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"
)

// budget is for the tests of real clusters that a change has touched, so that its whole check takes under five minutes.
const budget = 2 * time.Minute

// A change is the files that differ from some commit, and the tree that they are in.
type change struct {
	tree
	files []string
	read  func(file string) string // returns "" for a file that is gone
}

func changeSince(ctx context.Context, base string) (change, error) {
	c := change{read: func(file string) string { text, _ := os.ReadFile(file); return string(text) }}
	for _, list := range [][]string{
		{"git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base, "--"},
		{"git", "ls-files", "-z", "--others", "--exclude-standard"},
	} {
		names, err := output(ctx, list...)
		if err != nil {
			return c, err
		}
		c.files = append(c.files, strings.FieldsFunc(string(names), func(r rune) bool { return r == 0 })...)
	}
	var err error
	c.tree, err = readTree(ctx)
	return c, err
}

func (c change) touches(prefix string) bool {
	return slices.ContainsFunc(c.files, func(file string) bool { return strings.HasPrefix(file, prefix) })
}

// owner returns the nearest package above a file, which may embed it or read it, or "".
func (c change) owner(file string) string {
	for dir := path.Dir(file); dir != "."; dir = path.Dir(dir) {
		if _, found := c.external["./"+dir]; found {
			return "./" + dir
		}
	}
	return ""
}

// edited returns the packages that have a changed file.
func (c change) edited() (folders []string) {
	for _, file := range c.files {
		folders = append(folders, c.owner(file))
	}
	return without(slices.Compact(slices.Sorted(slices.Values(folders))), "")
}

// affected returns the packages whose tests are built from a changed file, or name the folder of one that no package has.
func (c change) affected() []string {
	imported := map[string]bool{}
	var mentions []string
	for _, file := range c.files {
		top, _, _ := strings.Cut(file, "/")
		switch owner := c.owner(file); {
		case file == "go.mod" || file == "go.sum":
			return slices.Sorted(maps.Keys(c.external))
		case path.Ext(file) == ".go" && "./"+path.Dir(file) != owner: // its package is gone
			imported["./"+path.Dir(file)] = true
		case owner == "":
			mentions = append(mentions, "../"+top, `"`+top+`"`)
		case !strings.HasSuffix(file, "_test.go"):
			imported[owner] = true
		}
	}
	changed := func(importPath string) bool { return imported[folderOf(importPath)] }
	edited := c.edited()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.external)), func(folder string) bool {
		p := c.external[folder]
		built := slices.ContainsFunc(slices.Concat([]string{p.ImportPath}, p.TestImports, p.XTestImports), func(importPath string) bool {
			return changed(importPath) || slices.ContainsFunc(c.external[folderOf(importPath)].Deps, changed)
		})
		reads := slices.ContainsFunc(p.testFiles(), func(file string) bool {
			source := c.read(path.Join(folder, file))
			return slices.ContainsFunc(mentions, func(name string) bool { return strings.Contains(source, name) })
		})
		// The tests of ./internal read every package's imports.
		return !built && !reads && !slices.Contains(edited, folder) && (folder != "./internal" || !c.touches("internal/"))
	})
}

// clusterTests returns the tests of real clusters that are in changed files: those that so many cores can run within the budget, and the others.
func (c change) clusterTests(cores int) (fit, left []string) {
	room := float64(cores) * budget.Seconds()
	for _, file := range c.files {
		if "./"+path.Dir(file) != e2e || !strings.HasSuffix(file, "_test.go") {
			continue
		}
		source, err := parser.ParseFile(token.NewFileSet(), file, c.read(file), 0)
		if err != nil { // it is gone, or the compiler will say what is wrong
			continue
		}
		for _, declaration := range source.Decls {
			f, ok := declaration.(*ast.FuncDecl)
			if !ok || f.Recv != nil || !strings.HasPrefix(f.Name.Name, "Test") || f.Name.Name == "TestMain" {
				continue
			}
			need := needOf(f.Name.Name, aCluster)
			if cost := min(need.Cores, float64(cores)) * need.Length.Seconds() * float64(max(clustersOf[f.Name.Name], 1)); cost <= room && need.Length <= budget {
				fit, room = append(fit, f.Name.Name), room-cost
			} else {
				left = append(left, f.Name.Name)
			}
		}
	}
	return fit, left
}

// changed returns the stages that check a change, and what they leave to a whole run although the change can affect it.
// Tests of real clusters that match also are added, however long they take.
func (w workshop) changed(c change, also string) (stages []stage, left []string) {
	affected, edited := c.affected(), c.edited()
	among := func(folders, others []string) []string {
		return slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return !slices.Contains(others, folder) })
	}
	externals := without(among(gaining(c.external, c.long), affected), e2e)
	timed := without(among(externals, edited), append(compiling, audit)...)
	clusters, left := c.clusterTests(runtime.NumCPU())
	left = slices.Concat(left, without(externals, timed...), among(append(without(gaining(c.long, c.plain), e2e), e2e), affected))

	var checks, queued []lane
	if len(affected) > 0 {
		checks = append(checks, lane{{name: "go vet", command: append([]string{"go", "vet", "-tags", "external"}, affected...)}})
	}
	if len(edited) > 0 {
		checks = append(checks, lane{command(append([]string{"golangci-lint", "run", "--allow-parallel-runners"}, edited...)...)})
	}
	if c.touches("go.") {
		checks = append(checks, lane{command("go", "mod", "tidy", "-diff")})
	}
	for _, project := range scripts {
		if c.touches(project + "/") {
			checks = append(checks, lane{command("tsc", "-p", project)})
		}
	}
	checks = append(append(checks, lane{converter}), w.link(external, timed...)...)
	queued = w.timedPackages(timed)

	var patterns []string
	if clusters != nil {
		patterns = append(patterns, "^("+strings.Join(clusters, "|")+")$")
	}
	if also != "" {
		patterns = append(patterns, also)
	}
	if patterns != nil {
		checks = append(checks, w.link(external, e2e)...)
		queued = append(queued, lane{w.timedClusters("-test.run", strings.Join(patterns, "|"))})
	}
	var units lane
	if tested := among(affected, slices.Collect(maps.Keys(c.plain))); len(tested) > 0 {
		units = lane{{name: fmt.Sprintf("go test of %d packages", len(tested)), command: apart(append([]string{"go", "test"}, tested...)...)}}
	}
	return []stage{{name: "checks", lanes: checks}, {name: "units", lanes: []lane{units}}, {name: "timed", lanes: queued}}, left
}
