package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Each desktop's disk has a checkpoint at one other site, its off-site copy. This file says where, and how urgently it is renewed.

// OffsiteGoal is the greatest age that a copy should have, unless an operator has set another. Nearly all should be within a quarter of it.
const OffsiteGoal = 4 * Hour

// OffsiteLease is the shortest lease between sites that outlasts any ordinary cut. Under a shorter one, no copy is better than one that pauses its desktop.
const OffsiteLease = 24 * time.Hour

// OffsiteGoal returns the goal on the clock, given what an operator has set, if anything.
func (s Scale) OffsiteGoal(set time.Duration) time.Duration {
	return s.Clock(cmp.Or(DayTime(set), OffsiteGoal))
}

// These are parts of the goal, so that a shorter one speeds everything up alike. The comments give them for four hours.
const (
	// A desktop that has no copy waits 2 to 10 minutes, by its name, so that a crowd of creates or a lost site brings no crowd of copies.
	offsiteFirstFrom, offsiteFirstUntil = 1.0 / 120, 1.0 / 24

	offsiteRenewAt   = 1.0 / 8  // 30 minutes: a copy asks for idle link time
	offsiteConfirmAt = 3.0 / 16 // 45: so does one that lacks nothing
	offsiteUsefulAt  = 3.0 / 4  // 3 hours: it bids against copying ahead. Each hour sooner makes trips late (journal/off-site-schedule.md)
	offsiteDoubling  = 1.0 / 32 // 7.5 minutes: its worth doubles, and so it bids anew
	offsiteNoteAt    = 1.0 / 16 // 15: a later checkpoint is worth an entry in the ledger
	offsiteRetry     = 1.0 / 48 // 5: after a try that came to nothing
	offsiteGrace     = 1.0 / 8  // 30: a desktop that still has no copy misses the goal

	// Behind an hour of copying ahead, each byte of a renewal makes someone late, and the desktop's next move brings a copy for nothing.
	// The worth then takes 4 hours to double.
	offsiteYieldsAt, offsiteYielding = 1.0 / 4, 1.0

	offsitePatience = 1.0 / 4  // an hour, with a site that has some of the disk and takes no more
	offsiteBusyFor  = 1.0 / 48 // 5 minutes, with the link of one that has none
	offsiteLeavesAt = 1.0 / 2  // 2 hours, with a link whose queue is as long again. A bad hour must not send every disk afresh
	offsitePassFor  = 1.0 / 4  // an hour, for which either is then passed over
)

const (
	// offsiteTrips is how many late trips a renewal is worth at offsiteUsefulAt, and offsiteMostTrips the most that this doubles to.
	// That outbids nearly everything for some hours' blocks, and little for a whole disk.
	offsiteTrips, offsiteMostTrips = 0.02, 0.5

	// offsiteSpread is over how many others a site spreads its copies. More would cost connections, and layers at each.
	offsiteSpread = 4

	// offsiteChance is how likely a standby's site must be to draw the copy away from another.
	offsiteChance = 0.5

	// leastBesideMove is longer than a move that has the link takes, whatever the goal.
	leastBesideMove = 30 * time.Second

	// offsiteTries is how often a site that has none of the disk is asked in vain: once for each of three nodes.
	offsiteTries = 3
)

// An Offsite decides when one desktop's copy is renewed, and what that bids for the link. The copy may be part of a standby.
type Offsite struct {
	Goal time.Duration // on the clock

	// AsOf is the moment that the copy is of. If there is None, it is since when.
	AsOf time.Time
	None bool

	// HandedOver is when the desktop last changed hands. An older copy has the last user's files, and so is due at once.
	HandedOver time.Time

	// Alone is as OffsiteChoice.Alone last said. Such a copy bids from offsiteConfirmAt, since its desktop is seldom behind an office's full way out.
	Alone bool

	stagger float64 // from 0 to 1
	tried   time.Time
	yields  bool // the queue that it last waited in was over offsiteYieldsAt
}

// NewOffsite returns the schedule of a desktop that has had no copy since the given time.
func NewOffsite(desktop string, goal time.Duration, since time.Time) Offsite {
	return Offsite{Goal: goal, AsOf: since, None: true, stagger: float64(xxhash.Sum64String(desktop)) / math.MaxUint64}
}

func partOf(goal time.Duration, part float64) time.Duration {
	return time.Duration(float64(goal) * part)
}

// Made says that the copy is now of that moment.
func (o *Offsite) Made(asOf time.Time) { o.AsOf, o.None, o.tried = asOf, false, time.Time{} }

