package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	idleProfile = "dirty_mib_s = 0\ndisk_off = true\n"
	maxProfile  = 64 << 10
	maxUserData = 8 << 10
	maxKeyFile  = 12 << 10

	usualMemory = 256 << 20
)

// A guestWish is what someone has asked of a desktop's guest. A field is zero if they have not said.
type guestWish struct {
	kind     string
	memory   config.Size
	cpus     int
	sshKeys  []string
	userData string
	board    qemu.Board
	profile  *string // a stand-in's workload, in TOML
}

// A guestChoice is what a new desktop runs.
type guestChoice struct {
	kind, args string
	memory     uint64
}

// guestFlags adds the flags that make a wish.
func guestFlags(cmd *cobra.Command) (read func() (guestWish, error)) {
	flags := cmd.Flags()
	size := flags.String("memory", "", "the `SIZE` of its memory (default 256MiB, or with UEFI 1GiB)")
	kind := flags.String("guest", "", "the `KIND` of desktop: standin or qemu (default qemu if the disk is bootable)")
	profile := flags.String("workload", "", "a stand-in's profile `FILE`, or \"off\"")
	cpus := flags.Int("cpus", qemu.DefaultCPUs, "a qemu guest's `NUMBER` of processors")
	keyFile := flags.String("ssh-key", "", "a `FILE` of public SSH keys, which cloud-init in a qemu guest lets in")
	userData := flags.String("user-data", "", "a `FILE` for cloud-init in a qemu guest, of up to 8 KiB")
	firmware := flags.String("firmware", "", "a qemu guest's `FIRMWARE`: bios, or with a TPM uefi or secure-boot (default what the disk needs)")
	processor := flags.String("processor", "", "a qemu guest's `LEVEL` of processor: x86-64-v2 or x86-64-v3 (default the latter)")
	return func() (w guestWish, err error) {
		w.board = qemu.Board{Firmware: qemu.Firmware(*firmware), Processor: qemu.Processor(*processor)}
		if err := w.board.Check(); err != nil {
			return w, exitf(exitUsage, "%w", err)
		}
		if flags.Changed("ssh-key") {
			if w.sshKeys, err = readSSHKeys(*keyFile); err != nil {
				return w, exitf(exitUsage, "--ssh-key %s: %w", *keyFile, err)
			}
		}
		if flags.Changed("user-data") {
			if w.userData, err = readUserData(*userData); err != nil {
				return w, exitf(exitUsage, "--user-data %s: %w", *userData, err)
			}
		}
		if flags.Changed("memory") {
			if w.memory, err = config.ParseMemory(*size); err != nil {
				return w, exitf(exitUsage, "--memory: %w", err)
			}
		}
		if flags.Changed("guest") {
			if w.kind = *kind; w.kind != standin.Command && w.kind != qemu.Command {
				return w, exitf(exitUsage, "--guest %.40q is neither standin nor qemu", *kind)
			}
		}
		if flags.Changed("cpus") {
			if w.cpus = *cpus; w.cpus < 1 {
				return w, exitf(exitUsage, "--cpus must be 1 or more")
			}
		}
		if *profile != "" {
			text, err := readProfile(*profile)
			if w.profile = &text; err != nil {
				return w, exitf(exitUsage, "--workload %s: %w", *profile, err)
			}
		}
		return w, nil
	}
}

// oneGuestFlags is guestFlags for a command that makes one desktop.
func oneGuestFlags(cmd *cobra.Command) (read func() (guestWish, error)) {
	readWish := guestFlags(cmd)
	return func() (guestWish, error) {
		w, err := readWish()
		if err != nil {
			return w, err
		}
		return w, w.checkUsed(w.kind == qemu.Command || w.kind == "" && w.profile == nil, w.kind != qemu.Command)
	}
}

// checkUsed refuses a flag that is for a kind of guest of which there is none.
func (w guestWish) checkUsed(anyQEMU, anyStandIn bool) error {
	switch {
	case w.profile != nil && !anyStandIn:
		return exitf(exitUsage, "%w", errors.New("--workload is for a stand-in, not a qemu guest"))
	case w.cpus != 0 && !anyQEMU:
		return exitf(exitUsage, "%w", errors.New("--cpus needs --guest qemu"))
	case w.sshKeys != nil && !anyQEMU:
		return exitf(exitUsage, "%w", errors.New("--ssh-key needs --guest qemu"))
	case w.userData != "" && !anyQEMU:
		return exitf(exitUsage, "%w", errors.New("--user-data needs --guest qemu"))
	case w.namesBoard() && !anyQEMU:
		return exitf(exitUsage, "%w", errors.New("--firmware and --processor need --guest qemu"))
	}
	return nil
}

func (w guestWish) namesBoard() bool { return w.board.Firmware != "" || w.board.Processor != "" }

// choose fills in the defaults. A kind or a memory that has not been named is left to the cluster.
func (w guestWish) choose() guestChoice {
	g := guestChoice{kind: w.kind, memory: uint64(w.memory)}
	if w.kind == qemu.Command || w.cpus != 0 || w.sshKeys != nil || w.userData != "" || w.namesBoard() {
		g.args = qemu.Settings{CPUs: cmp.Or(w.cpus, qemu.DefaultCPUs), SSHKeys: w.sshKeys, UserData: w.userData, Board: w.board}.Args()
	} else if w.profile != nil {
		g.args = *w.profile
	}
	return g
}

// on returns what the wish comes to on a disk. An error follows the disk's name.
func (w guestWish) on(disk choice.Content) (guestWish, error) {
	if w.kind != "" {
		return w, nil
	}
	kind, args, err := choice.Choose(disk, w.choose().args)
	if w.kind = kind; kind == standin.Command {
		w.profile = &args
	}
	return w, err
}

// inspect asks an image's site what it holds.
func inspect(ctx context.Context, api *client.Client, image *apiv1.Image) (choice.Content, error) {
	found, err := api.InspectImage(ctx, &apiv1.InspectImageRequest{Site: image.GetSite(), Layers: image.GetLayers()})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		err = exitf(exitRefused, "site %s must be upgraded before it can choose a guest: name one", image.GetSite())
	}
	return choice.Content{Name: found.GetContent(), Bootable: found.GetBootable(), Blank: found.GetBlank()}, err
}

// readProfile checks only the file's form. Its values depend on the disk, which the node knows.
func readProfile(path string) (string, error) {
	if path == "off" {
		return idleProfile, nil
	}
	text, err := readAtMost(path, "a profile", maxProfile)
	if err != nil {
		return "", err
	}
	return string(text), config.Decode(text, new(workload.Profile))
}

func readSSHKeys(path string) ([]string, error) {
	text, err := readAtMost(path, "a file of public keys", maxKeyFile)
	if err != nil {
		return nil, err
	}
	return qemu.ParseSSHKeys(text)
}

func readUserData(path string) (string, error) {
	text, err := readAtMost(path, "user data", maxUserData)
	if err != nil {
		return "", err
	}
	return qemu.ParseUserData(text)
}

func readAtMost(path, what string, most config.Size) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, int64(most)+1))
	if config.Size(len(text)) > most {
		return nil, fmt.Errorf("%s is at most %s", what, most)
	}
	return text, err
}
