// Package recovery decides what an operator's order to go on without a node, a ledger or a site gives up, and says so before it is given.
//
// It is functions of a ledger's state and of what other sites have reported, with no clock, socket or goroutine. The API gathers
// those and carries the plans out, and so does the simulation. Labels such as X5 are the rules of docs/dev/ownership.md.
package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Risks are the things that a plan gives up, such as a node, a block or a desktop's writes.
type Risks map[string]bool

// The kinds of risk that more than one plan has.
const (
	riskSite   = "site"   // the one that is declared lost
	RiskNode   = "node"   // it is locked out
	RiskDisk   = "disk"   // of a node: the site goes on without it
	RiskWrites = "writes" // of a desktop, by its ID
	RiskAside  = "aside"  // a desktop's disk that a node has set aside
	RiskMemory = "memory" // that a sleeper has saved
	RiskCopies = "copies" // all of a desktop's
)

func risk(words []any) string { return strings.TrimSpace(fmt.Sprintln(words...)) }

// Add adds one, as its kind and what it is of.
func (r Risks) Add(words ...any) { r[risk(words)] = true }

// Has reports whether Add has been given the words.
func (r Risks) Has(words ...any) bool { return r[risk(words)] }

// RisksOf undoes List.
func RisksOf(list []string) Risks {
	r := Risks{}
	for _, risk := range list {
		r[risk] = true
	}
	return r
}

// LossOf returns what an order to declare a node lost, or with none a site, names itself.
func LossOf(node cluster.Node) Risks {
	if node == "" {
		return Risks{riskSite: true}
	}
	return Risks{risk([]any{RiskNode, node}): true}
}

// List returns them in order.
func (r Risks) List() []string { return slices.Sorted(maps.Keys(r)) }

// Shown is List for a caller to send back. It is never empty, since that would stand for no plan at all.
func (r Risks) Shown() []string {
	if len(r) == 0 {
		return []string{"nothing"}
	}
	return r.List()
}

// Within reports whether all of them have been accepted.
func (r Risks) Within(accepted Risks) bool {
	for risk := range r {
		if !accepted[risk] {
			return false
		}
	}
	return true
}

// A Plan is what an order that cannot be undone would do.
type Plan struct {
	Consequences []string
	Risks        Risks
}

func newPlan() Plan { return Plan{Risks: Risks{}} }

// Say adds a consequence.
func (p *Plan) Say(format string, args ...any) {
	p.Consequences = append(p.Consequences, fmt.Sprintf(format, args...))
}

// A RefusalError says why an order cannot be given.
type RefusalError struct {
	Reason string

	// Unheard means that it is only for want of some site's answer.
	Unheard bool
}

func (r *RefusalError) Error() string { return r.Reason }

func refuse(format string, args ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, args...)}
}

func unheard(format string, args ...any) error {
	return &RefusalError{fmt.Sprintf(format, args...), true}
}
