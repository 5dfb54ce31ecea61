package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// recoverAtOnce bounds the desktops that are being rolled back and booted.
const recoverAtOnce = 16

func newDesktopRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [NAME...]",
		Short: "Boot a lost site's desktops from their standbys at other sites",
		Long: `Boot the desktops of sites that were declared lost, each from the latest checkpoint that a standby has of its disk.

A desktop loses its memory, and all that it wrote after the checkpoint. Its disk is as a power cut would have left it then.
Without --yes, the command only says how far each would go back. Without names, it takes them all.
With --yes, it changes nothing if a desktop would lose more than you last read on this machine.

A silent site may still run its desktops. So it must have been declared lost with --switched-off, or its lease must have run out.
--as needs neither. It boots a copy under a new name, and leaves the original as it is. The copy has no user, so no token opens it,
and a virtual machine has no outward network until 'desktop set --outward'.`,
		Example: `  driftdesk desktop recover --site harbor
  driftdesk desktop recover --site harbor --yes
  driftdesk desktop recover alice --as alice-copy --yes
  driftdesk desktop recover alice --discard --yes`,
	}
	site := cmd.Flags().String("site", "", "only the desktops that were lost with this `SITE`")
	from := cmd.Flags().String("from", "", "use only the checkpoints at this `SITE` or node, even if others are later")
	discard := cmd.Flags().Bool("discard", false, "erase the named desktops' standbys and snapshots instead, and free their names")
	as := cmd.Flags().String("as", "", "boot a copy of the one named desktop under this `NAME`, even if its site is only silent")
	otherUser := cmd.Flags().Bool("other-user", false, "also recover a desktop whose checkpoint is from an earlier user's time, and so give their files to the present one")
	cmd.MarkFlagsMutuallyExclusive("other-user", "discard", "as")
	cmd.MarkFlagsMutuallyExclusive("from", "discard")
	cmd.MarkFlagsMutuallyExclusive("as", "discard")
	cmd.MarkFlagsMutuallyExclusive("as", "site")
	given, output := consentFlags(cmd), jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("as", "plan")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, names []string) error {
		if cmd.Flags().Changed("as") {
			return recoverAs(cmd.Context(), api, names, *as, *from, *given.yes, output)
		}
		if *discard && len(names) == 0 {
			return exitf(exitUsage, "--discard needs the names of the desktops")
		}
		list, err := api.ListLostDesktops(cmd.Context(), &apiv1.ListLostDesktopsRequest{Site: *site})
		if err != nil {
			return err
		}
		refusal := list.GetRefusal()
		if refusal != "" && *given.yes {
			return exitf(exitRefused, "%s", refusal)
		} else if refusal != "" {
			show.Line(cmd.ErrOrStderr(), "driftdesk: for now, %s", refusal)
		}
		lost, err := chooseLost(list, names, *from)
		if err != nil {
			return err
		}
		result := &apiv1.Recoveries{UnreachableSites: list.GetUnreachableSites(), Plan: planOf(lost, *discard)}
		for _, d := range lost {
			result.Recoveries = append(result.Recoveries, &apiv1.Recoveries_Recovery{Lost: d})
		}
		read := lostReading{openReadings(cmd, api), *site, *from, len(names) == 0}
		if silent := incomplete(list.GetUnreachableSites()); !*given.yes {
			read.keep(lost)
			return cmp.Or(output(result, func(w io.Writer) { printRecoveryPlan(w, lost, *discard) }), silent)
		} else if silent != nil {
			return fmt.Errorf("nothing has changed, since later copies may be missing (to boot a copy meanwhile, see --as): %w", silent)
		}
		if err := given.errIfOtherPlan(result.GetPlan()); err != nil {
			return err
		} else if worse := read.worse(lost, *discard); len(worse) > 0 && !given.anyPlan && given.plan == "" {
			read.keep(lost)
			return cmp.Or(output(result, func(w io.Writer) { printRecoveryPlan(w, lost, *discard) }),
				exitf(exitRefused, "the plan gives up more of %s than any that was read on this machine, so nothing was done; to accept it as it is now, repeat the command", strings.Join(worse, ", ")))
		}
		failed := recoverAll(cmd.Context(), api, result.GetRecoveries(), *discard, *otherUser)
		read.end(result.GetRecoveries())
		if err := output(result, func(w io.Writer) { printRecoveries(w, result.GetRecoveries()) }); err != nil || failed == 0 {
			return err
		}
		return fmt.Errorf("%d of %d desktops were not %s", failed, len(lost), either(*discard, "discarded", "recovered"))
	})
}

