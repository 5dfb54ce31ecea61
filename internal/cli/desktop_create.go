package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	idleProfile = "dirty_mib_s = 0\ndisk_off = true\n"
	maxProfile  = 64 << 10
)

func newDesktopCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME --image IMAGE",
		Short: "Create a desktop and boot it",
		Long: `Create a desktop and boot it.

The desktop is a stand-in that does office work, unless --workload gives it a TOML profile.
With --workload off, it leaves its memory alone and never uses its disk.

With --guest qemu it is a virtual machine, and the image must be a disk that a PC's BIOS can boot.`,
		Example: `  driftdesk desktop create alice --image debian --user alice
  driftdesk desktop create bob --image debian --site harbor --memory 1GiB --workload busy.toml
  driftdesk desktop create carol --image debian --guest qemu --memory 2GiB --cpus 4`,
		Args: takes("NAME"),
	}
	image, site, output := requiredFlag(cmd, "image", "the `IMAGE` that its disk starts as"), siteChoice(cmd), jsonFlag(cmd)
	user, readGuest := ownerFlag(cmd), guestFlags(cmd, "")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		guest, err := readGuest()
		if err != nil {
			return err
		}
		site, err := chooseSite(cmd, api, *site)
		if err != nil {
			return err
		}
		answer, err := api.CreateDesktop(cmd.Context(), &apiv1.CreateDesktopRequest{
			RequestId: client.NewID(), Name: args[0], Site: site, Image: *image, User: *user,
			Guest: guest.kind, MemoryBytes: guest.memory, GuestArgs: guest.args,
		})
		if err != nil {
			return err
		}
		return output(answer.GetDesktop(), func(w io.Writer) { printState(w, answer.GetDesktop()) })
	})
}

func ownerFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("user", "", "the `USER` whose tokens open it (default nobody)")
}

// A guestChoice is what a new desktop runs. The stand-in's kind is empty.
type guestChoice struct {
	kind, args string
	memory     uint64
}

// guestFlags adds the flags that make one.
func guestFlags(cmd *cobra.Command, usualWorkload string) (read func() (guestChoice, error)) {
	size := cmd.Flags().String("memory", "256MiB", "the `SIZE` of its memory")
	kind := cmd.Flags().String("guest", standin.Command, "the `KIND` of desktop: standin or qemu")
	profile := cmd.Flags().String("workload", "", "a stand-in's profile `FILE`, or \"off\"")
	cpus := cmd.Flags().Int("cpus", qemu.DefaultCPUs, "a qemu guest's `NUMBER` of processors")
	return func() (g guestChoice, err error) {
		memory, err := config.ParseMemory(*size)
		switch g.memory = uint64(memory); {
		case err != nil:
			return g, exitf(exitUsage, "--memory: %w", err)
		case *kind == qemu.Command && *profile != "":
			return g, exitf(exitUsage, "--workload is for a stand-in, not a qemu guest")
		case *kind == qemu.Command:
			g.kind, g.args = *kind, fmt.Sprintf("cpus = %d\n", *cpus)
			return g, nil
		case *kind != standin.Command:
			return g, exitf(exitUsage, "--guest %.40q is neither standin nor qemu", *kind)
		case cmd.Flags().Changed("cpus"):
			return g, exitf(exitUsage, "--cpus needs --guest qemu")
		}
		if g.args, err = readProfile(cmp.Or(*profile, usualWorkload)); err != nil {
			return g, exitf(exitUsage, "--workload %s: %w", *profile, err)
		}
		return g, nil
	}
}

// readProfile checks only the file's form. Its values depend on the disk, which the node knows.
func readProfile(path string) (string, error) {
	switch path {
	case "":
		return "", nil
	case "off":
		return idleProfile, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxProfile+1))
	if err != nil {
		return "", err
	}
	if len(text) > maxProfile {
		return "", fmt.Errorf("a profile is at most %s", config.Size(maxProfile))
	}
	return string(text), config.Decode(text, new(workload.Profile))
}
