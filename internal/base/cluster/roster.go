package cluster

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// MinNodes is the size of the smallest site.
const MinNodes = 3

// A Contact says how to reach a node.
type Contact struct {
	Node        Node
	Address     string   // host and port for other nodes, TCP and UDP alike
	API         string   // host and port of the API
	DatagramKey [32]byte // public X25519 key
}

// A Tag stands for a node in packets. It is the start of the node's datagram key.
type Tag [8]byte

// Tag returns the node's tag, which no other node has.
func (c Contact) Tag() Tag { return Tag(c.DatagramKey[:]) }

// CheckNode says why no node can have this name, if none can.
func CheckNode(node Node) error {
	site, name, _ := strings.Cut(string(node), "/")
	for _, part := range []string{site, name} {
		if err := CheckName(part); err != nil {
			return fmt.Errorf("node %.140q is not of the form SITE/NAME: %w", node, err)
		}
	}
	return nil
}

// CheckAddress says why a setting's value is not a host and a port, if it is not.
func CheckAddress(setting, address string) error {
	const maxHost = 253
	host, port, err := net.SplitHostPort(address)
	if n, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || n == 0 || len(host) > maxHost {
		return fmt.Errorf("%s %.80q is not of the form HOST:PORT", setting, address)
	}
	return nil
}

// A Membership is what a Roster says at one time.
type Membership struct {
	Contacts []Contact
	Removed  []Contact

	// Founders holds the nodes that each site's ledger starts with, sorted. They never change.
	// A site that has none is still forming: its nodes can be reached, but it takes no part in anything.
	Founders map[Site][]Node

	Admins   Admins
	Warrants Warrants
}

// A Roster lists a cluster's nodes. It is safe for concurrent use, and may change between any two calls.
// The slices that it returns are sorted, and must not be changed.
type Roster struct{ now atomic.Pointer[index] }

type index struct {
	contacts map[Node]Contact
	removed  map[Node]bool
	tags     map[Tag]Contact
	founders map[Site][]Node
	nodes    map[Site][]Node
	former   map[Site][]Node
	sites    []Site
	admins   Admins
	warrants Warrants
}

// NewRoster checks the names and the sites' sizes, and returns a roster in which each node is a founder of its site.
func NewRoster(contacts []Contact) (*Roster, error) {
	founders := map[Site][]Node{}
	for _, c := range contacts {
		if err := CheckNode(c.Node); err != nil {
			return nil, err
		}
		site := c.Node.Site()
		if slices.Contains(founders[site], c.Node) {
			return nil, fmt.Errorf("node %s is listed twice", c.Node)
		}
		founders[site] = append(founders[site], c.Node)
	}
	for _, site := range slices.Sorted(maps.Keys(founders)) {
		if n := len(founders[site]); n < MinNodes {
			return nil, fmt.Errorf("site %s has %d of the %d nodes it needs: with fewer, its ledger and its disks cannot outlive the loss of one", site, n, MinNodes)
		}
		slices.Sort(founders[site])
	}
	r := new(Roster)
	r.Set(Membership{Contacts: contacts, Founders: founders})
	return r, nil
}

// Set replaces all that the roster says. It must come before any other call.
func (r *Roster) Set(m Membership) {
	x := &index{contacts: map[Node]Contact{}, removed: map[Node]bool{}, tags: map[Tag]Contact{}, founders: m.Founders, admins: m.Admins, warrants: m.Warrants}
	for _, c := range m.Removed {
		x.removed[c.Node], x.tags[c.Tag()] = true, c
	}
	for _, c := range m.Contacts {
		x.contacts[c.Node], x.tags[c.Tag()] = c, c
	}
	x.nodes, x.former = m.bySite(m.Contacts), m.bySite(m.Removed)
	x.sites = slices.Sorted(maps.Keys(x.nodes))
	r.now.Store(x)
}

func (m Membership) bySite(contacts []Contact) map[Site][]Node {
	nodes := map[Site][]Node{}
	for _, c := range contacts {
		if site := c.Node.Site(); len(m.Founders[site]) > 0 {
			nodes[site] = append(nodes[site], c.Node)
		}
	}
	for _, list := range nodes {
		slices.Sort(list)
	}
	return nodes
}

// Sites returns every site that has formed and has a node.
func (r *Roster) Sites() []Site { return r.now.Load().sites }

// Nodes returns a site's nodes, or none if it is unknown or still forming.
func (r *Roster) Nodes(site Site) []Node { return r.now.Load().nodes[site] }

// Former returns the nodes that have been removed from a site that has formed.
func (r *Roster) Former(site Site) []Node { return r.now.Load().former[site] }

// Founders returns the nodes that a site's ledger starts with, or none while it is forming.
func (r *Roster) Founders(site Site) []Node { return r.now.Load().founders[site] }

// Contact says how to reach a node, unless it is unknown or has been removed.
func (r *Roster) Contact(node Node) (Contact, bool) {
	c, ok := r.now.Load().contacts[node]
	return c, ok
}

// Removed reports whether the node has been taken out of the cluster, which is for good.
func (r *Roster) Removed(node Node) bool { return r.now.Load().removed[node] }

// Tagged returns the node that has a tag, even if it has been removed.
func (r *Roster) Tagged(tag Tag) (Contact, bool) {
	c, ok := r.now.Load().tags[tag]
	return c, ok
}
