package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Churn is measured over at least the latest part of a stay, and at least this long. A burst of hours ago says little of the hours to come.
const recentPart, leastMeasured = 4, policy.Hour / 2

// Usage is what a desktop asks of the link, after encoding, as of its senders' latest looks. It leaves out the pages that keep changing.
type Usage struct {
	Lacks map[cluster.Site]int64 // by each standby that is being refreshed
	Churn float64                // bytes a second; zero until it has been measured
}

// A churnMeter times how fast a standby falls behind. It belongs to its sender's goroutine.
type churnMeter struct {
	sent         int64
	began        time.Time // zero until it is known what the standby holds
	older, newer mark      // churn is measured from the older
}

// A mark is all that had been sent or was lacking at one time.
type mark struct {
	at    time.Time
	bytes int64
}

func (m *churnMeter) start(now time.Time, lacks int64) {
	*m = churnMeter{began: now, newer: mark{now, lacks}}
}

// A reading is a churnMeter's at one look.
type reading struct {
	lacks int64
	churn float64
}

func (m *churnMeter) read(now time.Time, lack policy.Lack, scale policy.Scale) *reading {
	r := new(reading)
	for _, amount := range lack {
		r.lacks += amount.Bytes
	}
	if m.began.IsZero() {
		m.start(now, r.lacks)
	}
	if now.Sub(m.newer.at) >= max(now.Sub(m.began)/recentPart, scale.Clock(leastMeasured)) {
		m.older, m.newer = m.newer, mark{now, m.sent + r.lacks}
	}
	if !m.older.at.IsZero() {
		r.churn = float64(max(m.sent+r.lacks-m.older.bytes, 1)) / now.Sub(m.older.at).Seconds()
	}
	return r
}

// Usage describes a desktop that this node hosts.
func (m *Mover) Usage(name string) Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	usage := Usage{Lacks: map[cluster.Site]int64{}}
	if d := m.desktops[name]; d != nil {
		for to, s := range d.senders {
			if r := s.reading.Load(); r != nil {
				usage.Lacks[to.site], usage.Churn = r.lacks, max(usage.Churn, r.churn)
			}
		}
	}
	return usage
}
