package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// probeWithin is how long a node of the same site has to take or refuse a connection.
const probeWithin = 300 * time.Millisecond

// A silence tells apart the nodes of this site that may be away. Recovering a site can lose acknowledged writes,
// and a network fault heals without loss, so an alarm advises the one only when the other is ruled out.
type silence struct {
	stopped     []cluster.Node // the machine answers, and says that no daemon listens
	unreachable []cluster.Node // the machine is down, or the network between
	listening   []cluster.Node // a daemon is there
}

// probeSilence dials the nodes that this one has no reason to think are up.
func (s *Surveyor) probeSilence(ctx context.Context) silence {
	var nodes []cluster.Node
	s.Site.Do(func() {
		state := s.Site.Agent.State()
		nodes = slices.DeleteFunc(slices.Clone(s.Roster.Nodes(s.Self.Site())), func(n cluster.Node) bool {
			return n == s.Self || state.LockedOut(n) || s.Site.Agent.Current() && state.Nodes[n].Health == ledger.Up
		})
	})
	return s.probe(ctx, nodes)
}

// Listening returns those of the site's nodes on which a daemon takes connections.
func (s *Surveyor) Listening(ctx context.Context, nodes []cluster.Node) []cluster.Node {
	return s.probe(ctx, nodes).listening
}

func (s *Surveyor) probe(ctx context.Context, nodes []cluster.Node) (found silence) {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	errs := make([]error, len(nodes))
	var dials sync.WaitGroup
	for i, node := range nodes {
		dials.Go(func() {
			contact, _ := s.Roster.Contact(node)
			conn, err := resolve.System.Dial(ctx, "tcp", contact.Address)
			if errs[i] = err; err == nil {
				conn.Close()
			}
		})
	}
	dials.Wait()
	for i, err := range errs {
		switch {
		case err == nil:
			found.listening = append(found.listening, nodes[i])
		case errors.Is(err, syscall.ECONNREFUSED):
			found.stopped = append(found.stopped, nodes[i])
		default:
			found.unreachable = append(found.unreachable, nodes[i])
		}
	}
	return found
}

// ofQuorum leaves out the stopped nodes that have no vote, since a ledger is neither held up by them nor recovered without them.
func (s silence) ofQuorum(votes func(cluster.Node) bool) silence {
	s.stopped = slices.DeleteFunc(slices.Clone(s.stopped), func(n cluster.Node) bool { return !votes(n) })
	return s
}

// advice says what to do about nodes that are waited for. recovery says how to go on without them, and begins with "to".
func (s silence) advice(awaited []cluster.Node, recovery string) string {
	among := func(nodes []cluster.Node) []cluster.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !slices.Contains(awaited, n) })
	}
	if nodes := among(s.unreachable); len(nodes) > 0 {
		return fmt.Sprintf("nothing answers from %s: check the network first, with 'driftdesk doctor', since a fault there heals without loss; "+
			"for machines that are gone for good, see 'driftdesk site --help'", prose.Enumerate(nodes))
	}
	if nodes := among(s.stopped); len(nodes) > 0 {
		return fmt.Sprintf("no daemon runs on %s: start it, or if it never will again, %s", prose.Enumerate(nodes), recovery)
	}
	return "if that lasts, check the network with 'driftdesk doctor', and the nodes' logs"
}

// lookupAlarm names the nodes whose host names this one cannot look up, if there are any.
func (s *Surveyor) lookupAlarm(found *alarm.List) {
	var nodes []cluster.Node
	var cause error
	for _, site := range s.Fleet.Sites() {
		for _, node := range s.Roster.Nodes(site) {
			contact, _ := s.Roster.Contact(node)
			for _, address := range []string{contact.Address, contact.API} {
				if err := resolve.System.Failure(address); err != nil {
					nodes, cause = append(nodes, node), err
					break
				}
			}
		}
	}
	if cause != nil {
		found.Raise(alarm.LookupFails, s.Self, "%s cannot look up the host names of %s, and uses the addresses that it last had, if any; check the name server: %v", s.Self, prose.Enumerate(nodes), cause)
	}
}
