package day

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// assessLeases ends the site lease of each site that has not been in touch with most sites for its length, or that has lost power since it was.
// Every desktop is taken to have a copy at a silent site, so all of them stop until the site is in touch again.
func (o *outages) assessLeases() {
	heard := len(slices.DeleteFunc(slices.Clone(o.inOrder), func(s *site) bool { return s.silent }))
	for _, s := range o.inOrder {
		if len(o.inOrder) == 1 || !s.silent && 2*heard > len(o.inOrder) {
			delete(o.leaseEnds, s)
			continue
		}
		if o.powerless(s) {
			o.leaseEnds[s] = o.now
		} else if _, alone := o.leaseEnds[s]; !alone {
			o.leaseEnds[s] = o.now.Add(config.DefaultSiteLease)
			o.after(config.DefaultSiteLease, func() {
				if o.leaseEnds[s] == o.now {
					o.assess()
				}
			})
		}
	}
}

// lapse returns a fault that has silenced a site, this one if any has, once this one's lease has ended.
func (o *outages) lapse(s *site) (fault *calendar.Event) {
	if ends, alone := o.leaseEnds[s]; !alone || o.now < ends {
		return nil
	}
	for _, e := range o.inForce {
		if slices.Contains(e.HitSites, s.name) && s.silent {
			return e
		}
		if slices.ContainsFunc(o.inOrder, func(other *site) bool { return other.silent && slices.Contains(e.HitSites, other.name) }) {
			fault = e
		}
	}
	return fault
}
