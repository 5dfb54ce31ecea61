package policy

import "time"

var shortFlow = [classes]time.Duration{MoveClass: shortMove, AheadClass: shortRefresh}

func (e *entry) short(total int64) bool { return e.Bytes < carried(total, shortFlow[e.Class]) }

// able reports whether the flow is a transfer that could use a share of the link.
func (e *entry) able(total int64) bool {
	return e.Class >= MoveClass && e.use() >= max(total/smallestSharePart, 1)
}

// lanes says how many of a class's short flows should send at once.
//
// A flow takes a few round trips to reach its rate, and another to hand it over. One at a time, short flows would leave the
// link idle for a third of the time, and a queue of them would grow. In a lane, each wastes only that lane's share.
type lanes struct {
	total   int64 // the rate by which flows are judged
	counted bool  // which waits until a plan needs it

	able   int64 // transfers, of any size, that could use a share
	ready  int64 // the short moves among them
	atOnce int64 // the able ones that their nodes have a session for, as far as makes a difference
}

// countLanes also counts, at each peer, the short moves that it has offered nothing.
func (p *plan) countLanes() {
	l := &p.lanes
	for _, e := range p.waiting {
		able := e.able(l.total)
		if able {
			if l.able++; takeSession(e.end.wanted.in(p.seq), e) {
				l.atOnce++
			}
		}
		if short := e.short(l.total); short && able {
			l.ready++
		} else if short && e.Limit == 0 {
			*e.peer.heldMoves.in(p.seq)++
		}
	}
	if l.counted = true; !p.uplink.CopyAhead {
		return
	}
	p.ahead.judge(l.total)
	l.able, l.atOnce = l.able+p.ahead.able, l.atOnce+p.ahead.sessionless
	for _, n := range p.allEnds {
		if l.atOnce >= mostLanes {
			break
		}
		if free := mostSessions - *n.wanted.in(p.seq); free > 0 && n.able > 0 { // each is taken to weigh their mean
			l.atOnce += min(n.able, (free*n.able+n.ableWeight-1)/n.ableWeight)
		}
	}
}

// lanesOf returns half of the queue that a flow is in. That includes the flows that wait on its own route, since both ends may be holding them for it.
// There are a few lanes as soon as any other transfer could use the rest of the link, and on a crowded link one for each.
// There are never more than can send at once, which on busy nodes is few.
// A slow link has few too: its flows are long anyway, and narrower ones would hardly outrun their desktops, or show what it carries.
func (p *plan) lanesOf(e *entry) int64 {
	l := &p.lanes
	if !l.counted {
		p.countLanes()
	}
	ready, held := l.ready, *e.peer.heldMoves.in(p.seq)
	if e.Class == AheadClass {
		ready, held = p.ahead.ready, e.peer.heldAhead
	}
	lanes := (ready + held) / 2
	if p.crowded {
		lanes = max(lanes, l.able)
	}
	return max(min(max(lanes, min(l.able, leastLanes)), l.atOnce+held, mostLanes, max(l.total/leastTelling, leastLanes)), 1)
}
