package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

const drainLookEvery = 500 * time.Millisecond

func newNodeDrainCommand() *cobra.Command {
	return drainCommand("node", new([]string), &cobra.Command{
		Use:   "drain NODE",
		Short: "Empty a node by live moves inside its site",
		Long: `Move a node's desktops to the other nodes of its site, and give it no new ones until 'node undrain'.
It keeps its replicas. No desktop reboots: one that cannot move stays, and the drain says why.

The order is durable. Ctrl-C stops only the watching, and running it again shows how far it has come.`,
		Example: `  driftdesk node drain harbor/n2
  driftdesk node drain harbor/n2 --detach --json`,
	})
}

func newSiteDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain SITE",
		Short: "Empty a site by live moves to other sites",
		Long: `Move a site's desktops to other sites, and take no new desktops, standbys or moves there until 'site undrain'.
Each desktop goes where it was likeliest to go next. No desktop reboots: one that is pinned or cannot move
stays, and the drain says why.

The order is durable. Ctrl-C stops only the watching, and running it again shows how far it has come.`,
		Example: `  driftdesk site drain harbor
  driftdesk site drain harbor --to downtown,airport`,
	}
	return drainCommand("site", cmd.Flags().StringSlice("to", nil, "the `SITES` that desktops may go to (default all that answer and are not drained)"), cmd)
}

func drainCommand(kind string, to *[]string, cmd *cobra.Command) *cobra.Command {
	cmd.Args = takesTarget(kind)
	detach, output := cmd.Flags().Bool("detach", false, "print how things stand once the order is durable, and return"), jsonFlag(cmd)
	patience := waitFlowsFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.StartDrain(cmd.Context(), &apiv1.StartDrainRequest{Target: args[0], To: *to})
		drain := answer.GetDrain()
		if err == nil && !*detach {
			drain, err = followDrain(cmd, api, kind, drain, *patience)
		}
		if err != nil {
			return err
		}
		return output(drain, func(w io.Writer) { fmt.Fprint(w, drainText(drain)) })
	})
}

func newUndrainCommand(kind string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "undrain " + strings.ToUpper(kind),
		Short:   "Let a " + kind + " take desktops again",
		Long:    "Take back the drain of a " + kind + ", and cancel its moves. Desktops that have left stay where they are.",
		Example: "  driftdesk " + kind + " undrain " + either(kind == "node", "harbor/n2", "harbor"),
		Args:    takesTarget(kind),
	}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		_, err := api.EndDrain(cmd.Context(), &apiv1.EndDrainRequest{Target: args[0]})
		if err == nil {
			show.Line(cmd.OutOrStdout(), "%s is no longer drained", args[0])
		}
		return err
	})
}

func newNodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Empty a node, and take it out of the cluster for good",
		Long: `Drain a node, move its replicas, standbys and ledger seat to other nodes, and then lock it out for good.
Its site must be left with three nodes.

Until the lock-out, 'node undrain' takes it back. If the command is interrupted the emptying goes on,
but the lock-out needs an operator: run the command again.`,
		Example: "  driftdesk node remove harbor/n4 --yes",
		Args:    takesTarget("node"),
	}
	yes, patience := yesFlag(cmd), waitFlowsFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if !*yes {
			printConsequences(cmd.OutOrStdout(), "Removing "+args[0], []string{
				"its desktops, replicas, standbys and ledger seat go to other nodes of its site",
				"outward connections that guests opened there are reset, unless they end within --wait-flows",
				"it is then locked out, and can never join again under that name",
			}, false, "")
			return nil
		}
		answer, err := api.StartDrain(cmd.Context(), &apiv1.StartDrainRequest{Target: args[0], Removing: true})
		if err != nil {
			return err
		}
		drain, err := followDrain(cmd, api, "node", answer.GetDrain(), *patience)
		if err != nil {
			return err
		}
		expel := &apiv1.ExpelNodeRequest{Node: args[0], OnlyIfEmptied: answer.GetDrain().GetRemoving()} // a lost node has no drain
		if _, err := api.ExpelNode(cmd.Context(), expel); err != nil {
			return fmt.Errorf("%s is empty, but is not locked out: %w", args[0], err)
		}
		show.Line(cmd.OutOrStdout(), "%s has been removed", args[0])
		if drain.GetFlows() > 0 {
			show.Line(cmd.OutOrStdout(), "that ends %d of guests' outward flows", drain.GetFlows())
		}
		return nil
	})
}

