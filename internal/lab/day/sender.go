package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A sender copies a desktop from one site to another. It stands for the one in package send.
type sender struct {
	desktop *desktop
	world   *world
	flow    *flow
	users   *flow // the screen of a user who waits
	replica *replica

	refresh  policy.Refresh
	prospect *policy.Prospect
	request  *request
	look     timer
	choices  choice // of all tiers, at the last look

	scanned  clock.Time
	nextTurn clock.Time // see giveRenewalATurn

	session   session
	connected clock.Time
	round     *round
	step      timer // the session's opening, or the round's end
}

// learningTrips is the round trips in which a new host dials a standby that it has never sent to, and learns what that holds.
const learningTrips = 5

type session uint8

const (
	closed session = iota
	greeting
	greeted
	warming
	open
)

// A round is bytes on their way.
type round struct {
	bytes  float64
	choice choice // of a long round, whose pages are read as they go; a short one's were read at once
	disk   bool   // it renews the off-site copy instead
	done   func()
}

func newSender(d *desktop, to *site) *sender {
	s := &sender{desktop: d, world: d.world, refresh: policy.Refresh{Scale: d.world.scale, Memory: d.memory}}
	ends := [2]int{d.number, d.number}
	s.flow, s.users = d.world.newFlow(d.site, to, ends, s.proceed), d.world.newFlow(d.site, to, ends, func() {})
	return s
}

// stop ends all that the sender is doing.
func (s *sender) stop() {
	s.hangUp()
	s.look.stop()
	s.world.close(s.users)
	s.prospect, s.request = nil, nil
}

func (s *sender) hangUp() {
	s.endRound()
	s.step.stop()
	s.world.close(s.flow)
	s.session = closed
	s.refresh.Closed()
}

// scan brings the desktop up to date, with what has been sent so far.
func (s *sender) scan() {
	d := s.desktop
	s.endRound()
	d.state.advance(s.world.now)
	s.replica, s.scanned = d.state.copyAt(s.flow.to, d.whole), s.world.now
}

// startRound sends bytes once there is a grant and a session.
func (s *sender) startRound(r *round) {
	if s.round = r; s.session == open {
		s.flow.send(s.world.now, r.bytes)
	}
	s.proceed()
}

// proceed times the next step, at the flow's present rate.
func (s *sender) proceed() {
	w, f := s.world, s.flow
	switch {
	case s.round == nil || s.session == greeting || s.session == warming:
	case s.session == closed && (f.rate > 0 || f.soon && s.request != nil):
		if s.connected = w.now.Add(f.roundTrip()); s.prospect != nil {
			s.refresh.Opened()
		}
		trips := time.Duration(1)
		if r := s.replica; r != nil && r.unknown {
			trips, r.unknown = trips+learningTrips, false
		}
		s.pass(greeting, trips*f.roundTrip()+ledgerTime)
	case f.rate == 0:
		s.step.stop()
	case s.session == greeted:
		s.pass(warming, f.warmUp())
	default:
		s.step.set(w, policy.OnLink(int64(f.left)+1, f.rate), func() {
			done := s.round.done
			s.endRound()
			done()
		})
	}
}

// pass spends a time in one stage of opening the session, and goes on to the next.
func (s *sender) pass(stage session, d time.Duration) {
	s.session = stage
	s.step.set(s.world, d-s.flow.spend(d), func() {
		if s.session++; s.round != nil {
			s.startRound(s.round)
		}
	})
}

func (s *sender) endRound() {
	r := s.round
	if s.round = nil; r == nil || s.session != open {
		return
	}
	s.step.stop()
	sent := r.bytes - s.flow.send(s.world.now, 0)
	if s.request != nil {
		s.request.bytes += sent
	} else {
		s.refresh.Sent(int64(sent))
	}
	if r.disk {
		s.desktop.state.deliverDisk(s.replica, sent)
	} else if r.choice != nil {
		s.desktop.state.deliver(s.replica, r.choice, sent)
	}
}

// copyAhead makes the sender keep its standby fresh.
func (s *sender) copyAhead(p policy.Prospect) {
	fresh := s.prospect == nil || p.Surprises(*s.prospect, s.world.wall())
	if s.prospect = &p; fresh {
		s.look.set(s.world, 0, s.lookAhead)
	}
}

func (s *sender) lookIn(wait time.Duration) {
	s.look.set(s.world, s.world.stretch(wait, s.prospect.Leaves), s.lookAhead)
}

