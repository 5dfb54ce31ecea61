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
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(siteLease))
	}
}

func TestTheLeaseBetweenSitesDoesNotFenceMostOfThem(t *testing.T) {
	counterexample{"most sites are declared lost while they reach each other", "MOST=1", "1"}.in(siteLease)(t)
}
