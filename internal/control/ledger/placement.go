package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Replication is how many nodes hold each disk.
const Replication = 3

// Degraded reports whether fewer than three live, listed replicas hold the disk and answer its host.
func (s *State) Degraded(d *Desktop) bool {
	return len(d.Replicas) < Replication || len(d.Shunned) > 0 || slices.ContainsFunc(d.Replicas, func(m cluster.Member) bool { return !s.Live(m) })
}

// LacksCurrentCopy is Degraded as operators are told it. It also counts a peer at its floor, which stays listed while it falls behind.
func (s *State) LacksCurrentCopy(d *Desktop) bool {
	return s.Degraded(d) || slices.ContainsFunc(d.Replicas, func(m cluster.Member) bool { return m != d.Host && s.Nodes[m.Node].Space.Short() })
}

// upNodes returns the nodes that are up, lightest first by the given weight, but those that are ailing and then those that are being drained last.
func (s *State) upNodes(weight func(cluster.Node) int64) []cluster.Node {
	nodes := slices.DeleteFunc(slices.Collect(maps.Keys(s.Nodes)), func(n cluster.Node) bool { return s.Nodes[n].Health != Up })
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return cmp.Or(cmp.Compare(weight(a), weight(b)), cmp.Compare(a, b)) })
	nodes = s.wellFirst(nodes)
	return slices.Concat(slices.DeleteFunc(slices.Clone(nodes), s.Draining), slices.DeleteFunc(nodes, s.open))
}

func (s *State) byMemory(n cluster.Node) int64 { return s.loads[n].Expected - s.Free(n) }
func (s *State) byCopies(n cluster.Node) int64 { return int64(s.loads[n].Copies) }

// heirs returns the nodes that are up, those first that would have the most memory left if the host died.
func (s *State) heirs(host cluster.Node) []cluster.Node {
	return s.upNodes(func(n cluster.Node) int64 {
		p := s.pledges[succession{host, n}]
		return s.byMemory(n) + p.running + p.expected
	})
}

// among returns the nodes that are also allowed, in their own order.
func among(nodes, allowed []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !slices.Contains(allowed, n) })
}

// without returns the nodes or sites but one, in their own order.
func without[Place comparable](places []Place, place Place) []Place {
	return slices.DeleteFunc(slices.Clone(places), func(p Place) bool { return p == place })
}

// room returns the first of the hosts that may run a desktop, with the first of the peers that may be its heir.
// It takes a node that cannot run the desktop only if none of the others can.
func (s *State) room(hosts []cluster.Node, peers func(host cluster.Node) []cluster.Node, spec Spec, memory int64) (succession, error) {
	err := s.errNoMemory
	for _, host := range s.ableIfAny(hosts, spec) {
		if memory > 0 && s.Free(host) < memory {
			continue
		}
		if err = s.errNoHeir; !s.fits(host, memory) {
			continue
		}
		for _, heir := range s.ableIfAny(without(peers(host), host), spec) {
			if at := (succession{host, heir}); s.inherits(at, memory) {
				return at, nil
			}
		}
		if !s.mayFail() {
			return succession{host: host}, nil
		}
	}
	return succession{}, err(memory)
}

// seat refuses to run a desktop on one of its replicas unless there is room there, and at another for its heir.
// A desktop that leaves a drained node may use the room that is kept for a failover, since that is what it is kept for. So may one that goes back.
func (t *txn) seat(d *Desktop, host cluster.Node, replicas []cluster.Member) error {
	m := d.Pending()
	relieving := t.hosts(d.Host.Node) != nil || m != nil && m.Rebalance
	if d.Presence == Resident && relieving && host != d.Host.Node && t.Free(host) >= d.memory() {
		return nil
	}
	at, err := t.room([]cluster.Node{host}, func(host cluster.Node) []cluster.Node { return among(t.heirsOf(d, host), NodesOf(replicas)) }, d.Spec, d.memory())
	d.Heir = at.heir
	return err
}

