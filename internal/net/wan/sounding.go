package wan

import (
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// The roster's gossip comes from other sites about every 3 s, so a sound node is seldom quiet for this long. Knocks cost the uplink.
const quietWAN = 8 * time.Second

// noteWAN puts off SoundWAN, if the peer is at another site.
func (t *Transport) noteWAN(p *peer) {
	if p.Node.Site() != t.self.Site() {
		t.wanNoted.Store(int64(t.now()))
	}
}

// WANSilence returns how long ago this node last heard from any other site.
func (t *Transport) WANSilence() time.Duration { return t.now().Sub(clock.Time(t.wanNoted.Load())) }

// SoundWAN knocks at some node of another site, unless one has been heard or knocked at within quietWAN.
// So even a node that has nothing to send finds that it has lost its WAN.
func (t *Transport) SoundWAN() {
	if t.now().Sub(clock.Time(max(t.wanNoted.Load(), t.sounded.Load()))) < quietWAN {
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
