package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// An operator moves one desktop about, one command at a time.
type operator struct {
	*desktop
	draw     *rand.Rand
	requests []request // that were taken
	made     int
	shown    []history.Move // at the last look
}

type request struct{ id, place string }

// act makes one new request, and may leave it in flight for the next to supersede.
func (o *operator) act(ctx context.Context) {
	o.made++
	r := request{fmt.Sprint(o.Name, "-", o.made), o.choosePlace(ctx)}
	if c := o.request(ctx, history.Request, r); c.Move == nil {
		return
	}
	o.requests = append(o.requests, r)
	switch earlier := rig.Pick(o.draw, o.remembered()); o.draw.IntN(4) {
	case 0:
		o.request(ctx, history.Repeat, earlier)
	case 1:
		earlier.place = rig.Pick(o.draw, slices.DeleteFunc(o.Sites(), func(site string) bool { return site == earlier.place }))
		o.request(ctx, history.Reuse, earlier)
	}
	switch o.draw.IntN(5) {
	case 0:
		rig.Rest(ctx, rig.UpTo(o.draw, time.Second))
	case 1:
		rig.Rest(ctx, rig.UpTo(o.draw, time.Second))
		o.run(ctx, history.Cancel, r, "move", "cancel", o.Name, "--id", r.id)
	default:
		o.watch(ctx, r)
	}
	o.show(ctx)
	rig.Rest(ctx, rig.UpTo(o.draw, time.Second))
}

// remembered returns the requests that the cluster must still know. Drains' moves count among the latest
// too, and since the last look at the desktop there may have been one before the newest request and one after.
func (o *operator) remembered() []request {
	count := 1
	for _, m := range o.shown[max(len(o.shown)-(history.Remembered-3), 0):] {
		if strings.HasPrefix(m.ID, o.Name) {
			count++
		}
	}
	return o.requests[max(len(o.requests)-count, 0):]
}

// choosePlace draws a site, which it may hint at first, or else a node of the desktop's own site.
func (o *operator) choosePlace(ctx context.Context) string {
	host, _ := o.Watcher.Where(o.Name)
	if o.draw.IntN(4) == 0 {
		return rig.Pick(o.draw, o.Nodes(history.Site(host)))
	}
	site := rig.Pick(o.draw, o.Sites())
	if site == history.Site(host) { // so that only one in nine is skipped
		site = rig.Pick(o.draw, o.Sites())
	}
	if o.Role == history.Large || o.draw.IntN(3) == 0 {
		o.run(ctx, history.Prepare, request{place: site}, "prepare", o.Name, site)
		rig.Rest(ctx, rig.UpTo(o.draw, time.Second))
	}
	if o.Role == history.Large {
		rig.Rest(ctx, 2*time.Second) // for the keeper to load its standby
	}
	return site
}

// finish sees the last move to its end.
func (o *operator) finish(ctx context.Context) {
	if n := len(o.requests); n > 0 {
		o.watch(ctx, o.requests[n-1])
	}
	o.show(ctx)
}

func (o *operator) request(ctx context.Context, verb history.Verb, r request) history.Command {
	return o.run(ctx, verb, r, "move", o.Name, r.place, "--id", r.id, "--detach", "--json")
}

func (o *operator) watch(ctx context.Context, r request) {
	o.run(ctx, history.Watch, r, "move", "watch", o.Name, "--id", r.id, "--json")
}

func (o *operator) show(ctx context.Context) {
	if c := o.run(ctx, history.Show, request{}, "desktop", "show", o.Name, "--json"); c.Shown != nil {
		o.shown = c.Shown.Moves
	}
}

func (o *operator) run(ctx context.Context, verb history.Verb, r request, args ...string) history.Command {
	began := history.Now()
	result := o.Ask(ctx, args...)
	c := history.Command{Span: history.Since(began), Desktop: o.Name, Verb: verb, ID: r.id, Place: r.place, Outcome: result.Outcome}
	if len(result.Output) > 0 && slices.Contains(args, "--json") {
		var into any = &c.Move
		if verb == history.Show {
			into = &c.Shown
		}
		if err := result.Decode(into); err != nil {
			o.Log.Fail(history.Requests, o.Name, "%v printed %.200q: %v", args, result.Output, err)
		}
	}
	o.Log.Add(c)
	return c
}

// sight asks where the desktop is, whatever its operator is waiting for.
func (d *desktop) sight(ctx context.Context) {
	var shown history.Shown
	if began := history.Now(); d.Ask(ctx, "desktop", "show", d.Name, "--json").Decode(&shown) == nil {
		d.Log.Add(shown.Sighting(d.Name, history.Since(began)))
	}
	rig.Rest(ctx, 500*time.Millisecond)
}
