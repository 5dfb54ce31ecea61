package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

// callsAtOnce bounds a command that makes a call for each of many desktops.
const callsAtOnce = 16

func newDesktopBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk-create FILE",
		Short: "Create the desktops that a CSV file lists, and copy them ahead to work",
		Long: `Create the desktops that a CSV file lists, each at its home site, and keep each copied ahead between home and work.

The columns are name, home and work, and optionally user, image and memory. --image and --memory fill empty cells.
Nothing is changed unless the whole file is right. A desktop that exists only has its sites brought up to date,
so the command may be run again. 'desktop ready' shows how far the copying has come.`,
		Example: `  printf 'name,home,work,user\nalice,harbor,downtown,alice\n' > starters.csv
  driftdesk desktop bulk-create starters.csv --image debian`,
		Args: takes("FILE"),
	}
	image := cmd.Flags().String("image", "", "the `IMAGE` for rows that name none")
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file and say what would be done")
	readGuest := guestFlags(cmd, "")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (err error) {
		b := &bulk{api: api, image: *image, existing: map[string]*apiv1.Desktop{}}
		if b.guest, err = readGuest(); err != nil {
			return err
		}
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		rows, err := sheet.Read(f, func(heading string) {
			show.Line(cmd.ErrOrStderr(), "%s: ignoring the unknown column %.80q", args[0], heading)
		})
		if err == nil {
			if err := b.survey(cmd.Context()); err != nil {
				return fmt.Errorf("cannot check %s: %w", args[0], err)
			}
			for _, row := range rows {
				err = errors.Join(err, b.check(row))
			}
		}
		if err != nil {
			for fault := range strings.SplitSeq(err.Error(), "\n") {
				show.Line(cmd.ErrOrStderr(), "%s: %s", args[0], fault)
			}
			return exitf(exitRefused, "nothing was changed")
		}
		if !*dryRun {
			return b.run(cmd, rows)
		}
		table := [][]string{{"NAME", "HOME", "WORK", "USER", "IMAGE", "MEMORY", "WOULD BE"}}
		for _, row := range rows {
			d := b.existing[row.Name]
			table = append(table, []string{
				row.Name, row.Home, row.Work, cmp.Or(row.User, d.GetUser()), cmp.Or(d.GetImage(), row.Image, b.image),
				show.Bytes(cmp.Or(d.GetMemoryBytes(), uint64(row.Memory), b.guest.memory)), b.effect(row),
			})
		}
		show.Table(cmd.OutOrStdout(), table)
		return nil
	})
}

// A bulk makes the cluster agree with a sheet.
type bulk struct {
	api *client.Client

	// For new desktops whose rows do not say.
	image string
	guest guestChoice

	// The cluster before any change.
	sites    []string
	images   []*apiv1.Image
	existing map[string]*apiv1.Desktop
}

// survey needs every site, since one that is silent may have any of the desktops.
func (b *bulk) survey(ctx context.Context) error {
	status, err := b.api.Status(ctx, &apiv1.StatusRequest{})
	if err != nil {
		return err
	}
	for _, site := range status.GetSites() {
		b.sites = append(b.sites, site.GetName())
	}
	images, err := b.api.ListImages(ctx, &apiv1.ListImagesRequest{})
	if err != nil {
		return err
	}
	b.images = images.GetImages()
	desktops, err := b.api.ListDesktops(ctx, &apiv1.ListDesktopsRequest{WithDeleted: true})
	for _, d := range desktops.GetDesktops() {
		b.existing[d.GetName()] = d
	}
	return cmp.Or(err, incomplete(desktops.GetUnreachableSites()), incomplete(images.GetUnreachableSites()))
}

