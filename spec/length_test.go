//go:build external

package spec

import (
	"fmt"
	"testing"
)

const length = "length.pml"

func TestNoChangeOfTheLeasesLengthShortensAWait(t *testing.T) { holds(t, length, "") }

func TestEachRuleForTheLeasesLengthIsNeeded(t *testing.T) {
	for i, name := range []string{
		"a longer lease is granted before the ledger has its length",
		"the ledger's figure falls as soon as the setting does",
		"a lease outlasts a figure that is on its way",
		"a restored site goes by its ledger alone",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(length))
	}
}

const promise = "promise.pml"

func TestNoChangeOfTheLeasesLengthLetsAWaiverOutlastAWait(t *testing.T) { holds(t, promise, "") }

func TestEachRuleForAWaiversLengthIsNeeded(t *testing.T) {
	for i, name := range []string{
		"a waiver lasts for its own site's setting",
		"the ledger's figure falls with no confirmation",
		"a lease that has run out is taken for a promise",
		"an earlier confirmation counts",
		"a restored site forgets its figure once its leases have run out",
		"a figure on its way replaces one that was recalled",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(promise))
	}
}