// Tried says that a renewal has had the link and made no checkpoint, as when the disk changes faster than that carries.
func (o *Offsite) Tried(now time.Time) { o.tried = now }

// Due returns when the copy should next be renewed, given whether the disk has changed.
// Copies that were made together drift apart, since each is early by its own small part.
func (o *Offsite) Due(changed bool) time.Time {
	part := offsiteConfirmAt
	switch {
	case o.None:
		part = offsiteFirstFrom + o.stagger*(offsiteFirstUntil-offsiteFirstFrom)
	case changed:
		part = offsiteRenewAt * (1 - o.stagger/8)
	}
	due := o.AsOf.Add(partOf(o.Goal, part))
	if !o.None && o.HandedOver.After(o.AsOf) && o.HandedOver.Before(due) {
		due = o.HandedOver
	}
	if again := o.tried.Add(partOf(o.Goal, offsiteRetry)); again.After(due) {
		return again
	}
	return due
}

// NextLook returns when Need may next have another answer.
func (o *Offsite) NextLook(now time.Time) time.Time {
	for _, changed := range [...]bool{true, false} {
		if due := o.Due(changed); due.After(now) {
			return due
		}
	}
	return now.Add(max(partOf(o.Goal, offsiteDoubling), ShortestLook))
}

// Need returns what to ask for, if a renewal is due, given what all the blocks that the copy lacks take on the link.
// A young copy takes only idle time. An older one is worth more and more late trips, but it never goes before a move that can be on time.
func (o *Offsite) Need(now time.Time, lacking int64) (need Need, due bool) {
	age := max(float64(now.Sub(o.AsOf))/float64(o.Goal), 0)
	useful, doubling := offsiteUsefulAt, offsiteDoubling
	switch {
	case o.Alone && !o.None:
		useful = offsiteConfirmAt
	case o.yields:
		doubling = offsiteYielding
	}
	overdue := age - useful
	trips := min(offsiteTrips*age/useful*math.Exp2(max(overdue, 0)/doubling), offsiteMostTrips)
	if o.None { // an upgraded site has every disk to send, which may take days, and must spoil no rush
		trips = min(trips, offsiteTrips)
	}
	bytes := max(lacking, InquiryBytes)
	return Need{Class: AheadClass, Bytes: bytes, Worth: trips * worthUnit / float64(bytes), Spare: overdue < 0, Session: true}, !now.Before(o.Due(lacking > 0))
}

// Outbids reports whether one copy ahead would get the link before another.
func (n Need) Outbids(other Need) bool {
	if n.Spare != other.Spare {
		return other.Spare
	}
	return n.Worth > other.Worth
}

// Noteworthy reports whether a checkpoint of the moment is so much later than the one on record that it should replace that.
func (o *Offsite) Noteworthy(recorded, moment time.Time) bool {
	return moment.Sub(recorded).Abs() >= partOf(o.Goal, offsiteNoteAt)
}

// Misses reports whether the copy is older than the goal, or there is none although there has been time to make one.
func (o *Offsite) Misses(now time.Time) bool {
	return now.Sub(o.AsOf) > o.Goal || o.None && now.Sub(o.AsOf) > partOf(o.Goal, offsiteGrace)
}

// BesideMove returns from when the copy is renewed although the desktop is being moved. An arrival leaves a new one, but a late move may wait for hours.
// On a link that is behind, it lets the rush and its late moves go first.
func (o *Offsite) BesideMove(requested time.Time) time.Time {
	part := offsiteRenewAt
	if o.yields {
		part = offsiteYielding
	}
	return requested.Add(max(partOf(o.Goal, part), leastBesideMove))
}

// RetryWithin bounds the wait after a transfer has failed.
func (o *Offsite) RetryWithin() time.Duration { return max(partOf(o.Goal, offsiteRetry), ShortestLook) }

// An OffsiteCandidate is another site, as one desktop's host knows it.
type OffsiteCandidate struct {
	Site   cluster.Site
	Chance float64 // of the standby that is being refreshed there, or zero
	Holds  bool    // the copy
	Had    bool    // some of the disk, at some time
}

// An OffsiteChoice picks the site for one desktop's copy. No host knows other sites' disks and links, and figures
// that were passed round would be old. So it asks the best site, and passes over one that has no room or no idle link.
type OffsiteChoice struct {
	site     OffsiteCandidate
	holder   cluster.Site
	failures int
	failing  time.Time                  // since when
	passed   map[cluster.Site]time.Time // until when

	crowded cluster.Site // that was left for its full link, and whose standby no longer draws the copy
}

