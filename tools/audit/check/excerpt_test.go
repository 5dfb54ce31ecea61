package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func TestAnExcerptHasEachBrokenRuleAndWhatHappenedAroundIt(t *testing.T) {
	at := func(from, to time.Duration) history.Span {
		return history.Span{From: from * time.Second, To: to * time.Second}
	}
	h := &history.History{
		Faults: []history.Fault{{Span: at(1, 2), Kind: history.Starve, Target: "a/1"}, {Span: at(55, 58), Kind: history.Starve, Target: "b/2"}},
		Stops:  []history.Stop{{Span: at(60, 61), Desktop: "d", Left: "a/1", Came: "b/1"}, {Span: at(60, 61), Desktop: "other", Left: "c/3"}},
	}
	excerpt := Excerpt(h, []history.Failure{
		{At: time.Minute, Rule: history.Freeze, Desktop: "d", Detail: "too long"},
		{At: time.Hour, Rule: history.Freeze, Desktop: "d", Detail: "again"},
		{At: time.Hour, Rule: history.Wait, Desktop: "d", Detail: "too slow"},
	})
	require.Regexp(t, `^\S+ freeze \(first of 2\) d: too long\n.* for 3s: fault starve b/2\n.* for 1s: stop from a/1 to b/1.*\n\S+ wait \(first of 1\) d: too slow$`, excerpt)
}
