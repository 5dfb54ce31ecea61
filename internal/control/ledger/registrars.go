package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// registrars is how many sites follow each name, so that its desktop can be found while one is cut off.
const registrars = 2

// A Directory is the set of sites that names are spread over, as one ledger has it.
//
// Sites change that set at different times, so a site could take itself for a name's registrar while another still
// does, or has granted the name. It therefore grants no name that is new to it until it has held a name sync: every
// other site, once it has the same set, has handed over what it knows of this site's names. A new site needs less (N2).
type Directory struct {
	Sites []cluster.Site // sorted; every site that the roster of one of this site's nodes has listed, unless it is lost
	View  uint64         // the hash of Sites

	Founded  bool           // the first nameSync has ended
	Departed []cluster.Site // lost since the last one ended
	Awaited  []cluster.Site // by the one under way

	// Predecessors are the sites that have answered the first name sync while they were Granting.
	Predecessors []cluster.Site `cbor:",omitempty"`

	Review Review `cbor:",omitzero"`
}

// Registrars returns the sites that are told wherever a name's desktop goes. Only the first may grant the name.
func (s *State) Registrars(name string) []cluster.Site { return rank(name, s.Directory.Sites) }

// Registrar returns the first of them, or nothing before any daemon has joined.
func (s *State) Registrar(name string) cluster.Site {
	if sites := s.Registrars(name); len(sites) > 0 {
		return sites[0]
	}
	return ""
}

// Grants reports whether this site has the last word on whether a name is free.
func (s *State) Grants(name string) bool {
	dir := s.Directory
	if s.Registrar(name) != s.Site || s.Unconfirmed() || !dir.Founded && !s.inherited(name) {
		return false
	}
	// A desktop that was last seen at a lost site may have moved on.
	return rank(name, slices.Concat(dir.Departed, []cluster.Site{s.Site}))[0] == s.Site && !slices.Contains(dir.Departed, s.Desktop(name).Site)
}

// Bequeathed reports whether the name's first registrar has been lost since this site's last name sync, so that its next one may not grant it yet.
func (s *State) Bequeathed(name string) bool {
	dir := s.Directory
	return len(dir.Departed) > 0 && slices.Contains(dir.Departed, rank(name, slices.Concat(dir.Departed, dir.Sites))[0])
}

// Granting reports whether Grants holds for every name of which this site is, or was until a site was added, the first registrar.
func (s *State) Granting() bool {
	return s.Directory.Founded && len(s.Directory.Departed) == 0 && !s.Unconfirmed()
}

// inherited reports whether a new site has been handed one of its names by the site that had it, which is now its second registrar.
func (s *State) inherited(name string) bool {
	return slices.ContainsFunc(s.Registrars(name), func(site cluster.Site) bool { return slices.Contains(s.Directory.Predecessors, site) })
}

// rank is rendezvous hashing, so a site that comes or goes changes the order of no others. The hash is part of the ledger's format.
func rank(name string, sites []cluster.Site) []cluster.Site {
	var best [registrars]cluster.Site
	var scores [registrars]uint64
	seed := hashOf(name)
	for _, site := range sites {
		score := scoreOf(seed, site)
		for i := range best {
			if best[i] == "" || score > scores[i] {
				best[i], site = site, best[i]
				scores[i], score = score, scores[i]
			}
		}
	}
	return best[:min(len(sites), registrars)]
}

// ranked is rank for all of the sites.
func ranked(name string, sites []cluster.Site) []cluster.Site {
	seed := hashOf(name)
	return slices.SortedStableFunc(slices.Values(sites), func(a, b cluster.Site) int { return cmp.Compare(scoreOf(seed, b), scoreOf(seed, a)) })
}

func scoreOf(seed uint64, site cluster.Site) uint64 {
	return scramble(seed + scramble(hashOf(string(site))))
}

func hashOf(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// scramble is the last step of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// announce has the record's sighting told to its name's registrars.
func (t *txn) announce(d *Desktop) {
	for _, site := range t.Registrars(d.Name) {
		if site != t.Site {
			d.tell(site)
		}
	}
}

func (t *txn) tellAll(d *Desktop) {
	for _, site := range without(t.Directory.Sites, t.Site) {
		d.tell(site)
	}
}

// AddSites spreads names over sites that have formed since the daemons joined.
type AddSites struct{ Sites []cluster.Site }

func (c AddSites) apply(t *txn) error {
	t.reviewWith(t.addSites(c.Sites))
	return nil
}

// addSites only takes names from this site, so it needs no name sync of its own. One that is under way starts again.
// Otherwise it returns the sites that are new.
func (t *txn) addSites(roster []cluster.Site) (unasked []cluster.Site) {
	dir := &t.Directory
	sites := slices.Concat(dir.Sites, roster)
	slices.Sort(sites)
	sites = slices.DeleteFunc(slices.Compact(sites), func(s cluster.Site) bool { return t.LostSites[s] })
	if slices.Equal(sites, dir.Sites) {
		return nil
	}
	known := dir.Sites
	if t.setSites(sites); !dir.Founded || len(dir.Awaited) > 0 {
		t.startNameSync()
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sites), func(s cluster.Site) bool { return slices.Contains(known, s) })
}

func (t *txn) removeSite(site cluster.Site) {
	dir := &t.Directory
	if i := slices.Index(dir.Sites, site); i >= 0 {
		t.reprieveAll(func(d *Desktop) bool {
			return d.Unproven != 0 && slices.Contains(t.awaited(t.Registrars(d.Name)), site)
		}) // it will never answer the review
		t.setSites(slices.Concat(dir.Sites[:i], dir.Sites[i+1:]))
		if dir.Departed = append(dir.Departed, site); dir.Review.Discredited() {
			t.distrustUnwitnessed()
		}
		t.startNameSync()
	}
}

