package cli

import (
	"cmp"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newImageVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify [NAME]",
		Short: "Check every block of the nodes' layers, and repair rot",
		Long: `Have each node read every block of an image's layers, or of all its layers, and repair
what is wrong from another node. It fetches no layer that a node does not have.

The exit code is 1 if a copy is left damaged, or if no node has a layer of an image that a site lists.`,
		Example: "  driftdesk image verify office\n  driftdesk image verify --site harbor",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return nil
			}
			return takes("NAME")(cmd, args)
		},
	}
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.VerifyImage(cmd.Context(), &apiv1.VerifyImageRequest{Name: cmp.Or(args...), Site: *site})
		if err != nil {
			return err
		}
		counts := map[apiv1.LayerState]int{}
		for _, check := range answer.GetChecks() {
			counts[check.GetState()]++
		}
		var damaged error
		if bad := counts[apiv1.LayerState_LAYER_STATE_BAD]; bad > 0 {
			damaged = exitf(exitFailed, "%d of the copies could not be repaired; if no node has a good one, import the same disk again", bad)
		}
		var missing []string
		for _, image := range answer.GetMissing() {
			missing = append(missing, image.GetName()+" at "+image.GetSite())
		}
		if len(missing) > 0 {
			damaged = cmp.Or(damaged, exitf(exitFailed, "no node that answers has all the layers of %s; import the same disk again", strings.Join(missing, ", ")))
		}
		return cmp.Or(output(answer, func(w io.Writer) { printChecks(w, answer.GetChecks(), counts) }), damaged, incomplete(answer.GetUnreachable()))
	})
}

func printChecks(w io.Writer, checks []*apiv1.LayerCheck, counts map[apiv1.LayerState]int) {
	var read uint64
	rows := [][]string{{"NODE", "LAYER", "STATE", "PROBLEM"}}
	for _, check := range checks {
		if read += check.GetSizeBytes(); check.GetProblem() != "" {
			state := either(check.GetState() == apiv1.LayerState_LAYER_STATE_BAD, "bad", "repaired")
			rows = append(rows, []string{check.GetNode(), shortLayers(check.GetLayer()), state, check.GetProblem()})
		}
	}
	show.Line(w, "read %s of layers: %d good, %d repaired, %d bad, %d absent", show.Bytes(read),
		counts[apiv1.LayerState_LAYER_STATE_GOOD], counts[apiv1.LayerState_LAYER_STATE_REPAIRED],
		counts[apiv1.LayerState_LAYER_STATE_BAD], counts[apiv1.LayerState_LAYER_STATE_ABSENT])
	show.Section(w, rows)
}
