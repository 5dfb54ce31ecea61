package day

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/policy"
)

// spareTurnEvery is how often the copy in a standby asks for idle time.
const spareTurnEvery = 15 * policy.Minute

// firstCopyScanGap is how often a terse world sizes a first copy that waits. It hardly grows, and a new fleet's wait for days.
const firstCopyScanGap = time.Hour

// A cover is a desktop's off-site copy, as its host sees to it. It stands for the one in package send.
type cover struct {
	desktop  *desktop
	name     string
	schedule policy.Offsite
	choice   policy.OffsiteChoice
	site     *site // that was picked; nil if all must be considered again
	holder   *site // of the copy, if there is one

	duty    *sender   // that renews it, if any can
	senders []*sender // of the disk alone
	retry   timer
}

// protect has the host keep an off-site copy from now on.
func (d *desktop) protect(name string) {
	w := d.world
	d.cover = &cover{desktop: d, name: name, schedule: policy.NewOffsite(name, w.scale.Clock(policy.OffsiteGoal), w.wall())}
}

func (c *cover) made(at *site, asOf time.Time) {
	if c != nil {
		c.holder = at
		c.schedule.Made(asOf)
		c.choice.Served()
	}
}

// arrived begins again with a new host. The disk that was left behind counts from the request.
func (c *cover) arrived(from *site, asked time.Time) {
	if c != nil {
		c.choice, c.site = policy.OffsiteChoice{}, from
		c.made(from, asked)
	}
}

// aim gives the duty to the sender of a standby, or else to one of its own.
func (c *cover) aim(prospects []policy.Prospect, free bool) {
	d, w := c.desktop, c.desktop.world
	if free && (d.pending == nil || c.site == nil) {
		c.pick(prospects)
	}
	var duty *sender
	switch c.retry.stop(); {
	case !free || c.site == nil:
	case c.site.silent:
		c.retry.set(w, c.schedule.RetryWithin(), func() { c.failed(policy.Broken) })
	case slices.ContainsFunc(prospects, func(p policy.Prospect) bool { return p.Site == c.site.name }):
		duty = d.senderTo(c.site)
	default:
		duty = d.senderAmong(&c.senders, c.site)
	}
	if duty == c.duty {
		return
	}
	for _, s := range c.senders {
		s.stop()
	}
	if c.duty = duty; duty != nil && duty.prospect == nil {
		duty.look.set(w, 0, duty.renew)
	}
}

// pick offers the policy every site only when it must choose afresh. Otherwise none that is a stranger to the desktop could win.
func (c *cover) pick(prospects []policy.Prospect) {
	d, w := c.desktop, c.desktop.world
	candidates := make([]policy.OffsiteCandidate, 0, 8)
	offer := func(s *site, chance float64) {
		if s != nil && s != d.site && !slices.ContainsFunc(candidates, func(k policy.OffsiteCandidate) bool { return k.Site == s.name }) {
			candidates = append(candidates, policy.OffsiteCandidate{Site: s.name, Chance: chance, Holds: s == c.holder, Had: d.state.heldAt(s)})
		}
	}
	for _, p := range prospects {
		offer(w.sites[p.Site], p.Chance)
	}
	offer(c.holder, 0)
	if offer(c.site, 0); c.site == nil {
		for _, s := range w.inOrder {
			offer(s, 0)
		}
	}
	c.site = w.sites[c.choice.Pick(w.wall(), c.name, d.site.name, candidates)]
	c.schedule.Alone = c.choice.Alone()
}

func (c *cover) failed(how policy.Failure) {
	c.choice.Failed(c.desktop.world.wall(), c.schedule.Goal, how)
	c.site = nil
	c.desktop.aim()
}

// renew is lookAhead for the disk alone.
func (s *sender) renew() {
	w, d, c := s.world, s.desktop, s.desktop.cover
	rest := func() {
		s.hangUp()
		s.look.set(w, c.schedule.NextLook(w.wall()).Sub(w.wall()), s.renew)
	}
	if r := d.pending; r != nil {
		if wait := c.schedule.BesideMove(w.wallOf(r.asked)).Sub(w.wall()); wait > 0 {
			s.hangUp()
			s.look.set(w, wait, s.renew)
			return
		}
	}
	if s.leavesFullLink() {
		return
	}
	if waits := s.flow.open && s.session == closed && !s.replica.held; !w.terse || !waits || w.now.Sub(s.scanned) > firstCopyScanGap {
		s.scan()
	}
	need, due := s.renewal()
	if !due {
		rest()
		return
	}
	if s.replica.held || len(w.sites) <= 2 {
		s.look.set(w, c.schedule.NextLook(w.wall()).Sub(w.wall()), s.renew)
	} else {
		s.look.set(w, c.schedule.BusyAfter(), s.renewUnlessBusy)
	}
	s.sendDisk(need, rest)
}

// renewUnlessBusy tries another site for a first copy, if this one's link has had no time for it.
func (s *sender) renewUnlessBusy() {
	d := s.desktop
	if s.session == closed && s.flow.claim.Status(s.world.now).Far {
		s.stop()
		d.state.copies = slices.DeleteFunc(d.state.copies, func(r *replica) bool { return r == s.replica && d.pending == nil })
		d.cover.duty = nil
		d.cover.failed(policy.Declined)
		return
	}
	s.renew()
}

// leavesFullLink tells the policy of a bid that has got nothing, and reports whether another sender has the duty now.
func (s *sender) leavesFullLink() bool {
	w, c := s.world, s.desktop.cover
	if c == nil || c.duty != s || !s.flow.open || s.session != closed {
		return false
	}
	if c.choice.Waited(w.wall(), &c.schedule, s.flow.claim.Status(w.now)) {
		c.site = nil
		s.desktop.aim()
	}
	return c.duty != s
}

// renewal returns what all of the disk asks of the link, if this sender should renew the copy now.
func (s *sender) renewal() (need policy.Need, due bool) {
	c, now := s.desktop.cover, s.world.wall()
	if c == nil || c.duty != s || now.Before(c.schedule.Due(true)) {
		return need, false
	}
	return c.schedule.Need(now, int64(s.desktop.state.diskLack(s.replica)))
}

// sendDisk makes a checkpoint of the moment of the last scan.
func (s *sender) sendDisk(need policy.Need, then func()) {
	w, asOf := s.world, s.world.wallOf(s.scanned)
	w.want(s.flow, need, w.now)
	s.startRound(&round{bytes: float64(need.Bytes), disk: true, done: func() {
		s.desktop.cover.made(s.flow.to, asOf)
		then()
	}})
}

// giveRenewalATurn lets it bid from the end of a refresh until the next look, since a refresh that outbids it may be due at every one.
// A host offers a checkpoint idle time after each refresh. Here that is only as often as the copy needs it.
func (s *sender) giveRenewalATurn() {
	if need, due := s.renewal(); due && (!need.Spare || s.world.now >= s.nextTurn) {
		s.nextTurn = s.world.now.Add(s.world.scale.Clock(spareTurnEvery))
		s.sendDisk(need, s.rest)
	}
}