func (t *txn) setSites(sites []cluster.Site) {
	sum := sha256.Sum256(fmt.Append(nil, sites))
	t.Directory.Sites, t.Directory.View = sites, binary.BigEndian.Uint64(sum[:])
	t.appoint()
}

func (t *txn) startNameSync() {
	t.Directory.Awaited, t.Directory.Predecessors = slices.Clone(t.Directory.Sites), nil
	t.heard(t.Site)
}

func (t *txn) heard(site cluster.Site) {
	d := &t.Directory
	if d.Awaited = slices.DeleteFunc(d.Awaited, func(s cluster.Site) bool { return s == site }); len(d.Awaited) == 0 {
		d.Founded, d.Departed, d.Awaited, d.Predecessors = true, nil, nil, nil
	}
	if d.Review.Round != 0 {
		t.reviewed()
	}
}

// Roll returns, in order, the sightings of up to limit of the names that come after the given one:
// those that a site is a registrar of, or for its review all. A name of which only a handover has been heard has no epoch.
func (s *State) Roll(site cluster.Site, after string, limit int, all bool) []Sighting {
	var roll []Sighting
	for _, name := range s.matching(func(d *Desktop) bool {
		known := d.Presence != Unknown || d.HandedOver.Handover.ID != ""
		return d.Name > after && known && (all || slices.Contains(s.Registrars(d.Name), site))
	}) {
		d := s.Desktops[name]
		seen := d.News()
		seen.Claimed = all && d.Presence == Resident && d.Attempt == nil && (d.Unproven == 0 || !slices.Contains(s.Directory.Awaited, site)) && !d.saidToHaveLeft()
		seen.Proven = seen.Claimed && s.Version >= Version5 && !d.Held && !s.Directory.Review.TwinsPossible && len(d.Twins) == 0
		seen.Defers = all && d.Presence == Resident && s.MayBeStale(d) && slices.Contains(s.Directory.Awaited, site)
		if all && d.Presence == Resident && d.Attempt != nil {
			seen.Leaving = d.Attempt.Epoch
		}
		if seen.Standby = all && s.HadStandby(d); d.Held {
			seen.Epoch, seen.Deleted, seen.Sole = d.Unproven, false, false
		}
		if roll = append(roll, seen); len(roll) == limit {
			break
		}
	}
	return roll
}

// Expecting reports whether a cutover from the site is open here, so that this one cannot yet tell it where that desktop is.
func (s *State) Expecting(from cluster.Site) bool {
	return len(s.matching(func(d *Desktop) bool { return d.Attempt.Inbound() && d.Attempt.From.Node.Site() == from })) > 0
}

// Enrol records a part of another site's Roll, which that site read while its directory had the given View.
type Enrol struct {
	Site cluster.Site
	View uint64
	Roll []Sighting
	Last bool // and all the parts before it have been recorded

	// Review is the Round that the roll was read for. Such a part takes effect even if it ends in ErrBusy, but for the desktops that were.
	Review uint64 `cbor:",omitempty"`

	// Kept is this ledger's serial as that site has it, and Own is that site's, which this ledger may have kept and lost.
	Kept, Own Serial `cbor:",omitzero"`
	Era       Era    `cbor:",omitempty"` // that site's

	// Checkpoints are those of that site's that Challenges.
	Checkpoints []Checkpointed `cbor:",omitempty"`

	// Unowned is what State.Unowned makes of the part.
	Unowned []Sighting `cbor:",omitempty"`

	// Leads are where a resident's twin may have come since that site answered.
	Leads []Sighting `cbor:",omitempty"`

	// Granting means that the site had the last word on all the names of which it was the first registrar.
	Granting bool `cbor:",omitempty"`

	// Recollection is that site's, and Sure only if it was for every part.
	Recollection Recollection `cbor:",omitzero"`
}

func (c Enrol) apply(t *txn) error {
	if c.View != t.Directory.View || c.Review != t.Directory.Review.Round || !slices.Contains(t.Directory.Awaited, c.Site) {
		return ErrStale
	}
	take := func(c Enrol) error { return t.enrol(c.Roll) }
	if c.Review != 0 {
		if take = t.weighAll; t.Version >= Version5 {
			t.compareSerial(c.Kept)
			t.compareEra(c.Site, c.Era)
			t.weighCheckpoints(c.Checkpoints)
			for _, seen := range c.Unowned {
				t.placeElsewhere(seen)
			}
			_ = Witness{c.Site, c.Own}.apply(t) // refused unless it is news
		}
	}
	if err := take(c); err != nil {
		return err
	}
	for _, seen := range c.Roll {
		if t.missedHandover(seen) {
			t.noteHandover(seen.HandedOver)
		}
	}
	if c.Last && c.Granting && !t.Directory.Founded && t.Version >= Version5 {
		t.Directory.Predecessors = append(t.Directory.Predecessors, c.Site)
	}
	if c.Last && t.Version >= Version6 {
		t.compareGaps(c.Site, c.Recollection)
	}
	if c.Last && c.Review != 0 && t.Gaps.Open == 0 {
		t.Revoked.Unwitnessed = nil
	}
	if c.Last {
		t.heard(c.Site)
	}
	return nil
}

func (t *txn) enrol(roll []Sighting) error {
	for _, seen := range roll {
		if d := t.Desktop(seen.Name); d.Attempt != nil && seen.Epoch > d.Attempt.Epoch {
			return fmt.Errorf("desktop %s is %w", seen.Name, ErrBusy)
		}
	}
	for _, seen := range roll {
		if seen.Epoch > t.Desktop(seen.Name).Epoch {
			_ = Learn{seen}.apply(t) // refused for a desktop that is here, or on its way, and so exists
		}
	}
	return nil
}
