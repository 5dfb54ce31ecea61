package alarm

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "rewrite what is made from the table")

const root = "../../../"

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(root + file)
	require.NoError(t, err)
	return string(text)
}

func index() string {
	var page strings.Builder
	page.WriteString("| Code | Subject | What has happened | What to do |\n|---|---|---|---|\n")
	for _, k := range Kinds {
		mark, advice := map[Severity]string{Critical: "**"}[k.Severity], regexp.MustCompile(`'(driftdesk [^']+)'`).ReplaceAllString(k.Advice, "`$1`")
		fmt.Fprintf(&page, "| [%s`%s`%[1]s](%[3]s) | %s | %s | %s |\n", mark, k.Code, k.Runbook, k.About, k.Meaning, advice)
	}
	return page.String()
}

func alerts() string {
	var rules strings.Builder
	for _, k := range Kinds {
		name := regexp.MustCompile(`(^|-)\w`).ReplaceAllStringFunc(k.Code, func(s string) string { return strings.ToUpper(s[len(s)-1:]) })
		fmt.Fprintf(&rules, `      - alert: Driftdesk%s
        expr: max by (site, code) (driftdesk_alarms{code=%q}) > 0
        for: %.0fm
        labels: {severity: %s}
        annotations:
          summary: "{{ $labels.site }}: %s %s"
          runbook: docs/%s
`, name, k.Code, k.After.Minutes(), k.Severity, k.Meaning, k.Advice, k.Runbook)
	}
	return rules.String()
}

func TestTheIndexAndTheAlertsFollowTheTable(t *testing.T) {
	for file, want := range map[string]string{"docs/alarms.md": index(), "deploy/alerts.yml": alerts()} {
		text := read(t, file)
		mark := regexp.MustCompile(`(?m)^.*The rest is made from internal/base/alarm.*\n\n`).FindStringIndex(text)
		require.NotNil(t, mark, file)
		if *update {
			require.NoError(t, os.WriteFile(root+file, []byte(text[:mark[1]]+want), 0o600))
		} else {
			assert.Equal(t, want, text[mark[1]:], "run 'go generate ./internal/base/alarm'")
		}
	}
}

func TestEachRowHasItsOwnCodeWholeSentencesAndARunbook(t *testing.T) {
	taken := map[string]bool{}
	for _, k := range append([]*Kind{Uncoded}, Kinds...) {
		assert.Regexp(t, `^[a-z]+(-[a-z]+)*$`, k.Code)
		assert.False(t, taken[k.Code], k.Code)
		taken[k.Code] = true
		for _, text := range []string{k.Meaning, k.Advice} {
			assert.Regexp(t, `^[A-Z][^"|]+\.$`, text)
			assert.NotRegexp(t, `site recover|declare-lost`, text, "only a case that has ruled out the network may advise a loss")
		}
		page, heading, _ := strings.Cut(k.Runbook, "#")
		anchors := []string{""}
		for _, h := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(read(t, "docs/"+page), -1) {
			anchors = append(anchors, strings.ReplaceAll(regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
		}
		assert.Contains(t, anchors, heading, "the runbook of %s", k.Code)
	}
}
