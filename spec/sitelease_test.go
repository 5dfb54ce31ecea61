//go:build external

package spec

import (
	"fmt"
	"testing"
)

const siteLease = "sitelease.pml"

func TestTheLeaseBetweenSitesIsSafe(t *testing.T) { holds(t, siteLease, "") }

func TestEachRuleOfTheLeaseBetweenSitesIsNeeded(t *testing.T) {
	for i, name := range []string{
		"any one site's lease is enough",
		"a desktop runs with no lease",
		"only the standby's site waits",
		"a site grants leases to one that it has lost",
		"a lease counts from its answer",
		"a new leader does not wait",
		"no leader waits",
		"a site that starts again has a lease",
		"a restored site grants leases at once",
		"a lost site that is switched off counts only for a lease",
		"a site takes a lease for its own length, whatever was granted",
		"a site waits out the others' leases by its own length",
		"a lease outlasts a site's being switched off",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(siteLease))
	}
}

func TestAFalseWordRunsADesktopTwiceUntilTheFirstContact(t *testing.T) {
	t.Run("twice", counterexample{"a site that is on is said to be off", "LIE=1", "1"}.in(siteLease))
	t.Run("until then", func(t *testing.T) { holds(t, siteLease, "LIE=2") })
	t.Run("by R4", counterexample{"a site runs on though it has heard of its loss", "LIE=2 BREAK=14", "2"}.in(siteLease))
}

const kept = "kept.pml"

func TestALeaseThatIsKeptInAFileEndsInTime(t *testing.T) { holds(t, kept, "") }

func TestEachRuleForKeptLeasesIsNeeded(t *testing.T) {
	for i, name := range []string{
		"a daemon takes the leases of another incarnation",
		"the file has what was left of a lease, and not its end",
		"a machine that is put back with its memory keeps its incarnation",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(kept))
	}
}

const waiver = "waiver.pml"

func TestTrueWordsRunNoDesktopTwice(t *testing.T) { holds(t, waiver, "") }

func TestEachRuleForAWaiverIsNeeded(t *testing.T) {
	for i, name := range []string{
		"the word that no disk was put back waives the lease",
		"a waiver has no end",
		"a waiver outlasts a power cut",
		"a grantor waits only from its last grant",
		"a waiver is longer than the grantor's leases",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(waiver))
	}
	t.Run("a false word", counterexample{"a lost site is said not to be", "LIE=1", "1"}.in(waiver))
}

const sides = "sides.pml"

func TestOnlyOneSideOfACutRunsADesktop(t *testing.T) { holds(t, sides, "") }

func TestEachRuleForTheSidesOfACutIsNeeded(t *testing.T) {
	for i, name := range []string{
		"a lease counts against a site that does not know its grantor",
		"any number of lost sites is waited out",
		"a site counts against lost ones that do not know it",
		"a site stops counting another as soon as it has lost it",
		"a site of an earlier release is waited out",
		"half of the sites outnumber the other half",
		"most sites are counted without those that are off",
		"lost sites are outnumbered without those that are off",
		"a standby's site that is off has passed nothing on",
		"a site goes on once all that it knows of are off",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(sides))
	}
}

func TestTwoSitesThatDeclareEachOtherLostBothGoOn(t *testing.T) {
	counterexample{"each site of two is declared lost at the other", "PAIR=1", "1"}.in(sides)(t)
}
