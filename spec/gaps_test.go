//go:build external

package spec

import (
	"fmt"
	"testing"
)

const gaps = "gaps.pml"

func TestNoRestoresReviveAToken(t *testing.T) {
	t.Run("two sites", func(t *testing.T) { holds(t, gaps, "") })
	t.Run("three", func(t *testing.T) { holds(t, gaps, "SITES=3 RESTORES=3") })
}

func TestEachRuleForGapsIsNeeded(t *testing.T) {
	for i, name := range []string{
		"any site's answer counts",
		"a site counts once its own restore has been dealt with",
		"a restored site records the others' gaps as they answer",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(gaps))
	}
}
