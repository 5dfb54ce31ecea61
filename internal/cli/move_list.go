package cli

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/progress"
)

func newMoveListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List moves, and where the time of each went",
		Long: `List moves that are in flight or have ended, the latest first.

A move's time is queued (waiting for its turn on a link), sending, or held by something else.`,
		Example: `  driftdesk move list --in-flight
  driftdesk move list --user alice
  driftdesk move list --late --site downtown --since 6h`,
		Args: takes(),
	}
	q, flags := new(apiv1.ListMovesRequest), cmd.Flags()
	flags.StringVar(&q.Site, "site", "", "only those to or from this `SITE`")
	flags.StringVar(&q.Desktop, "desktop", "", "only those of the desktop with this `NAME`")
	flags.BoolVar(&q.Late, "late", false, "only those that were not on time, or are overdue")
	flags.BoolVar(&q.InFlight, "in-flight", false, "only those that have not ended")
	flags.BoolVar(&q.Slowest, "slowest", false, "put those that took longest first")
	flags.Uint32Var(&q.Limit, "limit", 50, "show the first `N`, up to 10000")
	spanFlags(cmd, &q.Since, &q.Until)
	user, output := userFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		q.User = *user
		answer, err := api.ListMoves(cmd.Context(), q)
		if err != nil {
			return err
		}
		err = output(answer, func(w io.Writer) {
			if len(answer.GetMoves()) == 0 {
				show.Line(w, "No move matches.")
				return
			}
			show.Table(w, moveRows(answer.GetMoves()))
		})
		if answer.GetMore() {
			show.Line(cmd.ErrOrStderr(), "there are more moves: see --limit and --until")
		}
		warnOfTruncation(cmd, answer.GetTruncatedSites())
		if lost := answer.GetLostSites(); len(lost) > 0 {
			show.Line(cmd.ErrOrStderr(), "%s", lostMoves(lost))
		}
		return cmp.Or(err, incomplete(answer.GetUnreachableSites()))
	})
}

var punctualityWords = map[apiv1.Punctuality]string{apiv1.Punctuality_PUNCTUALITY_ON_TIME: "yes", apiv1.Punctuality_PUNCTUALITY_LATE: "no"}

var kindWords = map[apiv1.MoveKind]string{
	apiv1.MoveKind_MOVE_KIND_AHEAD:      "ahead of its user",
	apiv1.MoveKind_MOVE_KIND_CORRECTION: "after a wrong guess",
	apiv1.MoveKind_MOVE_KIND_RETREAT:    "its user had not come",
}

func moveRows(moves []*apiv1.Move) [][]string {
	rows := [][]string{{"REQUESTED", "DESKTOP", "USER", "FROM", "TO", "STATE", "ON TIME", "TOOK", "FREEZE", "SENT", "WHERE THE TIME WENT"}}
	for _, m := range moves {
		story := slices.DeleteFunc([]string{progress.TimeSpent(m.GetTimeSpent()), m.GetReason()}, func(text string) bool { return text == "" })
		if len(story) == 2 && strings.HasSuffix(story[0], story[1]) {
			story = story[:1]
		}
		if words := kindWords[m.GetKind()]; words != "" {
			story = slices.Insert(story, 0, words)
		}
		state := cmp.Or(m.GetState(), apiv1.MoveState_MOVE_STATE_WAITING)
		rows = append(rows, []string{
			show.Time(m.GetRequested()), m.GetDesktop(), m.GetUser(), m.GetFrom(), progress.Destination(m), show.State(state), punctualityWords[m.GetPunctuality()],
			show.Duration(m.GetTook()), show.Duration(m.GetFreeze()), progress.Sent(m), strings.Join(story, "; "),
		})
	}
	return rows
}

func warnOfTruncation(cmd *cobra.Command, sites []string) {
	if len(sites) > 0 {
		show.Line(cmd.ErrOrStderr(), "the history at %s no longer reaches back that far, so the earliest moves are missing", strings.Join(sites, ", "))
	}
}

func lostMoves(sites []string) string {
	return "the moves that ended at " + lostText(sites) + ", are missing"
}

func lostText(sites []string) string {
	return strings.Join(sites, ", ") + either(len(sites) == 1, ", which was", ", which were") + " declared lost"
}