// Pick returns the site, which is empty only if there is no candidate. A standby's site comes first, since the copy is nearly free there.
// Then the copy stays where it is, or goes where some of the disk is. The rest are spread evenly over a few sites that depend on their own.
func (c *OffsiteChoice) Pick(now time.Time, desktop string, from cluster.Site, candidates []OffsiteCandidate) cluster.Site {
	var nearest [offsiteSpread]uint64 // the highest affinities, in rising order
	for _, k := range candidates {
		if a := affinity(string(from), k.Site); a > nearest[0] && !now.Before(c.passed[k.Site]) {
			nearest[0] = a
			slices.Sort(nearest[:])
		}
	}
	var best OffsiteCandidate
	most := math.Inf(-1)
	c.holder = ""
	for _, k := range candidates {
		merit := float64(affinity(desktop, k.Site)) / math.MaxUint64 // breaks ties
		for i, holds := range [...]bool{
			affinity(string(from), k.Site) >= nearest[0], k.Had, k.Chance > 0, k.Holds, k.Site == c.site.Site,
			k.Site != c.crowded && (k.Chance >= offsiteChance || k.Chance > 0 && k.Holds), !now.Before(c.passed[k.Site]),
		} {
			if holds { // each outweighs all those before it
				merit += float64(int(2) << i)
			}
		}
		if merit > most {
			best, most = k, merit
		}
		if k.Holds {
			c.holder = k.Site
		}
	}
	if best.Site != c.site.Site {
		c.Served()
	}
	c.site = best
	return best.Site
}

// Alone reports whether the site that was picked has no standby for the copy to be a part of.
func (c *OffsiteChoice) Alone() bool { return c.site.Chance == 0 }

// affinity is the weight of rendezvous hashing, by which a site that comes or goes changes few choices.
func affinity(key string, site cluster.Site) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(xxhash.Sum64String(key))
	_, _ = d.WriteString(string(site)) // never fails
	return d.Sum64()
}

// Served says that the site which was picked has taken what it was sent.
func (c *OffsiteChoice) Served() { c.failures = 0 }

// Waited takes the standing of a bid that has got nothing, tells the schedule of it, and reports whether to Pick again.
// A disk that goes to an idle site costs nobody anything. One that goes first on a full link takes the place of those whose users are coming.
func (c *OffsiteChoice) Waited(now time.Time, o *Offsite, s Status) bool {
	if s.Capacity < s.Ceiling { // a brown-out makes an ordinary queue look long, and would have every disk sent afresh
		s.Wait = partOf(s.Wait, float64(s.Capacity)/float64(s.Ceiling))
	}
	if s.Wait > 0 {
		o.yields = s.Wait > partOf(o.Goal, offsiteYieldsAt)
	}
	swamped := min(s.Wait, now.Sub(o.AsOf)) >= partOf(o.Goal, offsiteLeavesAt)
	if !s.Far || now.Before(o.Due(true)) || s.Wait < o.BusyAfter() || !o.None && !swamped {
		return false
	}
	if c.site.Chance > 0 {
		c.crowded = c.site.Site
	}
	c.PassOver(now, o.Goal, c.site.Site)
	return true
}

// PassOver has Pick avoid a site for a time: it has refused the copy, or given it up.
func (c *OffsiteChoice) PassOver(now time.Time, goal time.Duration, site cluster.Site) {
	if c.passed == nil {
		c.passed = map[cluster.Site]time.Time{}
	}
	c.passed[site] = now.Add(partOf(goal, offsitePassFor))
}

// Failed says that a transfer to the site which was picked has.
func (c *OffsiteChoice) Failed(now time.Time, goal time.Duration, failure Failure) {
	if c.failures++; c.failures == 1 {
		c.failing = now
	}
	patient := (c.site.Had || c.site.Holds) && now.Sub(c.failing) < partOf(goal, offsitePatience)
	if failure != Declined && (c.failures < offsiteTries || patient) {
		return
	}
	if failure == Broken && !c.site.Holds { // it may be this site that is cut off, and no disk should be sent afresh for that
		delete(c.passed, c.holder)
	}
	c.PassOver(now, goal, c.site.Site)
}

// BusyAfter returns how long a first copy waits for the link of a site that has none of the disk, before it tries another.
func (o *Offsite) BusyAfter() time.Duration {
	return max(partOf(o.Goal, offsiteBusyFor), 5*ShortestLook)
}
