package cli

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

// callsAtOnce bounds a command that makes a call for each of many desktops.
const callsAtOnce = 16

func ignoreFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("ignore", nil, "the `HEADING` of a column to pass over; may be given more than once")
}

func readSheet(cmd *cobra.Command, path string, options sheet.Options) ([]sheet.Row, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	rows, err := sheet.Read(f, options)
	if err != nil {
		return nil, refuseSheet(cmd, path, err)
	}
	return rows, nil
}

// refuseSheet prints each of a sheet's faults on a line of its own.
func refuseSheet(cmd *cobra.Command, path string, faults error) error {
	for fault := range strings.SplitSeq(faults.Error(), "\n") {
		show.Line(cmd.ErrOrStderr(), "%s: %s", path, fault)
	}
	return exitf(exitRefused, "nothing was changed")
}

// A rowJob is the work that one row of a sheet asks for. Once it is done, its subject has had the effect.
type rowJob struct {
	row             sheet.Row
	subject, effect string
	do              func() error
}

// runRows goes on past a row that fails, and returns the first such error. It ends with a count of each effect.
func runRows(cmd *cobra.Command, jobs []rowJob, effects ...string) error {
	var mu sync.Mutex // guards the output and the counts
	done, left := map[string]int{}, len(jobs)
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for _, job := range jobs {
		calls.Go(func() error {
			err := job.do()
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				done[job.effect]++
				left--
				show.Line(cmd.OutOrStdout(), "%s is %s", job.subject, job.effect)
			} else if err = job.row.Errorf("%w", err); cmd.Context().Err() == nil {
				show.Line(cmd.ErrOrStderr(), "%v", err)
			}
			return err
		})
	}
	err := calls.Wait()
	var counts []string
	for _, effect := range effects {
		counts = append(counts, fmt.Sprint(done[effect], " ", effect))
	}
	show.Line(cmd.OutOrStdout(), "%s", strings.Join(counts, ", "))
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%d of %d rows are left for another run, such as %w", left, len(jobs), err)
	if client.Refused(err) { // a refusal would say that nothing has changed
		return exitf(exitFailed, "%w", err)
	}
	return err
}
