package scenario

import (
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// hintGap is the true time from one wrong hint to the next, and from the last to the request.
// It is the shortest that `driftdesk connect` leaves between two hints.
const hintGap = 30 * time.Second

// A Hint tells the cluster that a desktop may soon be asked to move to a site.
type Hint struct {
	At time.Duration // from the start of the phase

	// Wrong is zero for the hint that gives notice of the request. Others count back from the request, from 1.
	Wrong int
}

// Hints returns the hints that come before a request. None comes before the phase begins.
func (p *Plan) Hints(r Request) []Hint {
	var hints []Hint
	if r.Notice > 0 {
		hints = append(hints, Hint{At: max(r.At-r.Notice, 0)})
	}
	for wrong := r.wrongHints; wrong > 0; wrong-- {
		hints = append(hints, Hint{At: max(r.At-p.LabTime(time.Duration(wrong)*hintGap), 0), Wrong: wrong})
	}
	return hints
}

// HintedSite returns the site that a hint names, given where the desktop is and the site that its request means.
// A request's wrong hints name neither of those, and no site twice until they have named all the others.
func (p *Plan) HintedSite(r Request, h Hint, from, to cluster.Site) cluster.Site {
	if h.Wrong == 0 {
		return to
	}
	var others []cluster.Site
	for _, i := range rand.New(rand.NewPCG(r.hintSeed, 0)).Perm(len(p.Sites)) {
		if site := p.Sites[i].Name; site != from && site != to {
			others = append(others, site)
		}
	}
	return others[(h.Wrong-1)%len(others)]
}