// place chooses a host and replicas for a record that has no acknowledged writes at this site. It keeps the nodes
// that it can, for the sake of the copies that they hold, and takes others only if they pass the test of their disks.
func (t *txn) place(d *Desktop, want cluster.Node, memory int64, stores func(cluster.Node) bool) error {
	up, holders := slices.DeleteFunc(t.upNodes(t.byMemory), t.Removing), t.holders(d)
	held := slices.Concat(holders, NodesOf(d.Replicas))
	switch {
	case len(up) < 2:
		return fmt.Errorf("site %s %w", t.Site, ErrDegraded)
	case want != "" && !slices.Contains(up, want):
		return fmt.Errorf("node %s is not up", want)
	}
	var usable, full []cluster.Node
	for _, n := range up {
		if slices.Contains(held, n) || stores(n) {
			usable = append(usable, n)
		} else {
			full = append(full, n)
		}
	}
	// An ailing holder comes before a node that would have to be filled: if all holders ail, the site is overloaded, and copies add to that.
	hosts := slices.Concat(t.wellFirst(slices.Clone(holders)), t.wellFirst(slices.Concat([]cluster.Node{d.Host.Node}, held, up)))
	hosts = slices.DeleteFunc(among(hosts, usable), t.Draining)
	if want != "" {
		hosts = []cluster.Node{want}
	}
	if slices.Contains(full, want) {
		return t.errNoDisk(want)
	} else if len(usable) < min(len(up), Replication) {
		return t.errNoDisk(full[0])
	}
	at, err := t.room(hosts, func(host cluster.Node) []cluster.Node {
		heirs := among(t.heirsOf(d, host), usable)
		return slices.Concat(t.wellFirst(among(heirs, holders)), t.wellFirst(append(among(heirs, held), heirs...)))
	}, d.Spec, memory)
	if err != nil {
		return err
	}
	d.vacate()
	d.Host, d.Heir = t.Member(at.host), at.heir
	for _, n := range among(slices.Concat([]cluster.Node{at.host, at.heir}, held, t.storingFirst(t.upNodes(t.byCopies), d.Spec)), usable) {
		if len(d.Replicas) < Replication && indexOf(d.Replicas, n) < 0 {
			d.Replicas = append(d.Replicas, t.Member(n))
		}
	}
	return nil
}

// chooseHeir chooses another heir if the record's own no longer will do. Where no peer has room, it is the one that lacks the least.
func (t *txn) chooseHeir(d *Desktop) {
	host, replicas, memory := d.Host.Node, d.Replicas, d.memory()
	worst, suits := Down, func(n cluster.Node) bool {
		return n != host && t.CanRun(n, d.Spec) && t.inherits(succession{host, n}, memory)
	}
	if d.Attempt.Inbound() {
		host, replicas = d.Attempt.To, d.Attempt.Replicas
	} else if d.homeless() {
		worst, suits = Up, func(n cluster.Node) bool { return t.CanBoot(n, d) }
	}
	switch {
	case len(replicas) == 0:
		d.Heir = ""
		return
	case indexOf(replicas, d.Heir) >= 0 && t.Nodes[d.Heir].Health <= worst && suits(d.Heir) && !t.Draining(d.Heir) && !t.Ailing(d.Heir):
		return
	}
	nodes := among(t.heirs(host), NodesOf(replicas))
	peers := t.ableIfAny(without(nodes, host), d.Spec)
	switch i := slices.IndexFunc(nodes, suits); {
	case i >= 0:
		d.Heir = nodes[i]
	case len(peers) == 0 || d.homeless():
		d.Heir = ""
	case t.CanRun(peers[0], d.Spec) || !slices.Contains(peers, d.Heir): // otherwise it only holds the memory, and may as well go on
		d.Heir = peers[0]
	}
}

// recruit chooses the node, if any, that should become a replica next: the target of a move inside the site, a
// node that can boot a desktop that no replica can, or a spare for a replica that is missing, gone, shunned, failing, without its layers or being removed.
func (t *txn) recruit(d *Desktop) {
	joining := d.Joining
	d.Joining, d.Leaving = "", ""
	if len(d.Replicas) == 0 || d.Host.Node == "" {
		return
	}
	health := func(n cluster.Node) Health {
		if slices.Contains(d.Shunned, n) || t.Removing(n) {
			return max(Sick, t.Nodes[n].Health)
		}
		return t.Nodes[n].Health
	}
	var worst cluster.Node
	for _, m := range d.Replicas {
		if m.Node != d.Host.Node && (worst == "" || health(m.Node) > health(worst) || health(m.Node) == health(worst) && !t.Failing(worst) && t.CanStore(worst, d.Spec)) {
			worst = m.Node
		}
	}
	spares := func() []cluster.Node {
		return t.storingFirst(append([]cluster.Node{joining}, t.upNodes(t.byCopies)...), d.Spec)
	}
	var candidates []cluster.Node
	if m := d.Pending(); d.Presence == Resident && m != nil && m.To == t.Site {
		candidates = append(candidates, m.ToNode)
	}
	if d.Crowded && d.Heir == "" {
		candidates = append(candidates, slices.DeleteFunc(spares(), func(n cluster.Node) bool { return !t.CanBoot(n, d) })...)
	}
	if len(d.Replicas) < Replication || health(worst) >= Sick || t.Failing(worst) {
		candidates = append(candidates, spares()...)
	} else if !t.CanStore(worst, d.Spec) {
		candidates = append(candidates, slices.DeleteFunc(spares(), func(n cluster.Node) bool { return !t.CanStore(n, d.Spec) })...)
	}
	for _, n := range candidates {
		if health(n) == Up && indexOf(d.Replicas, n) < 0 && (n == joining || t.storing(d.Spec, 0)(n)) {
			d.Joining = n
			if len(d.Replicas) == Replication {
				d.Leaving = worst
			}
			return
		}
	}
}
