package snapshots

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// A request is repeated this often, and a lender that has ignored so many is given up.
	repeatPart = time.Second
	partTries  = 4

	// awaitPeriods is for how many of the schedule's a snapshot waits for a checkpoint.
	awaitPeriods = 4

	// mostFetching bounds each pool, so that a new node's snapshots do not crowd out desktops' writes.
	mostFetching = 3
)

// A pool is the fetches that wait for each other. Those that wait for a link hold up no other kind.
type pool struct {
	haste  Haste
	remote bool
}

func (p pool) displaces(other pool) bool {
	return p.haste > other.haste || !p.remote && other.remote && other.haste == Spare
}

// A fetch gets one snapshot from other nodes. It learns the hashes where they differ from some that the node has,
// and then asks only for the blocks that are in neither its album nor its replica.
type fetch struct {
	*album
	want    Want
	pool    pool
	descent *hashtree.Descent
	draft   *archive.Draft // touched only by the album's jobs
	lacking []page.Number

	asked    []*request // of the first lender
	storing  int        // parts that have come
	refusals int        // since the last did
}

type request struct {
	AskPart
	ignored int // repeats
}

// nextFetch begins the first of the wants whose turn has come. One that is more pressing displaces the fetch under way.
func (a *album) nextFetch() {
	a.wants = slices.DeleteFunc(a.wants, func(w Want) bool {
		return a.holds(w.Snapshot.ID) || a.deleted[w.Snapshot.ID] || len(w.Lenders) == 0 || !a.takes(w)
	})
	if f := a.fetch; f != nil && !a.takes(f.want) {
		f.end()
	}
	for _, w := range a.wants {
		p, ripe := a.poolOf(w)
		if !ripe || a.fetch != nil && !p.displaces(a.fetch.pool) || a.fetching[p] >= mostFetching || a.node.Now() < a.rested {
			continue
		}
		a.fetch.end()
		a.fetch = &fetch{album: a, want: w, pool: p}
		a.fetching[p]++
		a.fetch.begin()
	}
}

// poolOf ranks a fetch, and reports whether its time has come. A scheduled snapshot waits for the standby's next checkpoint, which brings most of its blocks.
// If it was taken with that checkpoint it lacks next to none, and so may bid for a busy link. Any other does so only once it has lasted a day.
func (a *album) poolOf(w Want) (p pool, ripe bool) {
	if p = (pool{w.Haste, w.Lenders[0].Site() != a.node.Site()}); !p.remote || p.haste != Spare {
		return p, true
	}
	snap, schedule := w.Snapshot, a.cfg.Schedule
	c, standby := a.cfg.Folders.Checkpoint(a.Name, a.ID)
	age := a.node.Loop.Wall().Sub(snap.At).Abs()
	if c.Root == snap.Root || c.At.Sub(snap.At).Abs() < max(schedule.period()/60, firstRetry) || age > schedule.Day {
		return pool{Modest, true}, true
	}
	return p, !standby || c.At.After(snap.At) || age > awaitPeriods*schedule.period()
}

// takes reports whether the node is in a state to fetch a snapshot.
func (a *album) takes(w Want) bool {
	standing := a.standingOf(a.Desktop)
	return standing == Keeping || standing == Cramped && w.Haste == Awaited && !a.space.Short()
}

// step works on the archive, and goes on if it could.
func (f *fetch) step(work func(*archive.Archive) error, then func()) {
	f.work(work, func(err error) {
		switch {
		case f.fetch != f:
		case err != nil:
			f.node.Log.Warn("cannot copy a snapshot from another node yet", "desktop", f.Name, "snapshot", f.want.Snapshot.Name, "error", err)
			f.finish()
		default:
			then()
		}
	})
}

func (f *fetch) begin() {
	snap, s := f.want.Snapshot, f.store()
	older := len(f.held) > 0 && f.held[0].Serial > snap.Serial // so it is nearer to the last one fetched than to the disk
	f.step(func(ar *archive.Archive) error {
		guess, err := ar.Tip()
		if s != nil && !older {
			guess = s.Tree()
		}
		if err == nil {
			f.descent = hashtree.NewDescent(archive.Resized(guess, page.Count(min(max(snap.DiskBytes, 0), hashtree.MaxPages*page.Size))), snap.Root)
		}
		return err
	}, f.descend)
}

func (f *fetch) descend() {
	if branches := f.descent.Next(partBranches); len(branches) > 0 {
		f.ask(AskPart{Branches: branches, Left: int64(len(branches)) * page.Size})
		return
	}
	f.step(func(ar *archive.Archive) error {
		f.draft = ar.Begin(f.descent.Tree())
		return nil
	}, f.gather)
}

