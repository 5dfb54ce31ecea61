package check

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const ms = time.Millisecond

// A record is a history of one desktop, whose times are given in milliseconds.
type record struct{ history.History }

func span(from, to time.Duration) history.Span { return history.Span{From: from * ms, To: to * ms} }

func date(at time.Duration) time.Time { return time.Unix(0, int64(at*ms)) }

func run(node string, from, to time.Duration) history.Run {
	return history.Run{Span: span(from, to), Sure: span(from+25, to-25), Desktop: "d", Node: node}
}

// calm is a desktop that moves from a/1 to b/1 at 10 s, with a freeze of 200 ms, and runs there until 60 s. Its user stays at a.
func calm() *record {
	sums, granted := history.Sums{Memory: "m", Disk: "d"}, history.Outcome{Answered: true}
	asked := history.Move{ID: "m", From: "a", To: "b", State: "MOVE_STATE_WAITING", Requested: date(9000)}
	arrived := asked
	arrived.State, arrived.Ended, arrived.Freeze, arrived.Replicas = history.Arrived, date(10_250), history.Duration(200*ms), []string{"b/1"}
	arrived.Source, arrived.Destination = sums, sums
	r := &record{history.History{
		Settings: []history.Settings{{FailoverAfter: 5 * time.Second}},
		Desktops: []history.Desktop{{Name: "d", Role: history.Quiet}},
		Runs:     []history.Run{run("a/1", 0, 10_000), run("b/1", 10_200, 60_000)},
		Stops: []history.Stop{{
			Span: span(10_000, 10_200), AtMost: span(9998, 10_202), Desktop: "d", Left: "a/1", Came: "b/1",
			WasEpoch: 1, Epoch: 2, NewProcess: true, Filled: 1000, Changed: 10,
		}},
		Commands: []history.Command{
			{Span: span(9000, 9010), Desktop: "d", Verb: history.Request, ID: "m", Outcome: granted, Move: &asked},
			{Span: span(9010, 10_300), Desktop: "d", Verb: history.Watch, ID: "m", Outcome: granted, Move: &arrived},
			{Span: span(59_000, 59_010), Desktop: "d", Verb: history.Show, Outcome: granted, Shown: &history.Shown{
				State: history.Running, Host: "b/1", Epoch: 2, Moves: []history.Move{arrived},
			}},
		},
		Sightings: []history.Sighting{{Span: span(1000, 1010), Desktop: "d", State: history.Running, Site: "a", Host: "a/1", Epoch: 1}},
		Notices:   []history.Notice{{Desktop: "d", Service: history.KV, Text: "the gateway is a/2"}},
		Accesses: []history.Access{
			{Span: span(1000, 1010), Desktop: "d", Write: true, Versions: []int{1}},
			{Span: span(2000, 2010), Desktop: "d", Write: true, Versions: []int{2}},
			{Span: span(20_000, 20_010), Desktop: "d", Versions: []int{2}},
		},
		Notes:  []history.Notes{{Desktop: "d", Saved: 5, Sent: 7, Found: 6, Intact: true}},
		Loans:  []history.Loan{{Span: span(1000, 5000), Desktop: "d", Revoking: span(2000, 2100), Heard: true, LastUsed: 2500 * ms, Ended: 2600 * ms, Exit: 3}},
		Orders: []history.Order{{Desktop: "d", Before: "running", After: "running"}, {Before: "paused", After: "paused"}},
		Trips:  []history.Trip{{Span: span(8900, 10_300), Desktop: "d", Site: "b", Within: 1 << 20, Lacks: 500_000, Compared: 8000 * ms, Move: arrived}},
	}}
	r.converse(0)
	return r
}

// converse adds a connection that sends a request every 100 ms, and waits out the move.
func (r *record) converse(from time.Duration) {
	for n, at := 1, from; at < 60_000; n, at = n+1, at+100 {
		e := history.Exchange{Span: span(at, at+10), Desktop: "d", Service: history.KV, Number: n, Count: n, Replaced: max(n-history.Ring, 0)}
		if at == 10_100 {
			e.To = 10_210 * ms
		}
		r.Exchanges = append(r.Exchanges, e)
	}
}

