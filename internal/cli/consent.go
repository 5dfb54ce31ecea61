package cli

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
)

// A consent is what the flags of a command that has a plan accept. With neither plan nor anyPlan, that is the plan last read on this machine.
type consent struct {
	yes     *bool
	plan    string
	anyPlan bool
}

func consentFlags(cmd *cobra.Command) *consent {
	c := &consent{yes: yesFlag(cmd)}
	cmd.Flags().StringVar(&c.plan, "plan", "", "with --yes, act only if the plan has this `ID`, wherever it was read")
	cmd.Flags().BoolVar(&c.anyPlan, "any-plan", false, "with --yes, accept the plan of the moment unread, whatever it gives up")
	cmd.MarkFlagsMutuallyExclusive("plan", "any-plan")
	return c
}

// planID names an order together with all that it gives up.
func planID(order string, risks []string) string {
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(order+"\n"+strings.Join(slices.Sorted(slices.Values(risks)), "\n"))))
}

// errIfOtherPlan refuses a plan whose ID is not the one that was given, if any.
func (c *consent) errIfOtherPlan(id string) error {
	if !*c.yes || c.plan == "" || c.plan == id {
		return nil
	}
	return exitf(exitRefused, "the plan is now %s, and not %s, so nothing was done; run the command without --yes to read it", id, c.plan)
}

func howToGoAhead(plan string) string {
	return "Nothing has changed. Add --yes to go ahead" + either(plan == "", ".", ", or on another machine --yes --plan "+plan)
}

// A planned answer says what an order gives up.
type planned interface {
	GetRisks() []string
}

// heldToPlan makes the call that shows an order's plan, or with --yes the one that carries it out within the risks that have been accepted.
// It returns the plan's ID if it has only been shown.
func heldToPlan[Answer planned](cmd *cobra.Command, api *client.Client, order string, c *consent, call func(confirm bool, accepted []string) (Answer, error)) (answer Answer, id string, err error) {
	r := openReadings(cmd, api)
	var accepted []string
	switch {
	case !*c.yes:
		if answer, err = call(false, nil); err == nil {
			r.put(order, answer.GetRisks()...)
		}
		return answer, planID(order, answer.GetRisks()), err
	case c.anyPlan:
	case c.plan != "":
		if answer, err = call(false, nil); err == nil {
			accepted, err = answer.GetRisks(), c.errIfOtherPlan(planID(order, answer.GetRisks()))
		}
		if err != nil {
			return answer, "", err
		}
	default:
		accepted = r.get(order)
	}
	if len(accepted) == 0 && !c.anyPlan {
		accepted = client.Unread
	}
	answer, err = call(true, accepted)
	if shown := client.PlanShown(err); len(shown) > 0 || err == nil {
		r.put(order, shown...)
	}
	return answer, "", err
}