func (b *bulk) check(row sheet.Row) error {
	for _, site := range []string{row.Home, row.Work} {
		if !slices.Contains(b.sites, site) {
			return row.Errorf("there is no site %s: the sites are %s", site, strings.Join(b.sites, ", "))
		}
	}
	d, image := b.existing[row.Name], cmp.Or(row.Image, b.image)
	switch {
	case d == nil && image == "":
		return row.Errorf("desktop %s has no image: add an image column, or give --image", row.Name)
	case d == nil && !slices.ContainsFunc(b.images, func(i *apiv1.Image) bool { return i.GetName() == image && i.GetSite() == row.Home }):
		return row.Errorf("site %s has no image %s: see 'image list' and 'image push'", row.Home, image)
	case d == nil:
	case d.GetDeletion() != nil:
		return row.Errorf("desktop %s is deleted: take the row out, or see 'desktop restore' and 'desktop erase'", row.Name)
	case row.Image != "" && row.Image != d.GetImage():
		return row.Errorf("desktop %s exists with image %s, not %s", row.Name, d.GetImage(), row.Image)
	case row.Memory != 0 && uint64(row.Memory) != d.GetMemoryBytes():
		return row.Errorf("desktop %s exists with %s of memory, not %s", row.Name, show.Bytes(d.GetMemoryBytes()), show.Bytes(uint64(row.Memory)))
	case row.User != "" && row.User != d.GetUser() && !halfMade(d):
		return row.Errorf("desktop %s exists, and is not user %s's: see 'desktop assign'", row.Name, row.User)
	}
	return nil
}

// halfMade reports whether a run may have ended before it gave the desktop its user. The commute is set last,
// so a desktop that has one and no user was taken from its user on purpose.
func halfMade(d *apiv1.Desktop) bool { return d.GetUser() == "" && d.GetHomeSite() == "" }

const (
	created   = "created"
	updated   = "updated"
	unchanged = "unchanged"
)

func (b *bulk) effect(row sheet.Row) string {
	switch d := b.existing[row.Name]; {
	case d == nil:
		return created
	case d.GetHomeSite() != row.Home || d.GetWorkSite() != row.Work:
		return updated
	}
	return unchanged
}

// run goes on past a row that fails, and returns the first such error.
func (b *bulk) run(cmd *cobra.Command, rows []sheet.Row) error {
	var mu sync.Mutex // guards the output and done
	done := map[string]int{}
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for _, row := range rows {
		calls.Go(func() error {
			err := b.apply(cmd.Context(), row)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				done[b.effect(row)]++
				show.Line(cmd.OutOrStdout(), "%s is %s", row.Name, b.effect(row))
			} else if err = row.Errorf("%w", err); cmd.Context().Err() == nil {
				show.Line(cmd.ErrOrStderr(), "%v", err)
			}
			return err
		})
	}
	err := calls.Wait()
	show.Line(cmd.OutOrStdout(), "%d created, %d updated, %d unchanged", done[created], done[updated], done[unchanged])
	if err != nil {
		return fmt.Errorf("%d of %d rows are left for another run, such as %w", len(rows)-done[created]-done[updated]-done[unchanged], len(rows), err)
	}
	return nil
}

func (b *bulk) apply(ctx context.Context, row sheet.Row) (err error) {
	switch effect := b.effect(row); {
	case effect == unchanged:
		return nil
	case effect == created:
		_, err = b.api.CreateDesktop(ctx, &apiv1.CreateDesktopRequest{
			RequestId: client.NewID(), Name: row.Name, Site: row.Home, User: row.User,
			Image: cmp.Or(row.Image, b.image), MemoryBytes: cmp.Or(uint64(row.Memory), b.guest.memory), Guest: b.guest.kind, GuestArgs: b.guest.args,
		})
	case row.User != "" && halfMade(b.existing[row.Name]):
		_, err = b.api.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: row.Name, User: row.User})
	}
	if err == nil {
		_, err = b.api.SetCommute(ctx, &apiv1.SetCommuteRequest{Name: row.Name, HomeSite: row.Home, WorkSite: row.Work})
	}
	return err
}