// move changes what every answer says of the move once it has ended.
func (r *record) move(change func(*history.Move)) {
	change(r.Commands[1].Move)
	change(&r.shown().Moves[0])
}

func (r *record) shown() *history.Shown { return r.Commands[len(r.Commands)-1].Shown }

func (r *record) fault(kind history.Kind, target string, from, to time.Duration) {
	r.Faults = append(r.Faults, history.Fault{Span: span(from, to), Repaired: (to + 5000) * ms, Kind: kind, Target: target})
}

// wait delays the reply to the request at an instant, and those to the requests that come before it is there.
func (r *record) wait(from, until time.Duration) {
	for i := from / 100; r.Exchanges[i].From < until*ms; i++ {
		r.Exchanges[i].To = until * ms
	}
}

func (r *record) stall(from, until time.Duration) {
	r.shown().Stalls = append(r.shown().Stalls, history.Stall{Ended: date(until), Length: history.Duration((until - from) * ms)})
}

// stop keeps the desktop from running from 20 s on.
func (r *record) stop(until time.Duration) {
	r.Runs = []history.Run{r.Runs[0], run("b/1", 10_200, 20_000), run("b/1", until, 60_000)}
	r.Stops = append(r.Stops, history.Stop{Span: span(20_000, until), AtMost: span(20_000, until), Desktop: "d", Left: "b/1", Came: "b/1", WasEpoch: 2, Epoch: 2})
	r.wait(20_000, until)
	r.stall(20_000, until)
}

// freeze lengthens the move's pause.
func (r *record) freeze(until time.Duration) {
	r.Runs[1], r.Stops[0].To, r.Stops[0].AtMost.To = run("b/1", until, 60_000), until*ms, until*ms
	r.move(func(m *history.Move) { m.Freeze, m.Ended = history.Duration((until-10_000)*ms), date(until) })
	r.wait(10_000, until)
	r.stall(10_000, until)
}

func (r *record) report(freeze time.Duration) {
	r.move(func(m *history.Move) { m.Freeze = history.Duration(freeze * ms) })
}

func (r *record) reboot(until time.Duration) {
	r.stop(until)
	s := &r.Stops[1]
	s.Epoch, s.NewProcess, s.Booted, r.shown().Stalls[0].Rebooted = 3, true, true, true
	r.Exchanges = r.Exchanges[:201]
	r.Exchanges[200].Err = "reset"
	r.converse(until)
	r.Notices = append(r.Notices, history.Notice{At: until * ms, Desktop: "d", Service: history.KV, Text: "the desktop has rebooted"})
}

// refuse has the move name b/1, and end with a reason. The desktop goes on where it was.
func (r *record) refuse(attempts int, reason string) {
	r.move(func(m *history.Move) {
		m.State, m.ToNode, m.Attempts, m.Reason = history.Refused, "b/1", attempts, reason
	})
	r.Stops[0].Came, r.Stops[0].NewProcess, r.Trips = "a/1", false, nil
}

// sicken gives a node a slow disk throughout the move, which an alarm has named before it.
func (r *record) sicken(node string) {
	r.fault(history.SlowDisk, node, 5000, 15_000)
	r.Faults[0].Noticed = 7000 * ms
}

// doubt has the source show the desktop as held, after the destination has shown it running.
func (r *record) doubt(saysSo bool) {
	r.Sightings = append(r.Sightings,
		history.Sighting{Span: span(11_000, 11_010), Desktop: "d", State: history.Running, Site: "b", Host: "b/1", Epoch: 2},
		history.Sighting{Span: span(12_000, 13_000), Desktop: "d", State: history.Held, Site: "a", Host: "a/1", Epoch: 1, InDoubt: saysSo})
}

// repeatInDoubt has the source, which is cut off, answer a repeat of the request after the move has been seen to arrive.
func (r *record) repeatInDoubt(state string) {
	r.fault(history.IsolateSite, "a", 10_200, 15_000)
	m := *r.Commands[0].Move
	m.State, m.InDoubt = state, true
	r.command(history.Repeat, 0, "")
	r.Commands[2].Span, r.Commands[2].Move = span(12_000, 13_000), &m
}

