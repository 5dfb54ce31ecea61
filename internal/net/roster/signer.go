package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Signer's refusals.
var (
	ErrInvalid  = errors.New("the node cannot join")
	ErrTaken    = errors.New("is taken")
	ErrUnknown  = errors.New("is not in the roster")
	ErrChanged  = errors.New("has changed since the order was given")
	ErrBadToken = errors.New("the join token is refused")
)

// ErrExpired refuses a join token whose time is up.
func ErrExpired(i pki.Invitation) error {
	return fmt.Errorf("%w: it expired at %s", ErrBadToken, i.Expires.UTC().Format(time.RFC3339))
}

// A Grant is what a node is given when it joins.
type Grant struct {
	Certificate []byte // DER
	Entries     [][]byte
}

// CheckContact says why no node can have the name or the addresses, if none can.
func CheckContact(c cluster.Contact) error {
	if c.Address == c.API {
		return fmt.Errorf("address and api are both %.80q, and need a port each", c.API)
	}
	return cmp.Or(cluster.CheckNode(c.Node), checkReachable("address", c.Address), checkReachable("api", c.API))
}

var hostName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]*$`)

func checkReachable(setting, address string) error {
	if err := cluster.CheckAddress(setting, address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); !hostName.MatchString(host) && net.ParseIP(host) == nil || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s %.80q must name the host at which others reach this node", setting, address)
	}
	return nil
}

// Found returns the entries of a new cluster, in which one node holds the key and an admin has a token.
// Each site that has enough nodes is founded by all of them.
func Found(authority *pki.Authority, nodes []Applicant, signer cluster.Node, admin pki.Operator) [][]byte {
	now := stamp(admin.Name)
	first := describe(admin, now)
	first.Founder = first.Signs
	all := []fact{heldKey{now, signer}, issued{first}}
	sites := map[cluster.Site][]cluster.Node{}
	for _, a := range nodes {
		all = append(all, joined{now, a})
		sites[a.Node.Site()] = append(sites[a.Node.Site()], a.Node)
	}
	for site, nodes := range sites {
		all = append(all, found(site, nodes, now)...)
	}
	return sign(authority, all...)
}

// found returns nothing for too few nodes.
func found(site cluster.Site, nodes []cluster.Node, now Stamp) []fact {
	if len(nodes) < cluster.MinNodes {
		return nil
	}
	return []fact{founded{now, site, slices.Sorted(slices.Values(nodes))}}
}

func describe(o pki.Operator, now Stamp) Credential {
	c := Credential{Stamp: now, ID: o.TokenID().Credential(), Operator: o.Name, Role: o.Role, Expires: o.Expires, Signs: o.Signs()}
	if o.Role == pki.Admin && o.Signs() {
		c.Key = o.Holder[:]
	} else if o.Role == pki.Admin && o.Secret != "" {
		c.Key = o.Key().Public().(ed25519.PublicKey)
	}
	return c
}

// A Signer is a node's book and the cluster's key, for one request. Each of its changes
// is durable at this node when it returns, and can be repeated with no further effect.
type Signer struct {
	authority *pki.Authority
	book      *Book
	self      cluster.Node
	turn      *sync.Mutex // held from reading the view until the entries that follow from it are in the book
}

// change signs the facts that decide returns.
func (s Signer) change(decide func(*View) ([]fact, error)) error {
	s.turn.Lock()
	defer s.turn.Unlock()
	all, err := decide(s.book.View())
	if err != nil {
		return err
	}
	return s.book.add(sign(s.authority, all...))
}

// Invite returns a token with which a machine can join under the name, through this node, until the operator's credential is revoked.
func (s Signer) Invite(node cluster.Node, by pki.Operator, expires time.Time) (string, error) {
	v := s.book.View()
	if err := v.checkFree(node); err != nil {
		return "", err
	}
	return s.authority.Invite(s.self, pki.Invitation{Node: node, By: by.Name, Credential: by.TokenID().Credential(), Address: v.Members[s.self].API, Expires: expires}), nil
}

func (v *View) checkFree(node cluster.Node) error {
	if v.Removed(node) {
		return fmt.Errorf("the name %s %w: its node has been removed, and a name is never used again", node, ErrTaken)
	}
	if _, ok := v.Members[node]; ok {
		return fmt.Errorf("the name %s %w: a node has joined under it", node, ErrTaken)
	}
	nodes := slices.Collect(maps.Keys(v.Members))
	var sites []cluster.Site
	for _, other := range nodes {
		sites = append(sites, other.Site())
	}
	if twin := cmp.Or(string(cluster.Twin(node.Site(), sites)), string(cluster.Twin(node, nodes))); twin != "" {
		return fmt.Errorf("the name %s %w: there is %s, in another letter case", node, ErrTaken, twin)
	}
	return nil
}

// Enrol adds the node that a token invites, and founds its site if that now has enough.
func (s Signer) Enrol(token string, a Applicant) (Grant, error) {
	invitation, err := s.authority.CheckInvitation(s.self, token)
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrBadToken, err)
	}
	now, site := stamp(invitation.By), invitation.Node.Site()
	if !now.At.Before(invitation.Expires) {
		return Grant{}, ErrExpired(invitation)
	}
	a.Node = invitation.Node
	certificate, err := s.authority.Certify(a.Node, a.TLSKey, now.At)
	if err = cmp.Or(err, CheckContact(a.Contact)); err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	err = s.change(func(v *View) ([]fact, error) {
		if v.Revoked[invitation.Credential] {
			return nil, fmt.Errorf("%w: it was made with credential %s of operator %s, which has been revoked", ErrBadToken, invitation.Credential, invitation.By)
		}
		if m := v.Members[a.Node]; m.Contact == a.Contact && bytes.Equal(m.TLSKey, a.TLSKey) && !v.Removed(a.Node) {
			return nil, nil
		}
		if err := v.checkFree(a.Node); err != nil {
			return nil, fmt.Errorf("%w: it works only once, and %w", ErrBadToken, err)
		}
		if err := v.checkDistinct(a.Contact); err != nil {
			return nil, err
		}
		all := []fact{joined{now, a}}
		if v.founders[site] == nil {
			all = append(all, found(site, append(v.Nodes(site), a.Node), now)...)
		}
		return all, nil
	})
	if err != nil {
		return Grant{}, err
	}
	return Grant{certificate, s.book.View().except(nil)}, nil
}

func (v *View) checkDistinct(c cluster.Contact) error {
	for node, m := range v.Members {
		if node == c.Node {
			continue
		}
		if m.Tag() == c.Tag() {
			return fmt.Errorf("the datagram key %w: it is that of %s, so delete this machine's old keys", ErrTaken, node)
		}
		for _, address := range []string{c.Address, c.API} {
			if (strings.EqualFold(address, m.Address) || strings.EqualFold(address, m.API)) && !v.Removed(node) {
				return fmt.Errorf("the address %s %w: %s has it", address, ErrTaken, node)
			}
		}
	}
	return nil
}

// Now returns a time that is later than every entry so far. An order that carries it undoes none that is signed afterwards.
func (s Signer) Now() time.Time { return s.book.View().stampAfterAll("").At }

// Readdress changes where a node is reached, unless that has been set since the time that was seen. It ignores the contact's key.
func (s Signer) Readdress(c cluster.Contact, by string, seen time.Time) error {
	return s.change(func(v *View) ([]fact, error) {
		m, ok := v.Members[c.Node]
		if !ok || v.Removed(c.Node) {
			return nil, fmt.Errorf("node %s %w", c.Node, ErrUnknown)
		}
		if c.DatagramKey = m.DatagramKey; m.Readdressed.After(seen) {
			if c == m.Contact {
				return nil, nil
			}
			return nil, fmt.Errorf("the address of %s %w: look at it again before you repeat the order", c.Node, ErrChanged)
		}
		return []fact{readdressed{v.stampAfterAll(by), c.Node, c.Address, c.API}}, v.checkDistinct(c)
	})
}

// Expel removes a node.
func (s Signer) Expel(node cluster.Node, by string) error {
	return s.change(func(v *View) ([]fact, error) {
		if _, ok := v.Members[node]; !ok {
			return nil, fmt.Errorf("node %s %w", node, ErrUnknown)
		}
		if v.Removed(node) {
			return nil, nil
		}
		return []fact{removed{stamp(by), node}}, nil
	})
}

// Issue lists a token for an operator, whose Holder or Secret must be set, and returns it.
// It refuses if any of the operator's tokens has been revoked since the time that was seen.
func (s Signer) Issue(o pki.Operator, by string, seen time.Time) (token string, c Credential, err error) {
	if token, err = s.authority.Token(o); err != nil {
		return "", c, err
	}
	c = describe(o, s.book.View().stampAfterAll(by))
	return token, c, s.change(func(v *View) ([]fact, error) {
		if _, ok := v.Credentials[c.ID]; ok {
			return nil, nil
		}
		var operators []string
		for _, other := range v.Credentials {
			if operators = append(operators, other.Operator); other.Operator == o.Name && v.revokedAt[other.ID].After(seen) {
				return nil, fmt.Errorf("operator %s %w, by a revocation: look again before you repeat the order", o.Name, ErrChanged)
			}
		}
		if twin := cluster.Twin(o.Name, operators); twin != "" {
			return nil, fmt.Errorf("the name %s %w: there is operator %s, in another letter case", o.Name, ErrTaken, twin)
		}
		return []fact{issued{c}}, nil
	})
}

// Revoke ends one of an operator's tokens, or with an empty ID, all that were issued up to the time that was seen. It returns them.
func (s Signer) Revoke(operator string, id pki.CredentialID, by string, seen time.Time) (ended []Credential, err error) {
	err = s.change(func(v *View) (all []fact, _ error) {
		for _, c := range v.Credentials {
			if c.Operator != operator || id != "" && c.ID != id || id == "" && c.At.After(seen) {
				continue
			}
			if ended = append(ended, c); !v.Revoked[c.ID] {
				all = append(all, revoked{v.stampAfterAll(by), c.ID})
			}
		}
		if len(ended) == 0 {
			return nil, fmt.Errorf("such a credential of operator %s %w", operator, ErrUnknown)
		}
		return all, nil
	})
	return ended, err
}

// announce tells the other nodes that this one holds the key.
func (s Signer) announce() error {
	return s.change(func(*View) ([]fact, error) { return []fact{heldKey{stamp(""), s.self}}, nil })
}