// gather asks for the next blocks that are lacking, or else tries to commit the draft.
func (f *fetch) gather() {
	window := 1
	if f.pool.remote {
		window = f.pool.haste.window()
	}
	for len(f.lacking) > 0 && len(f.asked)+f.storing < window {
		left := int64(len(f.lacking)) * page.Size
		if f.want.Haste != Awaited && !f.space.fits(left) { // it would have others thinned, and another node may have room
			f.space.thinned[f.Desktop], f.space.relief = max(f.space.thinned[f.Desktop], f.want.Snapshot.Serial), max(f.space.relief, f.space.margin()+left)
			f.finish()
			f.nudge()
			return
		}
		count := min((len(f.lacking)-1)/(window-len(f.asked)-f.storing)+1, partBlocks)
		f.ask(AskPart{Pages: f.lacking[:count], Left: left})
		f.lacking = f.lacking[count:]
	}
	if len(f.asked)+f.storing > 0 {
		return
	}
	s, note := f.store(), f.nextNote()
	var lacking []page.Number
	f.step(func(*archive.Archive) (err error) {
		var view *store.View
		if s != nil {
			if view, err = s.View(); err != nil {
				return err
			}
			defer view.Close()
		}
		lacking, err = f.draft.Commit(f.want.Snapshot.moment(), note, view)
		return err
	}, func() {
		if f.lacking = lacking; len(lacking) > 0 {
			f.gather()
		} else if f.finish(); f.fetch == nil || f.pool.remote {
			f.nudge()
		}
	})
}

func (f *fetch) ask(q AskPart) {
	q.Ticket, q.Snapshot, q.Haste = Ticket{f.Desktop, f.node.Rand.Uint64()}, f.want.Snapshot.ID, f.pool.haste
	r := &request{AskPart: q}
	f.asked = append(f.asked, r)
	f.repeat(r, repeatPart)
}

func (f *fetch) repeat(r *request, wait time.Duration) {
	switch {
	case f.fetch != f || !slices.Contains(f.asked, r):
	case r.ignored == partTries:
		f.declined(r, false)
	default:
		r.ignored++
		f.node.Send(f.want.Lenders[0], r.AskPart)
		f.node.Loop.After(wait, func() { f.repeat(r, min(wait+wait/4, loanFor/2)) })
	}
}

// awaiting returns the request that waits for an answer, and its fetch, if any does.
func (s *Shelf) awaiting(from cluster.Node, t Ticket) (*fetch, *request) {
	if a := s.album(t.Desktop); a != nil && a.fetch != nil && a.fetch.want.Lenders[0] == from {
		if i := slices.IndexFunc(a.fetch.asked, func(r *request) bool { return r.Ticket == t }); i >= 0 {
			return a.fetch, a.fetch.asked[i]
		}
	}
	return nil, nil
}

// declined turns to the next lender, unless this one has only yet to answer. So a block that has rotted at one comes from another.
func (f *fetch) declined(r *request, yet bool) {
	if r.ignored = 0; yet {
		return
	}
	lenders, asked := f.want.Lenders, f.asked
	if f.refusals++; f.refusals == len(lenders) {
		f.finish()
		return
	}
	f.want.Lenders, f.asked = slices.Concat(lenders[1:], lenders[:1]), nil
	for _, r := range asked {
		f.ask(r.AskPart)
	}
}

func (f *fetch) came(r *request, p Part) {
	if len(r.Pages) > 0 && (len(p.Blocks) == 0 || len(p.Blocks) > len(r.Pages)) {
		f.declined(r, false)
		return
	}
	if f.asked, f.refusals = without(f.asked, []*request{r}), 0; len(r.Pages) == 0 {
		f.step(func(*archive.Archive) error { return f.descent.Answer(p.Hashes) }, f.descend)
		return
	}
	f.lacking, f.storing = append(f.lacking, r.Pages[len(p.Blocks):]...), f.storing+1
	f.step(func(*archive.Archive) error { return f.draft.Put(p.Blocks) }, func() {
		f.storing--
		f.gather()
	})
}

// finish ends a fetch that has succeeded or failed. If it has failed, the curator orders it again.
func (f *fetch) finish() {
	f.wants = slices.DeleteFunc(f.wants, func(w Want) bool { return w.Snapshot.ID == f.want.Snapshot.ID })
	f.end()
	f.nextFetch()
}

// end does nothing for a nil fetch.
func (f *fetch) end() {
	if f == nil {
		return
	}
	if f.fetching[f.pool] == mostFetching {
		f.alarm.In(gather)
	}
	f.fetch = nil
	f.fetching[f.pool]--
	f.work(func(*archive.Archive) error {
		if f.draft != nil {
			f.draft.Close()
		}
		return nil
	}, func(error) {})
}
