package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
)

const module = "github.com/driftdesk/driftdesk"

// A pkg is what "go list" says of a package.
type pkg struct {
	ImportPath                      string
	Deps, TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles       []string
}

func (p pkg) testFiles() []string { return slices.Concat(p.TestGoFiles, p.XTestGoFiles) }

// folderOf turns an import path of this module into a path such as ./internal/api.
func folderOf(importPath string) string { return "." + strings.TrimPrefix(importPath, module) }

// A tree is the module's packages by their folders, under each tag of its tests.
type tree struct{ plain, long, external map[string]pkg }

func readTree(ctx context.Context) (t tree, err error) {
	for tag, packages := range map[string]*map[string]pkg{"": &t.plain, "long": &t.long, "external": &t.external} {
		listed, err := output(ctx, "go", "list", "-e", "-tags", tag, "-json=ImportPath,Deps,TestImports,XTestImports,TestGoFiles,XTestGoFiles", module+"/...")
		if err != nil {
			return t, err
		}
		*packages = map[string]pkg{}
		for decoder := json.NewDecoder(bytes.NewReader(listed)); decoder.More(); {
			var p pkg
			if err := decoder.Decode(&p); err != nil {
				return t, err
			}
			(*packages)[folderOf(p.ImportPath)] = p
		}
	}
	return t, nil
}

// gaining returns the folders that have more tests in one listing than in another.
func gaining(more, fewer map[string]pkg) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(more)), func(folder string) bool {
		return !slices.ContainsFunc(more[folder].testFiles(), func(file string) bool { return !slices.Contains(fewer[folder].testFiles(), file) })
	})
}

func without(folders []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return slices.Contains(others, folder) })
}

func output(ctx context.Context, command ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(command, " "), err)
	}
	return out, nil
}
