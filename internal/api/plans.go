package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// readFor is for how long a node remembers the plan that it has shown an operator.
const readFor = 12 * time.Hour

// risks are the things that a plan gives up, such as a node, a block or a desktop's writes.
type risks map[string]bool

// The kinds of risk that more than one plan has.
const (
	riskNode   = "node"   // it is locked out
	riskDisk   = "disk"   // of a node: the site goes on without it
	riskWrites = "writes" // of a desktop, by its ID
	riskAside  = "aside"  // a desktop's disk that a node has set aside
	riskCopies = "copies" // all of a desktop's
)

func (r risks) add(words ...any) { r[strings.TrimSpace(fmt.Sprintln(words...))] = true }

func risksOf(list []string) risks {
	r := risks{}
	for _, risk := range list {
		r[risk] = true
	}
	return r
}

func (r risks) list() []string { return slices.Sorted(maps.Keys(r)) }

// shown is list for a caller to send back. It is never empty, since that would accept any plan.
func (r risks) shown() []string {
	if len(r) == 0 {
		return []string{"nothing"}
	}
	return r.list()
}

func (r risks) within(accepted risks) bool {
	for risk := range r {
		if !accepted[risk] {
			return false
		}
	}
	return true
}

// A plan is what an order that cannot be undone would do.
type plan struct {
	consequences []string
	risks        risks
}

func (p *plan) say(format string, args ...any) {
	p.consequences = append(p.consequences, fmt.Sprintf(format, args...))
}

// errIfWorse refuses a plan that gives up more than its operator has accepted.
func (p *plan) errIfWorse(accepted risks) error {
	if p.risks.within(accepted) {
		return nil
	}
	return detailed(connect.CodeFailedPrecondition, fmt.Errorf("the plan %w, and gives up more, so nothing was done; to accept it as it is now, repeat the command:\n  - %s",
		ledger.ErrOvertaken, strings.Join(p.consequences, "\n  - ")), &apiv1.Overtaken{Risks: p.risks.list()})
}

// A memo keeps values for a while.
type memo[K comparable, V any] struct {
	mu     sync.Mutex
	values map[K]V
	until  map[K]time.Time
}

func (m *memo[K, V]) put(key K, value V, lasts time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.values == nil {
		m.values, m.until = map[K]V{}, map[K]time.Time{}
	}
	maps.DeleteFunc(m.until, func(_ K, until time.Time) bool { return time.Now().After(until) })
	maps.DeleteFunc(m.values, func(k K, _ V) bool { return m.until[k].IsZero() })
	m.values[key], m.until[key] = value, time.Now().Add(lasts)
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Now().After(m.until[key]) {
		return value, false
	}
	return m.values[key], true
}

func (m *memo[K, V]) forget(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.until, key)
}

// A reading is one operator's look at the plan for one order.
type reading struct{ operator, order string }

// shown notes the plan that the caller is about to read.
func (s *server) shown(ctx context.Context, order string, p *plan) {
	s.readings.put(reading{callerOf(ctx).Name, order}, p.risks, readFor)
}

// errIfUnread refuses a plan that is worse than the one whose risks the caller has accepted, or else than the one that it last read here, if any.
// The refusal shows the new one.
func (s *server) errIfUnread(ctx context.Context, order string, p *plan, accepted []string) error {
	read, ok := s.readings.get(reading{callerOf(ctx).Name, order})
	if len(accepted) > 0 {
		read = risksOf(accepted)
	} else if !ok {
		return nil
	}
	err := p.errIfWorse(read)
	if err != nil {
		s.shown(ctx, order, p)
	}
	return err
}

// carriedOut ends the caller's reading.
func (s *server) carriedOut(ctx context.Context, order string) {
	s.readings.forget(reading{callerOf(ctx).Name, order})
}

// applyNow is apply for an order that must not wait for a quorum to return. A leader that has just lost its own would keep the entry, so a barrier goes first.
func (s *server) applyNow(ctx context.Context, c ledger.Command, subject string) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return s.apply(ctx, c, subject)
}