// chooseLost returns the named desktops, or all, with only the checkpoints that are at the given site or node.
func chooseLost(list *apiv1.ListLostDesktopsResponse, names []string, from string) ([]*apiv1.LostDesktop, error) {
	if len(list.GetLostSites()) == 0 {
		return nil, exitf(exitRefused, "no site has been declared lost; if one is silent, %s; for a desktop that has lost all its replicas, see 'driftdesk site recover'", recovery.Ways("SITE", recovery.DeclareAndWait))
	}
	lost := slices.DeleteFunc(list.GetDesktops(), func(d *apiv1.LostDesktop) bool { return len(names) > 0 && !slices.Contains(names, d.GetName()) })
	for _, name := range names {
		if !slices.ContainsFunc(lost, func(d *apiv1.LostDesktop) bool { return d.GetName() == name }) {
			return nil, cmp.Or(incomplete(list.GetUnreachableSites()), exitf(exitRefused, "no lost desktop is named %q: 'driftdesk desktop recover' lists them", name))
		}
	}
	return lost, keepFrom(lost, from)
}

// keepFrom drops the checkpoints that are not at the given site or node, if there is one.
func keepFrom(lost []*apiv1.LostDesktop, from string) error {
	kept := func(d *apiv1.LostDesktop) bool { return bestCheckpoint(d) != nil }
	recoverable := slices.ContainsFunc(lost, kept)
	for _, d := range lost {
		d.Checkpoints = slices.DeleteFunc(d.Checkpoints, func(c *apiv1.Checkpoint) bool {
			return from != "" && from != c.GetNode() && cluster.Site(from) != cluster.Node(c.GetNode()).Site()
		})
	}
	if recoverable && !slices.ContainsFunc(lost, kept) {
		return exitf(exitRefused, "%q has no checkpoint of these desktops, and others do: leave --from out to see which", from)
	}
	return nil
}

func recoverAll(ctx context.Context, api *client.Client, all []*apiv1.Recoveries_Recovery, discard, otherUser bool) (failed int) {
	var calls errgroup.Group
	calls.SetLimit(recoverAtOnce)
	for _, r := range all {
		calls.Go(func() error {
			answer, err := api.RecoverDesktop(ctx, &apiv1.RecoverDesktopRequest{Desktop: r.GetLost(), Discard: discard, OtherUser: otherUser})
			if r.Desktop, r.Discarded = answer.GetDesktop(), discard && err == nil; err != nil {
				r.Error = client.Message(err)
			}
			return nil
		})
	}
	_ = calls.Wait() // each has its own error
	return len(slices.DeleteFunc(slices.Clone(all), func(r *apiv1.Recoveries_Recovery) bool { return r.GetError() == "" }))
}

func printLostDesktops(w io.Writer, desktops []*apiv1.LostDesktop) {
	rows := [][]string{{"DESKTOP", "USER", "LOST WITH", "STANDBYS", "CHECKPOINT ON", "LOSES WRITES SINCE", "AGE"}}
	for _, d := range desktops {
		c, user, since := bestCheckpoint(d), "(unknown)", "all: no checkpoint"
		if c != nil {
			user = c.GetUser()
			since = show.Time(c.GetAsOf()) + either(comesBackDeleted(d), " (deleted since)", "") + either(d.GetLacksLayers(), " (no node has its layers)", "")
		}
		rows = append(rows, []string{d.GetName(), user, d.GetSite(), strings.Join(d.GetStandbySites(), " "), c.GetNode(), since, age(c.GetAsOf())})
	}
	show.Table(w, rows)
}

func comesBackDeleted(d *apiv1.LostDesktop) bool {
	return bestCheckpoint(d).GetDeleted() || bestCheckpoint(d).GetEpoch() < d.GetDeletedEpoch()
}

func bestCheckpoint(d *apiv1.LostDesktop) *apiv1.Checkpoint {
	if len(d.GetCheckpoints()) == 0 {
		return nil
	}
	return d.GetCheckpoints()[0]
}

// age is empty for a time that is not set.
func age(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return max(time.Since(t.AsTime()), 0).Round(time.Second).String()
}

