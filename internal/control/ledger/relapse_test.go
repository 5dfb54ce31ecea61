package ledger

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// What becomes of each field of a Desktop when its site goes back. A new field needs a place here, and goBack a rule for it unless it is kept.
var fates = map[string]string{
	// It may have been used up since the backup.
	"voided": "Save Bed",

	// It is about another site's copy, or a time that has run on. It counts for nothing until it has been confirmed.
	"confirmed anew by goBack": "Offsite Deletion Stale",

	// Other sites may know better, and the desktop is held until the review has asked them (N4 to N12).
	"confirmed anew by the review": `Presence Site Epoch Highest Outranks Attempt Standbys User Tokens Generation Earlier Returned Lapsed Predecessor HandedOver
		Trashed StillTrashed Rewound Revival Lineage Resumptions Marks Twins Rivalled Stood Rivals Graves Purged Recovery Stayed Halted
		Unproven Held Lingering Bound Unwitnessed Resumed Later Rumour Idle TwinInUseAt Unmatched UserUnproven Assigned Sole Contested Disowned`,

	// It is about the site's own nodes, whose restart begins a failover that reads them (D3).
	"confirmed anew by a failover": `Host Term Revoked Replicas Stopped Started Joining Leaving Shunned Heir Unlistings Unmarked Crowded Unbootable Overlap Outage Holdup Standstill Doze
		Floor Salvage Leave Listeners Provisional Salvaged Rot Forfeited Doubted Booted BootedAt`,

	// It goes back with the disk, as the runbook says, or it does no harm if it is old.
	"kept": `Name Spec Rebound Overhead Rollback Rooted Former Buried Fed Landed Traced Parting Checkpointed Worth Valued DiskOnly Owed Tell Departed
		Moves Stalls Trips Hints Commute PoweredOff Pin Intended Presumed Unasked Undeleted MoveAllowance HintAllowance
		Uses Bookings Seat RebootDue Came Awaits Passed BookingAllowance RestartAllowance SleepAfter AwakeUntil WokeAt`,
}

func fieldOf(d *Desktop, name string) reflect.Value { return reflect.ValueOf(*d).FieldByName(name) }

func TestEveryFieldOfADesktopHasAFateWhenItsSiteGoesBack(t *testing.T) {
	var classed, fields []string
	for _, names := range fates {
		classed = append(classed, strings.Fields(names)...)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Desktop]()) {
		if !field.Anonymous {
			fields = append(fields, field.Name)
		}
	}
	require.ElementsMatch(t, fields, classed)
}

// beforeRelapse has ann asleep with an off-site copy at b, and bob deleted.
func beforeRelapse(t *testing.T) fixture {
	f := sleeping(t).upgraded()
	f.answer("b")
	f.do(NoteOffsite{[]OffsiteNote{{"ann", f.ann().Epoch, Offsite{Site: "b", At: noon}}}})
	f.create("bob")
	f.do(Trash{Name: "bob", For: time.Hour})
	return f
}

func (f fixture) restart(r Restart) {
	r.Silent = []cluster.Node{"a/3"}
	f.Restart(r, noon)
}

func (f fixture) startRestored() {
	unique := f.Index + 1
	f.commit(batch{By: cluster.Member{Node: "a/1", Incarnation: cluster.Incarnation(unique)}, Daemon: unique, After: f.Nodes["a/1"].Joined, Memory: f.memory, Cold: true, Restored: true})
}

func TestASiteGoesBackAlikeOnEveryKindOfEvidence(t *testing.T) {
	later := Sighting{Name: "cy", ID: "cy0", Site: "a", Epoch: 9}
	for name, evidence := range map[string]func(fixture){
		"an announced restore":                   fixture.startRestored,
		"a restore of the only site":             func(f fixture) { f.Directory.Sites = []cluster.Site{"a"}; f.startRestored() },
		"a recovery that locks nodes out":        func(f fixture) { f.restart(Restart{LockOut: true}) },
		"a recovery from a ledger that is blank": func(f fixture) { f.restart(Restart{Doubtful: true}) },
		"proof after a recovery":                 func(f fixture) { f.restart(Restart{}); f.hear("b", later) },
		"another site's answer":                  func(f fixture) { f.coldStart(); f.hear("b", later) },
		"replicas that are copies":               func(f fixture) { f.coldStart(); require.Error(t, f.try(Assign{Name: "cy", Copied: true})) },
		"a replica that is ahead":                func(f fixture) { f.do(Outdated{Name: "bob", ID: "bob0", Term: store.Term{Epoch: 99}}) },
		"a serial that the ledger does not know": func(f fixture) {
			f.coldStart()
			f.do(Enrol{Site: "b", View: f.Directory.View, Last: true, Review: f.Directory.Review.Round, Kept: Serial{Count: 9}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := beforeRelapse(t)
			was := f.ann()
			evidence(f)
			for field := range strings.FieldsSeq(fates["voided"]) {
				require.False(t, fieldOf(was, field).IsZero(), "%s is not set beforehand", field)
				require.True(t, fieldOf(f.ann(), field).IsZero(), field)
			}
			for field := range strings.FieldsSeq(fates["kept"]) {
				require.Equal(t, fieldOf(was, field).Interface(), fieldOf(f.ann(), field).Interface(), field)
			}
			require.Empty(t, f.ann().Offsite.Site)
			require.True(t, f.Desktop("bob").Deletion.Reprieved())
			require.ElementsMatch(t, without(f.Directory.Sites, "a"), f.Relapses.Owed)
		})
	}
}

func TestAPowerCutIsNoGoingBack(t *testing.T) {
	for _, restart := range []func(fixture){fixture.coldStart, func(f fixture) { f.restart(Restart{}) }} {
		f := beforeRelapse(t)
		restart(f)
		f.answer("b")
		require.True(t, f.ann().Asleep())
		require.EqualValues(t, "b", f.ann().Offsite.Site)
		require.Zero(t, f.Relapses)
	}
}

func TestASleeperThatWasLeavingLosesItsSaveOnceItHasStayed(t *testing.T) {
	f := beforeRelapse(t)
	d := f.ann().clone()
	d.Highest++
	d.Attempt = &Attempt{Epoch: d.Highest, From: d.Host, To: "b/1"}
	f.Desktops["ann"] = d
	f.startRestored()
	require.NotNil(t, f.ann().Save)
	f.do(Close{Name: "ann", Epoch: d.Attempt.Epoch})
	require.Nil(t, f.ann().Save)
}

func TestACopyAtASiteThatWentBackCountsOnlyOnceItIsConfirmed(t *testing.T) {
	f := beforeRelapse(t)
	f.do(NoteRelapse{"c", 1})
	require.EqualValues(t, "b", f.ann().Offsite.Site)
	f.do(NoteRelapse{"b", 1})
	require.Empty(t, f.ann().Offsite.Site)
	f.do(NoteOffsite{[]OffsiteNote{{"ann", f.ann().Epoch, Offsite{Site: "b", At: noon}}}})
	f.do(NoteRelapse{"b", 1})
	require.EqualValues(t, "b", f.ann().Offsite.Site, "a repeat is no news")
}
