package outbox

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A rig is a node of site a on a virtual clock, which owes site b the letters in owed.
type rig struct {
	loop.Loop
	port.Membership
	*Outbox
	now     clock.Time
	timers  []timer
	leading bool
	owed    []Letter
	sent    []cluster.Node
}

type timer struct {
	at   clock.Time
	ring func()
}

func newRig() *rig {
	r, roster := &rig{now: 1, leading: true}, new(cluster.Roster)
	roster.Set(cluster.Membership{Contacts: []cluster.Contact{{Node: "b/1"}, {Node: "b/2"}, {Node: "b/3"}}, Founders: map[cluster.Site][]cluster.Node{"b": {"b/1", "b/2", "b/3"}}})
	r.Outbox = New(&port.Node{Membership: r, Roster: roster, Loop: r, Rand: rand.New(rand.NewPCG(1, 1))})
	return r
}

func (r *rig) Now() clock.Time                 { return r.now }
func (r *rig) After(d time.Duration, f func()) { r.timers = append(r.timers, timer{r.now.Add(d), f}) }
func (r *rig) Joined() uint64                  { return 1 }
func (r *rig) Leading() bool                   { return r.leading }
func (r *rig) Send(to cluster.Node, _ any)     { r.sent = append(r.sent, to) }

func (r *rig) owe(letters ...Letter) {
	r.owed = letters
	r.Post("news", func() []Letter { return r.owed })
}

// run returns the nodes that were sent to since the last call, once the time has passed.
func (r *rig) run(length time.Duration) (sent []cluster.Node) {
	for end := r.now.Add(length); r.now < end; {
		r.now = r.now.Add(time.Millisecond)
		for i := 0; i < len(r.timers); i++ {
			if t := r.timers[i]; t.at <= r.now {
				r.timers, i = slices.Delete(r.timers, i, i+1), i-1
				t.ring()
			}
		}
	}
	sent, r.sent = r.sent, nil
	return sent
}

func TestALetterGoesToEachNodeInTurnUntilItIsStruckOut(t *testing.T) {
	r := newRig()
	r.owe(Letter{To: "b"})
	require.ElementsMatch(t, []cluster.Node{"b/1", "b/2", "b/3"}, r.run(2*port.Repeat))
	r.owed = nil
	require.Empty(t, r.run(time.Minute))
	require.Empty(t, r.subjects)
	require.Empty(t, r.timers)
}

func TestOnlyANewLetterHurriesASilentSite(t *testing.T) {
	r := newRig()
	old := Letter{To: "b", About: 1}
	r.owe(old)
	r.run(time.Minute)
	require.Len(t, r.run(10*port.RepeatAtMost), 10)
	r.owe(old)
	require.Empty(t, r.run(0))
	r.owe(old, Letter{To: "b", About: 2})
	require.Len(t, r.run(0), 1)
}

func TestALetterThatIsMuchWorkKeepsItsPace(t *testing.T) {
	r := newRig()
	r.owe(Letter{To: "b", Every: time.Second})
	require.Len(t, r.run(time.Minute), 61)
}

func TestANewLeaderTakesUpTheLetters(t *testing.T) {
	r := newRig()
	r.leading = false
	r.owe(Letter{To: "b"})
	require.Empty(t, r.run(time.Minute))
	r.leading = true
	r.Elected()
	require.Len(t, r.run(port.Repeat), 2)
}
