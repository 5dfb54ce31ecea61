package day

import (
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// layerAt is a patch's common part, at one site.
type layerAt struct {
	patch *calendar.Event
	site  *site
}

// A fetch takes a published layer to one site.
type fetch struct {
	world  *world
	flow   *flow
	bytes  float64 // that are left, while the flow is closed
	repays bool
	ends   timer
}

// publish rolls a patch's common part out from the first site.
func (m *month) publish(e *calendar.Event) {
	var perBlock float64
	travellers := map[*site]int{}
	for _, u := range m.users {
		if u == nil {
			continue
		}
		perBlock = max(perBlock, bytesOf(u.profile.OverlayMix))
		for _, standby := range u.state.copies {
			travellers[standby.site]++
		}
		travellers[u.site] += min(len(u.state.copies), 1)
	}
	w, origin := m.world, m.sites[m.timeline.Sites[0].Name]
	if m.stepper != nil {
		w = m.stepper.shards[0].world
	}
	m.layers[layerAt{e, origin}] = true
	for _, planned := range m.timeline.Sites[1:] {
		to := m.sites[planned.Name]
		f := &fetch{world: w, bytes: max(pagesOf(e.Rollout.MiB)*(1-e.Rollout.PrivatePercent/100)*perBlock, 1), repays: policy.RolloutRepays(travellers[to])}
		f.flow = w.newFlow(origin, to, [2]int{}, func() { f.proceed(func() { m.layers[layerAt{e, to}] = true }) })
		m.fetches = append(m.fetches, f)
		f.aim()
	}
}

// aim asks for the link while the two sites can reach each other.
func (f *fetch) aim() {
	switch w, cut := f.world, f.flow.from.silent || f.flow.to.silent; {
	case cut && f.flow.open:
		f.bytes = max(f.flow.send(w.now, 0), 1)
		f.ends.stop()
		w.close(f.flow)
	case !cut && f.bytes > 0:
		w.want(f.flow, policy.RolloutNeed(int64(f.bytes), f.repays), w.now)
		f.flow.send(w.now, f.bytes)
		f.bytes = 0
	}
}

// proceed times the fetch's end, at the flow's present rate.
func (f *fetch) proceed(arrived func()) {
	if f.ends.stop(); f.flow.rate > 0 {
		f.ends.set(f.world, policy.OnLink(int64(f.flow.left)+1, f.flow.rate), func() {
			f.world.close(f.flow)
			arrived()
		})
	}
}
