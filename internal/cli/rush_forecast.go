package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/lab/forecast"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// lateShown is how many of the late moves are printed without --json.
const lateShown = 20

func newRushForecastCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forecast",
		Short: "Say whether the links can bring the next day's moves on time",
		Long: `Play the next 24 hours on this machine, from each desktop's routine, its standbys and its measured churn.

For each site it gives the expected share on time, the bytes that are due against what its link can carry,
and the rate that would reach 97%. It changes nothing in the cluster.`,
		Example: `  driftdesk rush forecast
  driftdesk rush forecast --link downtown=200 --commuters 1.25
  driftdesk rush forecast --patch 400MB
  driftdesk rush forecast --for 3d --json`,
		Args: takes(),
	}
	q, flags := &apiv1.ForecastRushRequest{LinkMbit: map[string]float64{}}, cmd.Flags()
	flags.Func("for", "look this `TIME` ahead, such as 12h or 3d (default 24h)", func(text string) error {
		var ahead config.Duration
		err := ahead.UnmarshalText([]byte(text))
		q.Ahead = durationpb.New(time.Duration(ahead))
		return err
	})
	flags.Func("link", "suppose that a site's link has another rate, as `SITE=MBIT`; may be repeated", func(text string) error {
		site, rate, ok := strings.Cut(text, "=")
		if !ok {
			return errors.New("give a site and a rate, as in downtown=200")
		}
		var mbit config.Mbit
		err := mbit.UnmarshalText([]byte(rate))
		q.LinkMbit[site] = float64(mbit)
		return err
	})
	flags.Func("patch", "suppose that a patch gives each desktop `SIZE` more to send, between 01:00 and 07:00 next night", func(text string) error {
		var size config.Size
		err := size.UnmarshalText([]byte(text))
		q.PatchBytes = uint64(size)
		return err
	})
	flags.Float64Var(&q.Commuters, "commuters", 1, "suppose that there are `FACTOR` times as many commuters, like today's")
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		if q.GetCommuters() == 0 {
			return exitf(exitUsage, "--commuters must be above 0")
		}
		answer, err := forecast.Service{Cluster: api}.ForecastRush(cmd.Context(), q)
		if err != nil {
			return err
		}
		return cmp.Or(output(answer, func(w io.Writer) { printRushForecast(w, answer) }), incomplete(answer.GetExpected().GetUnreachableSites()))
	})
}

func printRushForecast(w io.Writer, f *apiv1.ForecastRushResponse) {
	r := f.GetExpected()
	total := r.GetTotal()
	rows := [][]string{{"expected", show.Time(r.GetSince()) + " to " + show.Time(r.GetUntil())}, {"on time", "no trip is expected"}}
	if total.OnTimePercent != nil {
		rows[1][1] = fmt.Sprintf("%s: %d of %d should arrive within %s", percent(total.OnTimePercent), total.GetOnTime(), total.GetOnTime()+total.GetLate(), show.Duration(r.GetDueWithin()))
		rows = append(rows, []string{"wait", spreadText(total.GetWait())})
	}
	rows = append(rows, []string{"covers", "links, and cores at sites where past moves have shown their cost; not disks or faults"})
	var ends uint32
	for _, s := range f.GetSites() {
		ends += s.GetLateWithRoom()
	}
	if ends > 0 {
		rows = append(rows, []string{"slow nodes", fmt.Sprintf("%d of the late moves, which their links would carry in time", ends/2)})
	}
	if n := f.GetUnmeasured(); n > 0 {
		rows = append(rows, []string{"guessed", fmt.Sprintf("the churn of %d of the desktops, which has not been measured yet", n)})
	}
	if n := f.GetStranded(); n > 0 {
		rows = append(rows, []string{"cannot travel", fmt.Sprintf("%d of the desktops to %s; those trips are left out", n, lostText(r.GetLostSites()))})
	}
	if closed := f.GetClosedSites(); len(closed) > 0 {
		rows = append(rows, []string{"closed", strings.Join(closed, ", ") + ": no move arrives while a site is drained or its moves are paused, and this forecast supposes that it is open again"})
	}
	if n := f.GetStaying(); n > 0 {
		rows = append(rows, []string{"left out", fmt.Sprintf("%d of the desktops, which are pinned or have no routine that leads anywhere in that time", n)})
	}
	show.Table(w, rows)

	sites := [][]string{{"SITE", "MOVES", "ON TIME", "DUE IN", "DUE OUT", "LINK", fmt.Sprintf("FOR %d%%", forecast.Goal)}}
	for _, s := range f.GetSites() {
		if s.GetMoves() > 0 {
			sites = append(sites, []string{
				s.GetSite(), fmt.Sprint(s.GetMoves()), percent(s.OnTimePercent), demandText(s.GetIn()), demandText(s.GetOut()), ratesText(s.GetInMbit(), s.GetOutMbit()) + " Mbit/s", needText(s),
			})
		}
	}
	show.Section(w, sites)

	late := [][]string{{"LATE", "USER", "FROM", "TO", "LEAVES ABOUT", "WAITS", "TO SEND THEN"}}
	for _, m := range f.GetLate()[:min(len(f.GetLate()), lateShown)] {
		late = append(late, []string{
			m.GetDesktop(), m.GetUser(), m.GetFrom(), m.GetTo(), show.Time(m.GetRequested()),
			either(m.GetEnded() == nil, "over ", "") + show.Duration(m.GetTook()), either(m.GetEnded() == nil, "", show.Bytes(m.GetBytesSent())),
		})
	}
	show.Section(w, late)
	if more := len(f.GetLate()) - lateShown; more > 0 {
		show.Line(w, "and %d more, which --json lists", more)
	}
}

func demandText(d *apiv1.LinkDemand) string {
	if d == nil {
		return ""
	}
	return show.Bytes(d.GetDueBytes()) + " of " + show.Bytes(d.GetRoomBytes())
}

func needText(s *apiv1.SiteForecast) string {
	switch {
	case s.GetOnTimePercent() >= forecast.Goal:
		return "enough"
	case s.GetNeededMbit() == s.GetMbit() && 2*s.GetLateWithRoom() >= s.GetLate():
		return "enough; nodes are slow"
	case s.GetNeededMbit() == s.GetMbit():
		return "enough; other links are short"
	case s.GetNeededMbit() == 0:
		return "no rate is enough"
	}
	return fmt.Sprintf("needs %g Mbit/s", s.GetNeededMbit())
}
