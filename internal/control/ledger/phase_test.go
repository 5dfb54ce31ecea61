package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// ways leads a desktop that runs to each phase in which its site owns it.
var ways = map[Phase]func(f fixture){
	PhaseRunning:    func(fixture) {},
	PhaseDozing:     func(f fixture) { f.do(Sleep{Name: "ann"}) },
	PhaseAsleep:     fixture.fallAsleep,
	PhaseWaking:     func(f fixture) { f.fallAsleep(); f.do(Rouse{Name: "ann"}) },
	PhasePoweredOff: func(f fixture) { f.do(PowerOff{Name: "ann", Epoch: f.ann().Epoch}) },
	PhaseStopped:    func(f fixture) { f.do(SetPower{Name: "ann"}) },
	PhaseDeleted:    func(f fixture) { f.do(Trash{Name: "ann", For: time.Hour}) },
	PhaseHalted:     func(f fixture) { f.amend(func(t *txn, d *Desktop) { t.halt(d, "for a test") }) },
	PhaseContested: func(f fixture) {
		f.amend(func(t *txn, d *Desktop) {
			d.Twins = []Twin{{Site: "b"}}
			require.NoError(f.t, SettleTwin{By: "b", Contests: true}.contest(t)(d))
		})
	},
	PhaseRollingBack:    func(f fixture) { f.do(SetPower{Name: "ann"}); f.do(RollBack{Name: "ann", To: 7}) },
	PhaseRollingBackHot: func(f fixture) { f.do(RollBack{Name: "ann", To: 7}) },
}

func (f fixture) amend(change func(*txn, *Desktop)) {
	t := &txn{State: f.State, now: noon}
	require.NoError(f.t, t.edit("ann", func(d *Desktop) error { change(t, d); return nil }))
}

func (f fixture) fallAsleep() {
	f.do(Sleep{Name: "ann"})
	f.comeToRest()
}

// comeToRest plays the nodes' parts until the desktop needs none.
func (f fixture) comeToRest() {
	for range 12 {
		var step Command
		d := f.ann()
		by := d.Host.Node
		switch {
		case d.Presence != Resident:
			return
		case d.Recovering():
			by = d.Heir
			step = Assign{Name: "ann", Epoch: d.Epoch, Unlistings: d.Unlistings, Host: f.Member(by)}
		case d.Crowded:
			step = Yield{Name: "ann", Epoch: d.Epoch, To: d.Heir}
		case d.RollingBack():
			step = AdvanceRollback{Name: "ann", Epoch: d.Epoch, Stage: d.Rollback.Stage + 1}
		case d.Dozing() && d.Save == nil:
			step = f.annsSave()
		case d.Dozing():
			by, step = f.Bedsides(d)[1], HoldSave{Name: "ann", Root: annsMemory}
		case !d.Started:
			step = Start{Name: "ann", Epoch: d.Epoch}
		default:
			return
		}
		require.NoError(f.t, f.by(by, step), "%T", step)
	}
	f.t.Fatalf("the desktop stays %v", f.ann().Phase())
}

// fillUp creates desktops until the site has room for no more.
func (f fixture) fillUp() {
	for i := 0; ; i++ {
		name := fmt.Sprint("other", i, "-", f.Index)
		if f.try(Create{Name: name, Spec: specOf(name)}) != nil {
			return
		}
		f.do(Grant{Name: name, ID: specOf(name).ID, Epoch: 1})
	}
}

// In each phase, each order is refused and changes nothing, or the desktop comes to rest with the power that was last asked for.
func TestEveryPhaseMeetsEveryOrderAndEveryTrouble(t *testing.T) {
	on, off := new(true), new(false)
	orders := []struct {
		Command
		power *bool // nil if it keeps that
	}{
		{Barrier{}, nil}, {SetPower{Name: "ann", On: true}, on}, {SetPower{Name: "ann"}, off}, {Wake{Name: "ann"}, on}, {PowerCycle{Name: "ann"}, on},
		{Sleep{Name: "ann"}, nil}, {Rouse{Name: "ann"}, nil}, {StayAwake{Name: "ann", For: time.Hour}, nil}, {RollBack{Name: "ann", To: 8}, nil},
		{Trash{Name: "ann", For: time.Hour}, off}, {Undelete{Name: "ann"}, nil}, {SetHardware{Name: "ann", MemoryBytes: 1, DiskBytes: 1}, nil},
		{SetUser{Name: "ann", User: "bob"}, nil}, {SetPin{Name: "ann", Pinned: true}, nil}, {RequestMove{Name: "ann", ID: "m", To: "b"}, nil},
	}
	troubles := map[string]func(f fixture){
		"nothing":      func(fixture) {},
		"a drain":      func(f fixture) { f.do(StartDrain{Node: f.ann().Heir}) },
		"a full site":  fixture.fillUp,
		"a dead host":  func(f fixture) { f.fillUp(); f.judge(f.ann().Host.Node, Gone) },
		"a full host":  func(f fixture) { f.do(SetSpace{Space{Size: 1 << 30}}); f.do(Resign{Name: "ann", Epoch: f.ann().Epoch}) },
		"a lost spare": func(f fixture) { f.fillUp(); f.judge(f.ann().Heir, Down) },
	}
	for phase := PhaseAway + 1; phase < endOfPhases; phase++ {
		require.NotEmpty(t, phase.String(), "phase %d has no rules", phase)
		require.Contains(t, ways, phase)
		for _, o := range orders {
			for name, trouble := range troubles {
				t.Run(fmt.Sprintf("%v, %T, %s", phase, o.Command, name), func(t *testing.T) {
					f := annsFixture(t).upgraded()
					f.comeToRest()
					ways[phase](f)
					require.Equal(t, phase, f.ann().Phase())
					before, powered := f.ann(), phases[phase].seated
					if f.try(o.Command) != nil {
						require.Same(t, before, f.ann())
					} else if o.power != nil {
						powered = *o.power
					}
					require.Equal(t, powered, f.ann().memory() > 0)
					trouble(f)
					f.comeToRest()
					require.True(t, f.ann().Phase().Whole())
					require.Equal(t, powered, !f.ann().Off(), "it is %v", f.ann().Phase())
					for node := range f.Nodes {
						require.GreaterOrEqual(t, f.Free(node), int64(0), node)
					}
				})
			}
		}
	}
}

func TestAUserHearsWhyTheirDesktopIsOff(t *testing.T) {
	for phase, want := range map[Phase]error{PhaseStopped: ErrStoppedByOperator, PhaseHalted: ErrHalted, PhaseContested: ErrContested, PhaseRollingBackHot: ErrRollingBack} {
		f := annsFixture(t).upgraded()
		f.comeToRest()
		ways[phase](f)
		require.ErrorIs(t, f.try(RollBack{Name: "ann", Token: pki.TokenID{1}}), want)
	}
}

func TestARollbackDoesNotBootADesktopThatItsSiteHasHaltedSince(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.comeToRest()
	first := f.ann().Epoch + 1
	ways[PhaseRollingBackHot](f)
	ways[PhaseHalted](f)
	f.comeToRest()
	require.Equal(t, PhaseHalted, f.ann().Phase())
	require.Equal(t, []cluster.Epoch{first, f.ann().Epoch}, []cluster.Epoch{f.ann().Rollback.From, f.ann().Rollback.Until})
}
