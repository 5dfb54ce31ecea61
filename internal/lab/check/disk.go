package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

const searchLimit = time.Minute // for one block's history

// An access is one request's part in one block. It took effect between the
// request's sending and end, or if it is a write that failed, perhaps never.
type access struct {
	*request
	end   clock.Time
	block page.Number
}

func (a access) print() probe.Print { return a.Prints[a.block-a.First] }

// register models one block.
func register(initial probe.Print) porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{initial} },
		Equal: func(a, b any) bool { return a == b },
		Step: func(state, input, _ any) []any {
			switch a := input.(access); {
			case a.Write && !a.succeeded():
				return []any{state, a.print()}
			case a.Write || state == a.print():
				return []any{a.print()}
			}
			return nil
		},
	}
	return model.ToModel()
}

func (c *checker) checkDisk() {
	accesses := c.accesses()
	slices.SortStableFunc(accesses, func(a, b access) int { return cmp.Compare(a.block, b.block) })

	unread := map[*request]bool{}
	var wrong []page.Number
	for len(accesses) > 0 {
		block, n := accesses[0].block, 1
		for n < len(accesses) && accesses[n].block == block {
			n++
		}
		history := accesses[:n]
		accesses = accesses[n:]

		legal := c.linearizable(history)
		if !legal {
			wrong = append(wrong, block)
		}
		var lastRead clock.Time
		for _, a := range history {
			if !a.Write {
				lastRead = max(lastRead, a.sent)
			}
		}
		for _, a := range history {
			if a.Write && a.succeeded() && (!legal || lastRead < a.end) {
				unread[a.request] = true
			}
		}
	}
	c.WritesReadBack -= len(unread)
	if len(wrong) > 0 {
		c.violate(Linearizable, c.End, "reads of %d blocks, from block %d on, returned what no order of the writes allows", len(wrong), wrong[0])
	}
	if missing := c.WritesAcked - c.WritesReadBack; missing > 0 && !c.BrokeOff {
		c.violate(ReadBack, c.End, "%d of %d acknowledged writes were not read back", missing, c.WritesAcked)
	}
}

// accesses splits the requests that count into blocks. A later epoch's first run fences
// them: what an earlier epoch has not done by then, it must never do.
func (c *checker) accesses() []access {
	var accesses []access
	var failed []*request
	for _, r := range c.requests {
		fence, acked := c.fence(r.epoch), r.Write && r.succeeded()
		if r.Err != "" && r.answered < fence && !c.cutShort(r) {
			if _, ok := c.faultOn(r.by.node, r.sent, r.answered); !ok {
				failed = append(failed, r)
			}
		}
		if acked {
			c.WritesAcked++
		}
		if r.sent > fence {
			if acked {
				c.violate(StaleWrite, r.sent, "%s had a write acknowledged in epoch %d, sent %v after a later epoch began", r.by.node, r.epoch, r.sent.Sub(fence))
			}
			continue
		}
		if acked {
			c.WritesReadBack++
		}
		end := fence
		if r.succeeded() {
			end = min(end, r.answered)
		}
		// A read that straddles the fence may see either owner's data, and the desktop never uses it.
		if r.Write || r.succeeded() && r.answered <= fence {
			for i := range r.Prints {
				accesses = append(accesses, access{r, end, r.First + page.Number(i)})
			}
		}
	}
	if len(failed) > 0 {
		c.violate(KeepsRunning, failed[0].answered, "%d disk requests failed, first on %s, and no fault explains it: %s", len(failed), failed[0].by.node, failed[0].Err)
	}
	return accesses
}

// linearizable checks one block's history. One that takes too long to search is a doubt, not a violation.
func (c *checker) linearizable(history []access) bool {
	operations := make([]porcupine.Operation, len(history))
	for i, a := range history {
		operations[i] = porcupine.Operation{Input: a, Call: int64(a.sent), Return: int64(a.end)}
	}
	block := history[0].block
	result := porcupine.CheckOperationsTimeout(register(c.initial(block)), operations, searchLimit)
	if result == porcupine.Unknown {
		c.Doubts = append(c.Doubts, fmt.Sprintf("the history of block %d of %s could not be searched in %v", block, c.desktop, searchLimit))
	}
	return result != porcupine.Illegal
}
