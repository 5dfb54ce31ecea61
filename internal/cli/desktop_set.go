package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newDesktopSetCommand() *cobra.Command {
	var cmd *cobra.Command
	var memory, disk string
	var cpus uint32
	var processor, keyFile, userData string
	var outward bool
	size := func(flag, text string) (uint64, error) {
		if !cmd.Flags().Changed(flag) {
			return 0, nil
		}
		size, err := config.ParseMemory(text)
		if err != nil {
			return 0, exitf(exitUsage, "--%s: %w", flag, err)
		}
		return uint64(size), nil
	}
	var sleepAfter *durationpb.Duration
	plain := func(w io.Writer, d *apiv1.Desktop) {
		if sleepAfter != nil {
			portable.PrintSleepAfter(w, d)
		} else {
			printHardware(w, d)
		}
	}
	cmd = desktopCommand("set", "Change a stopped desktop's memory, CPUs or outward network, grow its disk, or say when it sleeps", plain,
		func(ctx context.Context, api *client.Client, name string) (_ desktopAnswer, err error) {
			if sleepAfter != nil {
				return api.SetSleepAfter(ctx, &apiv1.SetSleepAfterRequest{Name: name, After: sleepAfter})
			}
			request := &apiv1.SetHardwareRequest{Name: name, Cpus: cpus, Processor: processor}
			if cpus == 0 && cmd.Flags().Changed("cpus") {
				return nil, exitf(exitUsage, "--cpus must be 1 or more")
			}
			if cmd.Flags().Changed("outward") {
				request.Outward = &outward
			}
			if request.SshKeys, err = fileFlag(cmd, "ssh-key", keyFile, func(path string) (string, error) {
				keys, err := readSSHKeys(path)
				return strings.Join(keys, "\n"), err
			}); err != nil {
				return nil, err
			}
			if request.UserData, err = fileFlag(cmd, "user-data", userData, readUserData); err != nil {
				return nil, err
			}
			if request.MemoryBytes, err = size("memory", memory); err != nil {
				return nil, err
			}
			if request.DiskBytes, err = size("disk", disk); err != nil {
				return nil, err
			}
			return api.SetHardware(ctx, request)
		})
	cmd.Long = `Change a stopped desktop's memory, CPUs or outward network, or grow its disk. It keeps its data, its user, its tokens and its commute.

A disk never shrinks. The new space reads as zeros, and cloud-init grows the root file system into it at the next boot.

New SSH keys or user data are for its present user alone. At the next boot cloud-init sets the guest up anew with them, which gives it new host keys.

--sleep-after is given alone, and needs no stop.`
	cmd.Example = "  driftdesk desktop set alice --memory 4GiB --cpus 4 --disk 60GiB\n  driftdesk desktop set alice --sleep-after 30m"
	cmd.Flags().StringVar(&memory, "memory", "", "the new `SIZE` of its memory")
	cmd.Flags().StringVar(&disk, "disk", "", "the new `SIZE` of its disk")
	cmd.Flags().Uint32Var(&cpus, "cpus", 0, "a qemu guest's new `NUMBER` of processors")
	cmd.Flags().StringVar(&processor, "processor", "", "a qemu guest's new `LEVEL` of processor: x86-64-v2 or x86-64-v3")
	cmd.Flags().BoolVar(&outward, "outward", false, "let a qemu guest connect outwards, or with --outward=false stop that")
	cmd.Flags().StringVar(&keyFile, "ssh-key", "", "a `FILE` of a qemu guest's new public SSH keys, or \"\" for none")
	cmd.Flags().StringVar(&userData, "user-data", "", "a `FILE` of a qemu guest's new user data, or \"\" for none")
	sleepAfterFlag(cmd, &sleepAfter, "")
	hardware := []string{"memory", "disk", "cpus", "processor", "outward", "ssh-key", "user-data"}
	for _, flag := range hardware {
		cmd.MarkFlagsMutuallyExclusive(flag, "sleep-after")
	}
	cmd.MarkFlagsOneRequired(append(hardware, "sleep-after")...)
	return cmd
}

// fileFlag returns nil for a flag that was not given, and an empty text for one that names no file.
func fileFlag(cmd *cobra.Command, flag, path string, read func(path string) (string, error)) (*string, error) {
	if !cmd.Flags().Changed(flag) {
		return nil, nil
	} else if path == "" {
		return new(""), nil
	}
	text, err := read(path)
	if err != nil {
		return nil, exitf(exitUsage, "--%s %s: %w", flag, path, err)
	}
	return &text, nil
}

func printHardware(w io.Writer, d *apiv1.Desktop) {
	cpus := either(d.GetCpus() == 0, "", fmt.Sprintf(", %d CPUs", d.GetCpus()))
	show.Line(w, "%s has %s of memory%s and a disk of %s%s", d.GetName(), show.Bytes(d.GetMemoryBytes()), cpus, show.Bytes(d.GetDiskBytes()),
		either(d.GetNoOutward(), ", and no outward network", ""))
}
