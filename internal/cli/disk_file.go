package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

const forceRaw = "if it is a raw disk all the same, give --format raw"

// diskFileFlag adds --format to a command that imports a disk. The function opens the file, and says what an import changes of it.
func diskFileFlag(cmd *cobra.Command, openFile func(string, source.Format) (*source.Source, error)) (open func(path string) (*source.Source, error)) {
	format := cmd.Flags().String("format", "", "qcow2, or raw to take the file's bytes as they are, unchecked (default by its content)")
	return func(path string) (*source.Source, error) {
		if f := source.Format(*format); f != source.Detect && f != source.Raw && f != source.Qcow2 {
			return nil, exitf(exitUsage, "--format is raw or qcow2, not %q", f)
		}
		disk, err := openFile(path, source.Format(*format))
		if errors.Is(err, source.ErrNotRaw) {
			return nil, fmt.Errorf("%w (%s)", err, forceRaw)
		} else if err != nil {
			return nil, err
		}
		if disk.Ragged() {
			return nil, errors.Join(exitf(exitRefused, "%s may not be a disk, or is truncated, since it ends inside a sector (%s)", path, forceRaw), disk.Close())
		}
		if doubt := disk.Doubt(); doubt != "" {
			show.Line(cmd.ErrOrStderr(), "%s may not be a disk: %s", path, doubt)
		}
		for _, change := range disk.Changes() {
			show.Line(cmd.ErrOrStderr(), "%s: %s", path, change)
		}
		return disk, nil
	}
}