func (s *sender) lookAhead() {
	w := s.world
	if !s.flow.from.up.uplink.CopyAhead && s.session == closed {
		s.hangUp()
		s.lookIn(policy.ShortestLook)
		return
	}
	if s.leavesFullLink(); s.prospect == nil {
		return
	}
	renewing := s.round != nil && s.round.disk && s.session != closed && s.flow.rate > 0
	s.scan()
	s.refresh.Look(w.wall(), *s.prospect)
	choices, lack := s.sort()
	bid, due := s.refresh.Bid(lack)
	var lacking int64
	for _, tier := range lack {
		lacking += tier.Bytes
	}
	if s.goAhead(lacking) {
		return
	}
	if need, stale := s.renewal(); stale && (renewing || !due || !bid.Need.Outbids(need)) {
		s.lookIn(s.refresh.NextLook().Sub(w.wall()))
		s.sendDisk(need, func() {
			s.refresh.Confirmed(w.wall())
			s.rest()
		})
		return
	}
	if !due && s.session == closed {
		s.rest()
		return
	}
	w.want(s.flow, bid.Need, w.now)
	s.lookIn(s.refresh.NextLook().Sub(w.wall()))
	s.startRound(&round{bytes: float64(bid.Need.Bytes), choice: choices[bid.Through], done: func() {
		if s.refresh.Confirmed(w.wall()); !s.goAhead(lacking - bid.Need.Bytes) {
			s.rest()
			s.giveRenewalATurn()
		}
	}})
}

// goAhead asks for a move ahead if one is due, and reports whether it has.
func (s *sender) goAhead(lacking int64) bool {
	d := s.desktop
	s.refresh.Heard(s.flow.claim.Status(s.world.now))
	goes := d.pending == nil && s.refresh.GoesAhead(s.world.wall(), *s.prospect, lacking)
	if goes {
		s.stop()
		d.advance(s.flow.to)
	}
	return goes
}

func (s *sender) rest() {
	s.hangUp()
	s.lookIn(max(s.refresh.NextLook().Sub(s.world.wall()), policy.ShortestLook))
}

// sort returns what goes with each tier, those before it included, and what the standby lacks of each.
func (s *sender) sort() (choices [policy.Fleeting]choice, lack policy.Lack) {
	st := &s.desktop.state
	faded := policy.Faded(s.world.now.Sub(s.desktop.watched), s.world.scale)
	s.choices = append(s.choices[:0], make(choice, len(choices)*len(st.pools))...)
	var bytes, pages [policy.Fleeting]float64
	still := s.replica.still
	if s.prospect.Reboots {
		still = s.replica.stillDisk()
	}
	for tier := range choices {
		choices[tier], bytes[tier], pages[tier] = s.choices[tier*len(st.pools):][:len(st.pools)], still, still/textBytes
	}
	scattered := st.scattered(faded)
	var lowDisk, lowMemory [policy.Fleeting + 1]uint16 // the histories of each tier, but for the last levels, which differ between pools
	for k := range histories {
		if level := k % levels; level < levels-1 {
			lowDisk[s.tierOf(float64(level), k, faded, 0)] |= 1 << k
			lowMemory[s.tierOf(float64(level), k, faded, scattered)] |= 1 << k
		}
	}
	for i := range st.pools {
		p, chosen, excused, held := &st.pools[i], lowMemory, scattered, &s.replica.holds[i]
		if p.disk {
			chosen, excused = lowDisk, 0
		} else if s.prospect.Reboots {
			continue
		}
		for _, k := range [...]int{levels - 1, histories - 1} {
			chosen[s.tierOf(max(levels-1, p.changes), k, faded, excused)] |= 1 << k
		}
		var through uint16
		var lacking, lackingPages float64
		for tier := range choices {
			if chosen[tier] != 0 {
				through |= chosen[tier]
				lacking = p.lack(held, through)
				lackingPages = lacking / p.perPage
			}
			choices[tier][i], bytes[tier], pages[tier] = through, bytes[tier]+lacking, pages[tier]+lackingPages
		}
	}
	var before policy.Amount
	for tier := range lack {
		lack[tier] = policy.Amount{Pages: int(pages[tier]) - before.Pages, Bytes: int64(bytes[tier]) - before.Bytes}
		before = policy.Amount{Pages: int(pages[tier]), Bytes: int64(bytes[tier])}
	}
	return choices, lack
}

// tierOf sorts the pages of a history, in which scans have seen so many changes.
func (s *sender) tierOf(seen float64, history int, faded, scattered float64) policy.Tier {
	return s.refresh.Tier(positive(seen-1)*faded-scattered, history >= levels)
}

// typical returns the history of a page that has changed so many times at a steady gap, and is halfway to its next change.
func typical(now time.Time, changes int, gap time.Duration) (w policy.Warmth) {
	for ago := min(changes, 8); ago > 0; ago-- {
		w = w.Changed(now.Add(gap/2-time.Duration(ago)*gap), 1)
	}
	return w
}