// retryDrain has a drain's move end in a state, and then give its place in the history to the next try.
func (r *record) retryDrain(state string) {
	r.fault(history.Drain, "b/1", 50_000, 59_500)
	first, again := r.Commands[2], r.Commands[2]
	try := history.Move{ID: "drain-1", From: "b", State: state, Requested: date(55_000), Ended: date(56_000)}
	first.Shown = &history.Shown{Epoch: 2, Moves: []history.Move{r.shown().Moves[0], try}}
	r.shown().Moves = append(r.shown().Moves, history.Move{ID: "drain-2", From: "b", State: history.Cancelled, Requested: date(57_000), Ended: date(58_000)})
	r.Commands = append(r.Commands[:2], first, again)
}

// giveWay has a second move, to a, give way to a drain's. The site then asks for it again, to each of some places.
func (r *record) giveWay(fault history.Kind, again ...string) {
	r.fault(fault, "b/1", 50_000, 59_500)
	m := history.Move{ID: "n", From: "b", To: "a", State: history.Superseded, Requested: date(54_000), Ended: date(55_000)}
	m.Reason = "the desktop must first leave a node whose disk is out, and the site then asks for this move again"
	asked := history.Command{Desktop: "d", Verb: history.Request, ID: m.ID, Outcome: history.Outcome{Answered: true}, Move: &m}
	r.Commands = append(r.Commands[:2:2], asked, r.Commands[2])
	r.shown().Moves = append(r.shown().Moves, m, history.Move{ID: "drain-1", From: "b", To: "b", State: history.Arrived, Requested: m.Ended, Ended: date(56_000)})
	for _, to := range again {
		r.shown().Moves = append(r.shown().Moves, history.Move{ID: "after-drain-1", From: "b", To: to, State: history.Skipped, Requested: date(56_000), Ended: date(57_000)})
	}
}

// cancelResumed gives the first ID of that move to a cancellation, after which its second ends in a state.
func (r *record) cancelResumed(state string) {
	r.giveWay(history.DiskFull, "a")
	r.Commands = slices.Insert(r.Commands, 3, history.Command{Desktop: "d", Verb: history.Cancel, ID: "n", Outcome: history.Outcome{Answered: true}})
	r.shown().Moves[3].State = state
}

func (r *record) dropChecksums() {
	r.move(func(m *history.Move) { m.Source, m.Destination = history.Sums{}, history.Sums{} })
}

func (r *record) tell(at time.Duration, text string) {
	r.Notices = append(r.Notices, history.Notice{At: at * ms, Desktop: "d", Service: history.KV, Text: text})
}

// linux makes the desktop a virtual machine, of whose 1,000 pages so many change in the move.
func (r *record) linux(changed, zeroed int) {
	r.Desktops[0].Role, r.Stops[0].Changed, r.Stops[0].Zeroed = history.Linux, changed, zeroed
}

func (r *record) crash() {
	r.fault(history.Kill, "b/1", 20_000, 40_000)
	r.reboot(28_000)
}

func (r *record) console(lines ...string) {
	for _, text := range lines {
		r.Lines = append(r.Lines, history.Line{Desktop: "d", Text: text})
	}
}

// command adds one about the move, before the last.
func (r *record) command(verb history.Verb, exit int, err string) {
	c := history.Command{Desktop: "d", Verb: verb, ID: "m", Outcome: history.Outcome{Answered: exit != history.ExitUnavailable, Exit: exit, Err: err}}
	r.Commands = append(r.Commands[:2:2], c, r.Commands[2])
}

// lose ends site b after the run, and recovers the desktop at a with the given versions of its cells.
func (r *record) lose(asOf time.Duration, versions ...int) {
	r.Stages = []history.Stage{{At: 61_000 * ms, Name: history.Epilogue}}
	r.Losses = []history.Loss{{At: 62_000 * ms, Site: "b"}}
	r.Stops = append(r.Stops, history.Stop{Span: span(62_000, 70_000), Desktop: "d", Left: "b/1", Came: "a/1", WasEpoch: 2, Epoch: 3, NewProcess: true, Booted: true})
	r.Recoveries = []history.Recovered{{At: 71_000 * ms, Desktop: "d", AsOf: asOf * ms, Versions: versions}}
}
