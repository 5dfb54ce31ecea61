package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	. "github.com/driftdesk/driftdesk/tools/audit/history" //nolint:revive // the table is mostly its names
)

func TestEachBreachIsFoundAndEachExceptionAllowed(t *testing.T) {
	type R = *record
	const left = "the gateway is a/3, in place of gateway a/2: it does not answer"
	for _, test := range []struct {
		name   string
		change func(R)
		want   []Rule
	}{
		{"a calm run", func(R) {}, nil},
		{"a crash of the host", R.crash, nil},
		{"no runs", func(r R) { r.Runs = nil }, []Rule{Evidence}},
		{"an empty record", func(r R) { r.History = History{} }, []Rule{Evidence}},
		{"a daemon exits", func(r R) { r.Failures = []Failure{{Rule: Daemons}} }, []Rule{Daemons}},

		{"two are allowed to run", func(r R) { r.Doubles = []Double{{Desktop: "d"}} }, []Rule{OneOwner}},
		{"the source works on", func(r R) { r.Runs[0] = run("a/1", 0, 10_310) }, []Rule{OneOwner}},
		{"a new process has the old epoch", func(r R) { r.Stops[0].Epoch = 1 }, []Rule{Epochs}},
		{"an epoch is shown to fall", func(r R) { r.Sightings[0].Epoch = 3 }, []Rule{Epochs}},
		{"two hosts share an epoch", func(r R) { r.shown().Epoch = 1 }, []Rule{Epochs}},
		{"a source in doubt shows the old epoch", func(r R) { r.fault(IsolateSite, "a", 10_200, 15_000); r.doubt(true) }, nil},
		{"a source that cannot hear its destination does", func(r R) { r.fault(IsolateSite, "b", 10_200, 15_000); r.doubt(true) }, nil},
		{"a source hides its doubt", func(r R) { r.fault(IsolateSite, "a", 10_200, 15_000); r.doubt(false) }, []Rule{Epochs}},
		{"a source is in doubt for no reason", func(r R) { r.fault(IsolateSite, "c", 10_200, 15_000); r.doubt(true) }, []Rule{Epochs}},

		{"a write is lost", func(r R) { r.Accesses[2].Versions[0] = 1 }, []Rule{Disk}},
		{"a cell is garbled", func(r R) { r.Accesses[2].Versions[0] = Garbled }, []Rule{Disk}},
		{"a read invents a write", func(r R) { r.Accesses[2].Versions[0] = 3 }, []Rule{Disk}},
		{"a read invents zeros", func(r R) { r.Accesses[2].Versions[0] = Zeros }, []Rule{Disk}},
		{"a read finds zeros", func(r R) { r.Accesses[1].Versions[0], r.Accesses[2].Versions[0] = ZeroEvery, Zeros }, nil},
		{"a read meets a write", func(r R) { r.Accesses[2].Span, r.Accesses[2].Versions[0] = span(2005, 2015), 1 }, nil},
		{"a read undoes a read", func(r R) {
			r.Accesses[1].Span = span(19_900, 20_300)
			r.Accesses = append(r.Accesses, Access{Span: span(20_100, 20_110), Desktop: "d", Versions: []int{1}})
		}, []Rule{Disk}},
		{"a read fails", func(r R) { r.Accesses[2].Err = "EIO" }, []Rule{Disk}},
		{"the disk waits in a long cut", func(r R) { r.fault(LongCut, "b", 15_000, 50_000); r.Accesses[2].To = 20_600 * ms }, []Rule{Wait}},
		{"the disk waits for a neighbour that dies in a long cut", func(r R) {
			r.fault(LongCut, "b", 15_000, 50_000)
			r.fault(Kill, "b/2", 20_000, 50_000)
			r.Accesses[2].To = 20_600 * ms
		}, []Rule{Wait}},
		{"the disk waits for a host that dies in a long cut", func(r R) { r.fault(LongCut, "b", 15_000, 50_000); r.crash(); r.Accesses[2].To = 28_100 * ms }, nil},
		{"the disk hangs", func(r R) { r.Accesses[2].To = 25_000 * ms }, []Rule{Recovery}},

		{"checksums differ", func(r R) { r.move(func(m *Move) { m.Destination.Disk = "x" }) }, []Rule{Checksums}},
		{"checksums are missing", R.dropChecksums, []Rule{Checksums}},
		{"checksums are missing beside a drain", func(r R) { r.dropChecksums(); r.fault(Drain, "b/1", 9000, 11_000) }, []Rule{Checksums}},
		{"checksums are missing on a slow disk", func(r R) { r.dropChecksums(); r.fault(SlowDisk, "b/1", 9000, 11_000) }, []Rule{Checksums}},
		{"checksums are lost with a daemon", func(r R) { r.dropChecksums(); r.fault(KillDaemon, "b/1", 10_200, 10_300) }, nil},
		{"checksums give way to a drain's move", func(r R) {
			r.dropChecksums()
			r.fault(Drain, "b/1", 10_000, 11_000)
			r.shown().Moves = append(r.shown().Moves, Move{ID: "drain-1", From: "b", State: Cancelled, Requested: date(10_280), Ended: date(11_000)})
		}, nil},
		{"a virtual machine moves as it boots", func(r R) { r.linux(900, 100) }, nil},
		{"a virtual machine arrives empty", func(r R) { r.linux(900, 900) }, []Rule{Memory}},
		{"a virtual machine that is up arrives changed", func(r R) { r.linux(200, 0); r.console("checked 1"); r.Lines[0].At = 9500 * ms }, []Rule{Memory}},
		{"a virtual machine reboots with no page of zeros", func(r R) { r.linux(10, 0); r.reboot(20_300) }, []Rule{Memory}},
		{"a cold page changes in a move", func(r R) { r.Stops[0].Changed = HotPages + 2 }, []Rule{Memory}},
		{"a key is stale", func(r R) { r.Exchanges[550].Replaced -= Ring }, []Rule{Memory}},
		{"an increment is repeated", func(r R) { r.Exchanges[300].Count++ }, []Rule{Stream}},
		{"an increment is lost", func(r R) { r.Exchanges[300].Count-- }, []Rule{Stream}},
		{"a reply is garbled", func(r R) { r.Exchanges[300].Err = BadReply }, []Rule{Stream}},
		{"a paused desktop answers", func(r R) { r.Exchanges[101].To = 10_110 * ms }, []Rule{StaleOutput}},

		{"a move is said to fail", func(r R) { r.move(func(m *Move) { m.State = Failed }) }, []Rule{Outcomes}},
		{"a move is said to arrive", func(r R) { r.Stops[0].Came, r.Stops[0].NewProcess = "a/1", false }, []Rule{Outcomes}},
		{"a move to a sick node is refused", func(r R) { r.sicken("b/1"); r.refuse(1, "node b/1 has a slow disk: 300ms") }, nil},
		{"a move to a sick node is refused late", func(r R) { r.sicken("b/1"); r.refuse(2, "node b/1 has a slow disk: 300ms") }, []Rule{Outcomes}},
		{"a move to a sick node is refused for another cause", func(r R) { r.sicken("b/1"); r.refuse(1, "node b/1 loses packets") }, []Rule{Outcomes}},
		{"a sound node is called sick", func(r R) { r.sicken("b/2"); r.refuse(0, "node b/1 has a slow disk") }, []Rule{Outcomes}},
		{"a move is placed on a sick node", func(r R) { r.sicken("b/1") }, []Rule{Placement}},
		{"a move is cancelled unasked", func(r R) { r.move(func(m *Move) { m.State = Cancelled }) }, []Rule{Outcomes, Requests}},
		{"a move changes after its end", func(r R) { r.Commands[1].Move.State = Skipped }, []Rule{Requests}},
		{"a move is made twice", func(r R) { r.Commands[0].Move.Requested = date(8000) }, []Rule{Requests}},
		{"a move is forgotten", func(r R) { r.shown().Moves = nil }, []Rule{Requests}},
		{"a drain's next try takes the place of its last", func(r R) { r.retryDrain(Cancelled) }, nil},
		{"a drain's next try hides that its last failed", func(r R) { r.retryDrain(Failed) }, []Rule{Outcomes}},
		{"a move gives way to a flight from a full disk", func(r R) { r.giveWay(DiskFull, "a") }, nil},
		{"a move gives way to an operator's drain", func(r R) { r.giveWay(Drain, "a") }, []Rule{Requests}},
		{"a move gives way for good", func(r R) { r.giveWay(DiskFull) }, []Rule{Requests}},
		{"a move is asked for again, to another place", func(r R) { r.giveWay(DiskFull, "c") }, []Rule{Requests}},
		{"a move is cancelled by its first ID", func(r R) { r.cancelResumed(Cancelled) }, nil},
		{"a move goes on after that", func(r R) { r.cancelResumed("MOVE_STATE_COPYING") }, []Rule{Outcomes, Requests}},
		{"a source in doubt takes an arrival back", func(r R) { r.repeatInDoubt("MOVE_STATE_CUTOVER") }, nil},
		{"a source in doubt calls an arrival a failure", func(r R) { r.repeatInDoubt(Failed) }, []Rule{Requests}},
		{"an ID is taken again", func(r R) { r.command(Reuse, 0, "") }, []Rule{Requests}},
		{"an ID is not taken again", func(r R) { r.command(Reuse, ExitRefused, "in use") }, nil},
		{"a cancelled move arrives", func(r R) { r.command(Cancel, 0, "") }, []Rule{Requests}},
		{"a cancellation is too late", func(r R) { r.command(Cancel, ExitRefused, "too late") }, nil},
		{"a command is refused", func(r R) { r.command(Prepare, ExitRefused, "b/2 has 0 B of disk free") }, []Rule{Requests}},
		{"a command is refused for a full disk", func(r R) {
			r.fault(DiskFull, "b/2", 0, 1000)
			r.command(Prepare, ExitRefused, "b/2 has 0 B of disk free")
		}, nil},
		{"a command is never answered", func(r R) { r.command(Prepare, ExitUnavailable, "") }, []Rule{Recovery}},
		{"a delayed order undoes another", func(r R) { r.Orders[0].After = "unknown" }, []Rule{Orders}},

		{"a delayed order for a site undoes another", func(r R) { r.Orders[1].After = "resumed" }, []Rule{Orders}},

		{"a ready standby lacks more than was said", func(r R) { r.Trips[0].Move.Sent = 1 << 20 }, []Rule{Ready}},
		{"a ready standby lacks more than was asked", func(r R) { r.Trips[0].Within = 1000 }, []Rule{Ready}},
		{"a ready standby lacks a later write", func(r R) {
			r.Trips[0].Move.Sent, r.Trips[0].Compared, r.Accesses[1].Versions = 1<<20, 1500*ms, slices.Repeat([]int{2}, 128)
		}, nil},
		{"a ready standby is lost after the answer", func(r R) { r.Trips[0].Move.Sent = 1 << 20; r.fault(Wipe, "b/2", 9000, 9500) }, nil},
		{"a ready standby was lost before the answer", func(r R) { r.Trips[0].Move.Sent = 1 << 20; r.fault(Wipe, "b/2", 5000, 6000) }, []Rule{Ready}},
		{"a ready standby's keeper is then found sick", func(r R) { r.Trips[0].Move.Sent = 1 << 20; r.sicken("b/2"); r.Faults[0].Noticed = 9500 * ms }, nil},
		{"a ready standby's keeper was known to be sick", func(r R) {
			r.Trips[0].Move.Sent = 1 << 20
			r.fault(Starve, "b/2", 5000, 15_000)
			r.Faults[0].Noticed = 7000 * ms
		}, []Rule{Ready}},
		{"a ready standby was given up for a full disk", func(r R) { r.Trips[0].Move.Sent = 1 << 20; r.fault(DiskFull, "b/2", 5000, 15_000) }, []Rule{Ready}},
		{"a ready desktop is refused", func(r R) { r.Trips[0].Move.State = Refused }, []Rule{Ready}},
		{"a ready desktop waits out a pause", func(r R) { r.fault(PauseMoves, "b", 1000, 20_000); r.Trips[0].To = 21_000 * ms }, []Rule{Ready}},

		{"a reboot for no reason", func(r R) { r.reboot(20_300) }, []Rule{Memory}},
		{"a reboot for a peer's crash", func(r R) { r.fault(Kill, "b/2", 20_000, 21_000); r.reboot(20_300) }, []Rule{Memory}},
		{"a reboot for a short pause", func(r R) { r.fault(Pause, "b/1", 20_000, 22_000); r.reboot(23_000) }, []Rule{Memory}},
		{"a reboot for a long pause", func(r R) { r.fault(Pause, "b/1", 20_000, 26_000); r.reboot(26_000) }, nil},
		{"a reboot for a sick host", func(r R) { r.fault(LossyPort, "b/1", 20_000, 30_000); r.reboot(26_000) }, []Rule{Freeze, Memory}},
		{"a reboot for a hung disk", func(r R) { r.fault(HungDisk, "b/1", 20_000, 30_000); r.reboot(26_000) }, []Rule{Freeze, Memory, Wait}},
		{"a reboot of a host that is off the WAN", func(r R) { r.fault(OffWAN, "b/1", 20_000, 30_000); r.reboot(26_000) }, []Rule{Memory}},
		{"a reboot of a host that has lost a neighbour", func(r R) {
			r.fault(CutNeighbours, "b/2", 20_000, 30_000)
			r.Faults[0].Other = "b/1"
			r.reboot(26_000)
		}, []Rule{Memory}},
		{"a reboot is not told", func(r R) { r.crash(); r.Notices = r.Notices[:1] }, []Rule{Connection}},
		{"a reboot is made up", func(r R) { r.Notices = append(r.Notices, Notice{Desktop: "d", Service: KV, Text: "it has rebooted"}) }, []Rule{Connection}},
		{"a connection ends with no reboot", func(r R) { r.Exchanges[200].Err, r.Exchanges[201].Number = "reset", 1; r.Exchanges = r.Exchanges[:202] }, []Rule{Connection}},
		{"a reboot is late", func(r R) { r.fault(Kill, "b/1", 20_000, 40_000); r.reboot(29_500) }, []Rule{Recovery}},
		{"the user never gets back", func(r R) { r.crash(); r.Exchanges = r.Exchanges[:201] }, []Rule{Recovery}},
		{"the desktop never runs again", func(r R) { r.fault(Pause, "b/1", 20_000, 22_000); r.stop(23_000); r.Stops[1].Came = "" }, []Rule{Recovery}},

		{"a long freeze", func(r R) { r.freeze(10_501) }, []Rule{Freeze}},
		{"a freeze is reported as shorter", func(r R) { r.move(func(m *Move) { m.Freeze = Duration(100 * ms) }) }, []Rule{Reports}},
		{"a freeze is reported as longer", func(r R) { r.move(func(m *Move) { m.Freeze = Duration(400 * ms) }) }, []Rule{Reports}},
		{"a freeze follows a pause of its source", func(r R) { r.fault(Pause, "a/1", 9998, 12_000); r.freeze(12_100); r.report(100) }, nil},
		{"a long freeze at a starved source", func(r R) { r.fault(Starve, "a/1", 5000, 15_000); r.freeze(10_700) }, []Rule{Freeze}},
		{"a long freeze at a lossy port", func(r R) { r.fault(LossyPort, "b/1", 5000, 15_000); r.freeze(10_700) }, []Rule{Freeze}},
		{"a starved host reports too short a freeze", func(r R) { r.fault(Starve, "b/1", 5000, 15_000); r.freeze(10_360); r.report(210) }, []Rule{Reports}},
		{"a freeze leaves out a pause within it", func(r R) { r.fault(Pause, "a/1", 10_050, 12_000); r.freeze(12_100); r.report(100) }, []Rule{Reports}},
		{"a stall is not reported", func(r R) { r.crash(); r.shown().Stalls = nil }, []Rule{Reports}},
		{"short stalls push out a reboot", func(r R) {
			r.crash()
			r.shown().Stalls = slices.Repeat([]Stall{{Ended: date(50_000)}}, 8)
		}, []Rule{Reports}},
		{"it may run, and does no work", func(r R) { r.Runs[1] = run("b/1", 10_700, 60_000) }, []Rule{Freeze}},
		{"a stop for a peer's crash", func(r R) { r.fault(Kill, "b/2", 20_000, 22_000); r.stop(21_000) }, []Rule{Freeze, Wait}},
		{"a stop for both peers' crashes", func(r R) { r.fault(Kill, "b/2", 20_000, 22_000); r.fault(Kill, "b/3", 20_000, 22_000); r.stop(23_000) }, nil},
		{"a stop for two faults elsewhere", func(r R) { r.fault(Kill, "c/2", 20_000, 22_000); r.fault(Kill, "c/3", 20_000, 22_000); r.stop(23_000) }, []Rule{Freeze, Wait}},
		{"a stop for a fault just after another's repair", func(r R) { r.fault(Kill, "b/2", 14_000, 14_990); r.fault(Kill, "b/3", 20_000, 22_000); r.stop(23_000) }, []Rule{Freeze, Wait}},
		{"a stop long after two faults", func(r R) { r.fault(Kill, "b/2", 20_000, 22_000); r.fault(Kill, "b/3", 20_000, 22_000); r.stop(32_000) }, []Rule{Recovery}},
		{"a stop for a drain", func(r R) { r.fault(Drain, "b/1", 20_000, 22_000); r.stop(21_000) }, []Rule{Freeze, Wait}},
		{"a stop for a slow disk", func(r R) { r.fault(SlowDisk, "b/1", 20_000, 22_000); r.stop(21_000) }, []Rule{Freeze, Wait}},
		{"a stop before the host's fault", func(r R) { r.fault(Pause, "b/1", 21_000, 22_000); r.stop(22_000) }, []Rule{Freeze, Wait}},
		{"the source waits for a destination that hangs", func(r R) {
			r.fault(Pause, "b/1", 9000, 9700)
			r.Stops = slices.Insert(r.Stops, 0, Stop{Span: span(9010, 9800), AtMost: span(9010, 9800), Desktop: "d", Left: "a/1", Came: "a/1", WasEpoch: 1, Epoch: 1})
			r.wait(9000, 9800)
			r.stall(9010, 9800)
		}, []Rule{Freeze, Wait}},
		{"a cutover in doubt", func(r R) { r.fault(IsolateSite, "b", 10_100, 12_000); r.freeze(12_100) }, nil},
		{"a site that was cut off before is no doubt", func(r R) { r.fault(IsolateSite, "b", 9500, 12_000); r.freeze(12_100) }, []Rule{Freeze}},
		{"a third site is no doubt", func(r R) { r.fault(IsolateSite, "c", 10_100, 12_000); r.freeze(12_100) }, []Rule{Freeze, Wait}},

		{"a long wait", func(r R) { r.wait(20_000, 20_600) }, []Rule{Wait}},
		{"a wait for the gateway", func(r R) { r.fault(Kill, "a/2", 20_000, 25_000); r.wait(20_000, 21_000) }, nil},
		{"a long wait for the gateway", func(r R) { r.fault(Kill, "a/2", 20_000, 25_000); r.wait(20_000, 22_000) }, []Rule{Wait}},
		{"a wait for the gateway's neighbour", func(r R) { r.fault(Kill, "a/3", 20_000, 25_000); r.wait(20_000, 21_000) }, []Rule{Wait}},
		{"a dead gateway is left", func(r R) { r.fault(Kill, "a/2", 20_000, 25_000); r.tell(20_500, left) }, nil},
		{"a sound gateway is left", func(r R) { r.tell(20_500, left) }, []Rule{Connection}},
		{"a wait for a node off the path", func(r R) { r.fault(Kill, "b/2", 20_000, 22_000); r.wait(20_000, 21_000) }, []Rule{Wait}},
		{"a wait for a cut path", func(r R) { r.fault(IsolateSite, "a", 20_000, 30_000); r.wait(20_000, 31_000) }, nil},
		{"a wait long after the cut", func(r R) { r.fault(IsolateSite, "a", 20_000, 30_000); r.wait(20_000, 36_000) }, []Rule{Wait}},

		{"a site is lost", func(r R) { r.lose(1500, 1) }, nil},
		{"a recovered disk is older than was said", func(r R) { r.lose(2500, 1) }, []Rule{LostSite}},
		{"a recovered disk is of no one moment", func(r R) { r.Accesses[0].Cell = 1; r.lose(500, 2, 0); r.Accesses[2].Versions = []int{2, 1} }, []Rule{LostSite}},
		{"a lost site's copy runs", func(r R) { r.lose(1500, 1); r.Stops[1].Came = "b/2" }, []Rule{LostSite}},
		{"a recovery keeps the epoch", func(r R) { r.lose(1500, 1); r.Stops[1].Epoch = 2 }, []Rule{Epochs}},
		{"another site's loss reboots it", func(r R) { r.lose(1500, 1); r.Losses[0].Site = "c" }, []Rule{LostSite}},

		{"saved notes are lost", func(r R) { r.Notes[0].Found = 4 }, []Rule{SavedNotes}},
		{"notes are garbled", func(r R) { r.Notes[0].Intact = false }, []Rule{SavedNotes}},
		{"a guest checks itself", func(r R) { r.console("recovered 0", "saved 1", "checked 1", "recovered 3", "saved 4") }, nil},
		{"a guest loses a write", func(r R) { r.console("recovered 0", "saved 1", "recovered 0") }, []Rule{Disk}},
		{"a guest loses a line", func(r R) { r.console("recovered 0", "saved 2") }, []Rule{Stream}},
		{"a guest finds a wrong page", func(r R) { r.console("broken memory: block 3") }, []Rule{Memory}},
		{"a revoked token works", func(r R) { r.Loans[0].LastUsed = 3200 * ms }, []Rule{Tokens}},
		{"a revoked token connects", func(r R) { r.Loans[0].Reopened = true }, []Rule{Tokens}},
		{"a live token is cut off", func(r R) { r.Loans[0].Ended = 1500 * ms }, []Rule{Tokens}},
		{"a live token is refused in a fault", func(r R) { r.fault(Kill, "c/1", 0, 2000); r.Loans[0].Unused, r.Loans[0].Refused = "no", true }, []Rule{Tokens}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := calm()
			test.change(r)
			verdict := Judge(&r.History)
			var got []Rule
			for _, v := range verdict.Violations {
				got = append(got, v.Rule)
			}
			slices.Sort(got)
			assert.Equal(t, test.want, slices.Compact(got), "%+v", verdict.Violations)
		})
	}
}
