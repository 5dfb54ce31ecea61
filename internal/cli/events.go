package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newEventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show who changed what, and what came of it",
		Long: `Show the latest events of every site, oldest first.

Each site keeps its own. If one cannot be reached or has no quorum, the rest is printed, and the exit code is 4.`,
		Example: `  driftdesk events --subject alice
  driftdesk events --by ada --since 24h
  driftdesk events --action move.failed --site harbor --json`,
		Args: takes(),
	}
	q, flags := new(apiv1.ListEventsRequest), cmd.Flags()
	flags.StringVar(&q.Subject, "subject", "", "only those about this `DESKTOP`, node, site, image, user or operator")
	flags.StringVar(&q.By, "by", "", "only what this operator or `USER` asked for")
	flags.StringVar(&q.Action, "action", "", "only this `ACTION`, such as move.arrived, or its first word")
	flags.StringVar(&q.Query, "search", "", "only those that have each of these `WORDS` somewhere, in any case")
	flags.Uint32Var(&q.Limit, "limit", 50, "show the latest `N`, up to 10000")
	spanFlags(cmd, &q.Since, &q.Until)
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		q.Site = *site
		answer, err := api.ListEvents(cmd.Context(), q)
		if err != nil {
			return err
		}
		err = output(answer, func(w io.Writer) { printEvents(w, answer.GetEvents()) })
		if answer.GetMore() {
			show.Line(cmd.ErrOrStderr(), "there are earlier events: see --limit and --until")
		}
		var stale error
		if sites := answer.GetStaleSites(); len(sites) > 0 {
			stale = exitf(exitUnreachable, "no quorum at %s, so the latest events there may be missing", strings.Join(sites, ", "))
		}
		return cmp.Or(err, errors.Join(incomplete(answer.GetUnreachableSites()), stale))
	})
}

// spanFlags adds --since and --until to cmd.
func spanFlags(cmd *cobra.Command, since, until **timestamppb.Timestamp) {
	cmd.Flags().Func("since", "only from this `TIME` on: an age such as 2h, a time today such as 07:30, a date, or RFC 3339", moment(since))
	cmd.Flags().Func("until", "only before this `TIME`", moment(until))
}

// moment returns a flag's parser for a time. One that names no zone is local.
func moment(into **timestamppb.Timestamp) func(string) error {
	return func(text string) error {
		if age := config.Duration(0); age.UnmarshalText([]byte(text)) == nil {
			*into = timestamppb.New(time.Now().Add(-time.Duration(age)))
			return nil
		}
		if !strings.Contains(text, "-") {
			text = time.Now().Format(time.DateOnly) + " " + text
		}
		for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", time.DateOnly} {
			if t, err := time.ParseInLocation(layout, text, time.Local); err == nil {
				*into = timestamppb.New(t)
				return nil
			}
		}
		return errors.New("give an age such as 90m or 2d, or a time such as 07:30, 2027-01-31 or 2027-01-31T08:00:00Z")
	}
}

func printEvents(w io.Writer, events []*apiv1.Event) {
	rows := [][]string{{"TIME", "SITE", "BY", "ACTION", "SUBJECT", "DETAIL"}}
	for _, e := range events {
		detail := e.GetDetail()
		if e.GetLength() != nil {
			detail += ", after " + show.Duration(e.GetLength())
		}
		if e.GetFreeze() != nil {
			detail += ", freeze " + show.Duration(e.GetFreeze())
		}
		if e.GetBytesSent() > 0 {
			detail += fmt.Sprintf(", %s sent", show.Bytes(e.GetBytesSent()))
		}
		by := either(e.GetByUser(), "user ", "") + cmp.Or(e.GetBy(), "(cluster)")
		rows = append(rows, []string{show.Time(e.GetTime()), e.GetSite(), by, e.GetAction(), e.GetSubject(), detail})
	}
	show.Table(w, rows)
}