// takesTarget keeps a slip of one word from draining a whole site in place of a node.
func takesTarget(kind string) cobra.PositionalArgs {
	return cobra.MatchAll(takes(strings.ToUpper(kind)), func(_ *cobra.Command, args []string) error {
		if strings.Contains(args[0], "/") != (kind == "node") {
			return fmt.Errorf("%q is not a %s: a node is written SITE/NAME, and a site has no slash", args[0], kind)
		}
		return nil
	})
}

func waitFlowsFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("wait-flows", 0, "once it is empty, wait up to this `DURATION` for the outward flows that guests opened there to end")
}

// followDrain prints a drain whenever it has changed, and returns it once it is done, and its flows have ended or outlasted the patience.
func followDrain(cmd *cobra.Command, api *client.Client, kind string, drain *apiv1.Drain, patience time.Duration) (*apiv1.Drain, error) {
	emptied := time.Now()
	over := func() bool {
		if !drain.GetDone() {
			emptied = time.Now()
		}
		return drain.GetDone() && (drain.GetFlows() == 0 && !drain.GetFlowsUnknown() || time.Since(emptied) >= patience)
	}
	target, removing, shown := drain.GetTarget(), drain.GetRemoving(), ""
	for text := drainText(drain); !over(); {
		if text != shown {
			fmt.Fprint(cmd.ErrOrStderr(), text)
		}
		_ = clock.Sleep(cmd.Context(), drainLookEvery) // an interrupt is reported below
		answer, err := api.ListDrains(cmd.Context(), &apiv1.ListDrainsRequest{Site: string(cluster.Node(target).Site())})
		i := slices.IndexFunc(answer.GetDrains(), func(d *apiv1.Drain) bool { return d.GetTarget() == target })
		switch shown = text; {
		case cmd.Context().Err() != nil:
			return nil, exitf(exitInterrupted, "stopped watching, but the drain goes on; to take it back, run: driftdesk %s undrain %s", kind, target)
		case err != nil:
			return nil, fmt.Errorf("%w; the drain goes on", err)
		case len(answer.GetUnreachableSites()) > 0:
			text = fmt.Sprintf("%s: its site does not answer\n", show.Safe(target))
		case i < 0 || removing && !answer.GetDrains()[i].GetRemoving():
			return nil, exitf(exitFailed, "the drain of %s was taken back", target)
		default:
			drain = answer.GetDrains()[i]
			text = drainText(drain)
		}
	}
	return drain, nil
}

func drainText(d *apiv1.Drain) string {
	var text strings.Builder
	if d.GetDone() {
		show.Line(&text, "%s is empty", d.GetTarget())
	} else {
		left := fmt.Sprintf("%d of %d desktops left, %d moving", d.GetDesktops(), max(d.GetDesktops(), d.GetDesktopsAtStart()), d.GetMoving())
		if d.GetRemoving() {
			left += fmt.Sprintf("; %d replicas, %d standbys%s", d.GetReplicas(), d.GetStandbys(), either(d.GetSeat(), ", its ledger seat", ""))
		}
		show.Line(&text, "%s: %s", d.GetTarget(), left)
	}
	for _, obstacle := range d.GetObstacles() {
		show.Line(&text, "  waiting: %s", obstacle)
	}
	for _, caution := range d.GetCautions() {
		show.Line(&text, "  caution: %s", caution)
	}
	return text.String()
}
