//go:build external

package spec

import "testing"

// The claims are C7, that no last copy goes unasked, C6, that what was deleted is recovered as deleted, and C9, that nothing is set aside without cause.
const setback = "setback.pml"

func TestASetbackReplacesNoLaterCheckpoint(t *testing.T) { holds(t, setback, "") }

func TestEachRuleOfASetbackIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, setback, []counterexample{
		{"a failover after a restart begins no branch", "", "7"},
		{"branches are counted", "", "7"},
		{"a fork leaves the earlier branch points as they were", "", "7"},
		{"only the latest branch point is kept", "", "9"},
		{"a checkpoint brings no lineage", "", "7"},
		{"a checkpoint has the host's own position", "", "9"},
		{"an arrival or an eviction brings no lineage", "", "7"},
		{"a deletion brings no lineage", "", "7"},
		{"a deletion is sent before the failover has ended", "", "7"},
		{"the registrar is not told of a deletion", "", "6"},
	})
}

// The claims are C6, that a deletion which was confirmed outlives its site, C7, that it takes neither the off-site copy
// nor one from after a restore, and C9, that such a one is not recovered as deleted.
const deletion = "deletion.pml"

func TestADeletionSparesTheOffsiteCopyAndOutlivesItsSite(t *testing.T) { holds(t, deletion, "") }

func TestEachRuleOfADeletionIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, deletion, []counterexample{
		{"a sighting carries no deletion", "", "6"},
		{"a purge spares no disk", "", "7"},
		{"a late purge takes what came after a restore", "", "7"},
		{"a recovery goes by one site's sighting", "", "6"},
		{"a grant brings no deletion", "", "6"},
		{"a checkpoint does not say that its desktop was deleted", "", "6"},
		{"any deletion counts, however old", "", "9"},
	})
}

// The claim is C3, that the copy which is chosen has all that was acknowledged since the restore.
const stray = "stray.pml"

func TestALedgerThatARestoreUndidIsPassedOver(t *testing.T) { holds(t, stray, "") }

func TestAReplicaThatARestoreUndidIsPassedOver(t *testing.T) { holds(t, stray, "DISK=1") }

func TestAnOldLedgerPassesOverNoTrueReplica(t *testing.T) { holds(t, stray, "DISK=2") }

func TestEachRuleAboutStraysIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, stray, []counterexample{
		{"a start of the whole site begins no branch", "", "3"},
		{"branches are counted", "", "3"},
		{"the later branch does not win a tie", "", "3"},
		{"a failover goes by positions alone", "DISK=1", "3"},
		{"a stray counts as empty whatever the others are", "DISK=2", "3"},
		{"a restored replica counts against a stray", "DISK=2", "3"},
		{"an empty replica counts against a stray", "DISK=2", "3"},
	})
}