func printRecoveryPlan(w io.Writer, lost []*apiv1.LostDesktop, discard bool) {
	if len(lost) == 0 {
		show.Line(w, "No lost desktop is left.")
		return
	}
	printLostDesktops(w, lost)
	able := slices.DeleteFunc(slices.Clone(lost), func(d *apiv1.LostDesktop) bool { return bestCheckpoint(d) == nil || d.GetLacksLayers() })
	if show.Line(w, ""); discard {
		show.Line(w, "Every standby and snapshot of these would be erased, for good.")
	} else {
		show.Line(w, "%d of %d can be recovered. Each loses its memory, and what it wrote since the time shown.", len(able), len(lost))
	}
	printLaterSnapshots(w, lost, either(discard, cloneAdvice, rollbackAdvice))
	for _, d := range lost {
		if c := bestCheckpoint(d); c.GetEarlierUser() != "" && !discard {
			show.Line(w, "%s goes back to before it was given to %s, and then has the files of its earlier user %s. That takes --other-user.", d.GetName(), c.GetUser(), c.GetEarlierUser())
		}
		if d.GetSnapshot() != nil && discard {
			show.Line(w, "%s has snapshots, of which the latest is %s: see 'driftdesk snapshot list %[1]s'.", d.GetName(), d.GetSnapshot().GetName())
		}
		if nodes := d.GetUnheardNodes(); len(nodes) > 0 {
			show.Line(w, "%s may have a later checkpoint or snapshot on %s, which did not answer.", d.GetName(), strings.Join(nodes, ", "))
		}
		if nodes := d.GetAsideNodes(); len(nodes) > 0 {
			show.Line(w, "%s has a disk set aside on %s, which may be later: see 'driftdesk node export'.%s", d.GetName(), strings.Join(nodes, ", "),
				either(discard, " It cannot be discarded until those folders are gone.", ""))
		}
	}
	show.Line(w, "%s", howToGoAhead(planOf(lost, discard)))
}

func printRecoveries(w io.Writer, all []*apiv1.Recoveries_Recovery) {
	rows := [][]string{{"DESKTOP", "STATE", "HOST", "LOST WRITES SINCE", "NOTE"}}
	for _, r := range all {
		row := []string{r.GetLost().GetName(), either(r.GetDiscarded(), "discarded", "lost"), "", "", r.GetError()}
		if d := r.GetDesktop(); d != nil {
			row[1], row[2], row[3] = show.State(d.GetState()), d.GetHost(), show.Time(bestCheckpoint(r.GetLost()).GetAsOf())
			switch {
			case comesBackDeleted(r.GetLost()):
				row[1], row[4] = "deleted", "it had been deleted, and no token opens it: see 'driftdesk desktop restore'"
			case d.GetUser() == "" && bestCheckpoint(r.GetLost()).GetUser() != "":
				row[4] = "it belongs to nobody, since its user may have left: see 'driftdesk desktop assign'"
			case bestCheckpoint(r.GetLost()).GetEarlierUser() != "":
				row[4] = "it has the files of its earlier user " + bestCheckpoint(r.GetLost()).GetEarlierUser()
			case d.GetState() == apiv1.DesktopState_DESKTOP_STATE_STOPPED:
				row[4] = "it was stopped, or its host lacks the memory: see 'driftdesk desktop start'"
			}
		}
		rows = append(rows, row)
	}
	show.Table(w, rows)
	for _, r := range all {
		if !r.GetDiscarded() {
			printLaterSnapshots(w, []*apiv1.LostDesktop{r.GetLost()}, rollbackAdvice)
		}
	}
}

// These take the names of a desktop and its snapshot.
const (
	rollbackAdvice = "To get them back once it is recovered: driftdesk snapshot rollback %s %s"
	cloneAdvice    = "To boot a copy that has them: driftdesk snapshot clone %s %s NEW"
)

// printLaterSnapshots names those that have writes which a desktop's best checkpoint lacks.
func printLaterSnapshots(w io.Writer, lost []*apiv1.LostDesktop, advice string) {
	for _, d := range lost {
		if c, snap := bestCheckpoint(d), d.GetSnapshot(); snap != nil && (c == nil || c.GetBehindSnapshot()) {
			show.Line(w, "%s has a later snapshot, with its writes up to %s. %s", d.GetName(), show.Time(snap.GetTaken()), fmt.Sprintf(either(c == nil, cloneAdvice, advice), d.GetName(), snap.GetName()))
		}
	}
}
