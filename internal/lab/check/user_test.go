package check

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/apptest"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/screen"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// A typist is the story's user, connected to the real service through b/2.
type typist struct {
	*User
	machine *apptest.Machine
	conn    *apptest.Conn
}

func (s *story) connect(at int) *typist {
	u := &typist{User: &s.User, machine: apptest.Boot(screen.App{}, 1<<20, nil)}
	u.conn = u.machine.Dial()
	u.Via(ms(at), "b/2")
	u.Dialing(ms(at))
	u.Connected(ms(at + 1))
	return u
}

// in puts the service in a later epoch.
func (u *typist) in(epoch cluster.Epoch) *typist {
	for u.machine.Epoch() < epoch {
		u.machine.Move("")
	}
	return u
}

// press returns the answer to a key, which the user has yet to see.
func (u *typist) press(at int) []byte {
	key := []byte{byte(at >> 8), byte(at)}
	u.Typed(ms(at), key)
	u.conn.Send(key)
	return u.conn.Receive()
}

func (u *typist) key(at, wait int) *typist {
	u.Saw(ms(at+wait), u.press(at))
	return u
}

// commute has a user at b, 80 ms from the desktop, which pauses at 10 s and runs on b/1 200 ms later.
func commute() (*story, *typist) {
	s, a := begin()
	a.pause(10_000, 5).hash(probe.Departed, 0, 0)
	s.on("b/1", 2).resume(10_200, 5).hash(probe.Arrived, 0, 0)
	return s, s.connect(100).key(9000, 80).key(9200, 300).key(9600, 80)
}

func brokenBy(s *story) (promises []string) {
	for _, v := range s.verdict().Violations {
		promises = append(promises, v.Promise)
	}
	return promises
}

func TestAPausesWaitIsWhatItAddsToTheUsualRoundTrip(t *testing.T) {
	s, u := commute()
	u.in(2).key(9990, 580).key(10_600, 1).key(20_000, 2900)
	v := s.verdict()
	require.Empty(t, v.Violations)
	require.Equal(t, &Wait{Added: 500 * time.Millisecond}, v.Pauses[0].Wait)
	require.Equal(t, 6, v.KeysAnswered)
	trips := u.RoundTrips("b", ms(9000), ms(10_200), v.Pauses)
	require.Len(t, trips, 31)
	require.Equal(t, []time.Duration{80 * time.Millisecond, 300 * time.Millisecond}, trips[:2])
}

func TestWhichFaultsExplainAWait(t *testing.T) {
	sites := func(names ...cluster.Site) []cluster.Site { return names }
	for name, c := range map[string]struct {
		Fault
		from, to, wait int
		explained      bool
	}{
		"none":                          {Fault{}, 0, 0, 581, false},
		"the gateway's":                 {Fault{Node: "b/2"}, 9900, 20_000, 3000, true},
		"the gateway's, with no switch": {Fault{Node: "b/2"}, 9900, 20_000, 4000, false},
		"the old host's":                {Fault{Node: "a/1"}, 10_100, 20_000, 3000, true},
		"the old host's, once left":     {Fault{Node: "a/1"}, 10_300, 20_000, 1000, false},
		"the new host's":                {Fault{Node: "b/1"}, 10_100, 20_000, 12_000, true},
		"a bystander's":                 {Fault{Node: "b/3"}, 9900, 20_000, 1000, false},
		"one that came too late":        {Fault{Node: "b/2"}, 10_600, 20_000, 2000, false},
		"one that was long over":        {Fault{Node: "b/2"}, 1000, 2000, 1000, false},
		"an uplink on the way":          {Fault{Links: sites("a")}, 9900, 20_000, 1000, true},
		"an uplink no longer needed":    {Fault{Links: sites("b")}, 10_300, 20_000, 1000, false},
		"an uplink before the gateway":  {Fault{Links: sites("b"), Outside: true}, 10_300, 20_000, 1000, true},
		"a cut on the way":              {Fault{Links: sites("b", "a"), Between: true}, 9900, 20_000, 1000, true},
		"a cut elsewhere":               {Fault{Links: sites("b", "c"), Between: true}, 9900, 20_000, 1000, false},
	} {
		s, u := commute()
		c.Start, c.End = ms(c.from), ms(c.to)
		s.faults = []Fault{c.Fault}
		if u.in(2).key(9990, c.wait); c.explained {
			require.Empty(t, brokenBy(s), name)
			require.Equal(t, new(0), s.verdict().Pauses[0].Wait.Fault, name)
		} else {
			require.Equal(t, []string{UserWait}, brokenBy(s), name)
		}
	}
}

func TestConnectionsThatBreakAPromise(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		play    func(*typist)
	}{
		"output lost":        {Stream, func(u *typist) { u.press(9700); u.key(9800, 80) }},
		"output repeated":    {Stream, func(u *typist) { p := u.press(9700); u.Saw(ms(9800), append(p, p...)) }},
		"output reordered":   {Stream, func(u *typist) { p, q := u.press(9700), u.press(9710); u.Saw(ms(9800), append(q, p...)) }},
		"input lost":         {Stream, func(u *typist) { u.Typed(ms(9700), []byte("ab")); u.key(9800, 80) }},
		"input repeated":     {Stream, func(u *typist) { u.conn.Send([]byte{9600 >> 8, 9600 & 255}); u.key(9800, 80) }},
		"a stale answer":     {StaleOutput, func(u *typist) { u.key(10_300, 80) }},
		"an unknown epoch":   {StaleOutput, func(u *typist) { u.in(3).key(10_300, 80) }},
		"a false reboot":     {Connection, func(u *typist) { u.Ended(ms(10_300), session.ErrRebooted) }},
		"a bare end":         {Connection, func(u *typist) { u.Ended(ms(10_300), io.EOF) }},
		"forgotten too soon": {Connection, func(u *typist) { u.Ended(ms(10_300), session.ErrForgotten) }},
		"no last answer":     {Connection, func(u *typist) { u.press(end - 1000) }},
		"a long silence":     {UserWait, func(u *typist) { u.in(2).key(20_000, 3100) }},
	} {
		s, u := commute()
		c.play(u)
		require.Equal(t, []string{c.promise}, brokenBy(s), name)
	}
}

func TestARebootMustBeToldPlainlyAndSoon(t *testing.T) {
	for name, c := range map[string]struct {
		promises []string
		play     func(*story, *typist)
	}{
		"told": {nil, func(s *story, u *typist) {
			u.press(1500)
			u.Ended(ms(6000), session.ErrRebooted)
			s.connect(6000).in(2).key(7000, 80)
		}},
		"told late":    {[]string{UserWait}, func(_ *story, u *typist) { u.press(1500); u.Ended(ms(12_000), session.ErrRebooted) }},
		"told early":   {[]string{Connection}, func(_ *story, u *typist) { u.Ended(ms(4000), session.ErrRebooted) }},
		"told vaguely": {[]string{Connection}, func(_ *story, u *typist) { u.Ended(ms(6000), session.ErrForgotten) }},
		"not told":     {[]string{Connection}, func(_ *story, u *typist) { u.in(2).key(6000, 80) }},
		"told twice": {[]string{Connection}, func(s *story, u *typist) {
			u.Ended(ms(6000), session.ErrRebooted)
			s.connect(6000).Ended(ms(7000), session.ErrRebooted)
		}},
	} {
		s, a := begin()
		s.failOver(a)
		c.play(s, s.connect(100).key(200, 80))
		require.Equal(t, c.promises, brokenBy(s), name)
	}
}
