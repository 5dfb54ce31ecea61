package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	localLink   = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// anchors returns what a link may name after its #.
func anchors(page []byte) (names []string) {
	for _, h := range heading.FindAllSubmatch(codeBlock.ReplaceAll(page, nil), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(string(h[1])), ""), " ", "-"))
	}
	return names
}

// The journal's own links are not followed, since an entry describes the project as it then was.
func TestTheManualHasNoDeadLink(t *testing.T) {
	source := os.DirFS("..")
	pages := []string{"README.md"}
	for i := 0; i < len(pages); i++ {
		text, err := fs.ReadFile(source, pages[i])
		require.NoError(t, err)
		for _, link := range localLink.FindAllStringSubmatch(codeBlock.ReplaceAllString(string(text), ""), -1) {
			target, anchor := pages[i], link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(pages[i]), link[1])
			}
			if _, err := fs.Stat(source, target); !assert.NoError(t, err, "%s links to it", pages[i]) || path.Ext(target) != ".md" {
				continue
			}
			if anchor != "" {
				page, err := fs.ReadFile(source, target)
				require.NoError(t, err)
				assert.Contains(t, anchors(page), anchor, "%s links to that heading of %s", pages[i], target)
			}
			if !strings.HasPrefix(target, "journal/") && !slices.Contains(pages, target) {
				pages = append(pages, target)
			}
		}
	}
	all, err := fs.Glob(source, "docs/*.md")
	require.NoError(t, err)
	assert.Subset(t, pages, all, "the README leads to every page")
}
