package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// forecastMove is "move --dry-run". It fails as the move would, if that would be refused.
func forecastMove(cmd *cobra.Command, api *client.Client, name, to string, output printer) error {
	f, err := api.ForecastMove(cmd.Context(), &apiv1.ForecastMoveRequest{Name: name, To: to})
	if err != nil {
		return err
	}
	if f.GetRefusal() != "" {
		return cmp.Or(output(f, func(io.Writer) {}), exitf(exitRefused, "a move of %s to %s would be refused: %s", name, to, f.GetRefusal()))
	}
	return output(f, func(w io.Writer) {
		if f.GetAlreadyThere() {
			show.Line(w, "%s is already at %s", name, to)
			return
		}
		if f.GetDuration() == nil {
			show.Line(w, "A move of %s to %s would wait: %s. There are no figures until then.", name, to, f.GetWait())
			return
		}
		rows := [][]string{
			{"host", f.GetHost()},
			{"lacking there", show.Bytes(f.GetLackingBytes()) + " of " + show.Bytes(f.GetStateBytes())},
			{"to send", show.Bytes(f.GetBytes())},
		}
		if f.GetLayerBytes() > 0 {
			rows = append(rows, []string{"layers to fetch", show.Bytes(f.GetLayerBytes())})
		}
		rows = append(rows,
			[]string{"changing", show.Bytes(f.GetDirtyBytesPerSecond()) + "/s, on a link of " + show.Bytes(f.GetLinkBytesPerSecond()) + "/s"},
			[]string{"time", show.Duration(f.GetDuration())},
		)
		if queued := show.Duration(f.GetQueued()); f.GetMovesAhead() > 0 {
			rows = append(rows, []string{"of which queued", fmt.Sprintf("%s, at place %d on the link", queued, f.GetMovesAhead()+1)})
		} else if f.GetQueued().AsDuration() > 0 {
			rows = append(rows, []string{"of which queued", queued + ", behind copying ahead, since it would be late anyway"})
		}
		rows = append(rows, []string{"freeze", show.Duration(f.GetFreeze())})
		if f.GetWait() != "" {
			rows = append(rows, []string{"would wait", f.GetWait()})
		}
		show.Line(w, "Forecast for a move of %s to %s. Nothing has changed.", name, to)
		show.Table(w, rows)
	})
}
