package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func commute(t *testing.T, move string) (*Plan, []Request) {
	t.Helper()
	s, err := Parse(fmt.Appendf(nil, `
time_scale = 30
site = [{name = "home"}, {name = "work"}, {name = "way", count = 3}]
group = [{name = "staff", count = 2000, site = "home"}]
phase = [{move = [{group = "staff", to = "work", over = "1m", %s}]}]`, move))
	require.NoError(t, err)
	p := s.Plan()
	return p, p.Requests(s.Phases[0], 0)
}

func TestWrongHintsNameOtherSitesJustBeforeTheRequest(t *testing.T) {
	p, requests := commute(t, "wrong_hints = 1.7")
	named := map[cluster.Site]int{}
	for _, r := range requests {
		seen := map[cluster.Site]bool{}
		for _, h := range p.Hints(r) {
			require.Equal(t, max(r.At-time.Duration(h.Wrong)*time.Second, 0), h.At)
			site := p.HintedSite(r, h, "home", "work")
			require.False(t, seen[site], "%s is named twice", site)
			seen[site] = true
			named[site]++
		}
	}
	require.Len(t, named, 3)
	for _, site := range []cluster.Site{"way-1", "way-2", "way-3"} {
		require.InEpsilon(t, 1.7*2000/3, named[site], 0.08, site)
	}
}

func TestHintsLeaveTheRequestsAlone(t *testing.T) {
	_, plain := commute(t, "wrong_hints = 0")
	p, hinted := commute(t, `notice = "10s"`)
	_, misled := commute(t, "wrong_hints = 0.7")
	for i, r := range plain {
		require.Empty(t, p.Hints(r))
		require.Equal(t, r.At, misled[i].At)
		require.Equal(t, r.Desktop.Name, misled[i].Desktop.Name)
		notice := p.Hints(hinted[i])
		require.Equal(t, []Hint{{At: max(r.At-10*time.Second, 0)}}, notice)
		require.EqualValues(t, "work", p.HintedSite(hinted[i], notice[0], "home", "work"))
	}
}
