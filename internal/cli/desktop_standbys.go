package cli

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newDesktopStandbysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "standbys NAME",
		Short:   "List a desktop's standbys, and how far back its disk would go if its site were lost",
		Example: "  driftdesk desktop standbys alice",
		Args:    takes("NAME"),
	}
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		list, err := api.ListStandbys(cmd.Context(), &apiv1.ListStandbysRequest{Name: args[0]})
		if err != nil {
			return err
		}
		var silent []string
		rows := [][]string{{"SITE", "KEEPER", "LACKS", "CHECKPOINT", "AGE", "NOTE"}}
		for _, s := range list.GetStandbys() {
			if s.GetError() != "" {
				silent = append(silent, s.GetSite())
			}
			lacks := either(s.GetCompared() == nil, "", show.Bytes(s.GetBytesBehind()))
			rows = append(rows, []string{s.GetSite(), s.GetKeeper(), lacks, show.Time(s.GetDiskAsOf()), age(s.GetDiskAsOf()), cmp.Or(s.GetError(), s.GetObstacle())})
		}
		return cmp.Or(output(list, func(w io.Writer) { show.Table(w, rows) }), incomplete(silent))
	})
}
