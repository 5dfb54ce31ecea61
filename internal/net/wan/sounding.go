package wan

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// The roster's gossip comes from other sites about every 3 s, so a sound node is seldom quiet for this long. Knocks cost the uplink.
const quietWAN = 8 * time.Second

// Gossip still comes to a node that has lost only its way out. A sound one's own gossip usually leads to an answered knock within this time.
const unansweredWAN = 30 * time.Second

// noteWAN puts off SoundWAN, if the peer is at another site. Only the answer to a knock shows that the way out works too.
func (t *Transport) noteWAN(p *peer, answer bool) {
	if p.Node.Site() == t.self.Site() {
		return
	}
	if t.wanNoted.Store(int64(t.now())); answer {
		t.wanAnswered.Store(int64(t.now()))
	}
}

// WANSilence returns how long ago this node last heard from any other site.
func (t *Transport) WANSilence() time.Duration { return t.now().Sub(clock.Time(t.wanNoted.Load())) }

// SoundWAN knocks at some node of another site, if none has been heard within quietWAN, or has answered within unansweredWAN.
// So even a node that has nothing to send finds that it has lost its WAN, either way.
func (t *Transport) SoundWAN() {
	since := func(at *atomic.Int64) time.Duration { return t.now().Sub(clock.Time(at.Load())) }
	if since(&t.sounded) < quietWAN || since(&t.wanNoted) < quietWAN && since(&t.wanAnswered) < unansweredWAN {
		return
	}
	var far []cluster.Node
	for _, site := range t.config.Roster.Sites() {
		if site != t.self.Site() {
			far = append(far, t.config.Roster.Nodes(site)...)
		}
	}
	if len(far) == 0 {
		return
	}
	if p, err := t.peer(far[rand.N(len(far))]); err == nil {
		t.sounded.Store(int64(t.now()))
		p.way.tell((*detour.Finder).Dial)
	}
}
