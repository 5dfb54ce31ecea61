package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func newTokenBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk-issue FILE --out FOLDER",
		Short: "Write a client file for each user that a CSV file lists",
		Long: `Write a client file, FOLDER/USER.toml, for each user that a CSV file lists.

The file needs a user column, so the one for 'desktop bulk-create' will do. Nothing is issued unless the whole file is right.
A user whose client file is in the folder already, and still works, is left alone. So the command may be run again, and to renew tokens, give a new folder.`,
		Example: "  driftdesk token bulk-issue starters.csv --out tokens --for 90d",
		Args:    takes("FILE"),
	}
	folder, ignore := requiredFlag(cmd, "out", "the `FOLDER` for the client files"), ignoreFlag(cmd)
	life := lifeFlag(cmd, defaultTokenLife, "how long the tokens last, up to a year")
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file and say what would be done")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		path := args[0]
		if err := checkTokenLife(*life); err != nil {
			return err
		}
		if *life > pki.MaxUserTokenLife { // or every row would be refused in turn
			return exitf(exitUsage, "--for must be a year or less")
		}
		if *folder == "" || *folder == "-" {
			return exitf(exitUsage, "--out must name a folder")
		}
		rows, err := readSheet(cmd, path, sheet.Options{Required: []sheet.Column{sheet.User}, OnlyRequired: true, Ignore: *ignore})
		if err != nil {
			return err
		}
		found, err := takeInventory(cmd.Context(), api)
		if err != nil {
			return fmt.Errorf("cannot check %s: %w", path, err)
		}
		if err := incomplete(found.silent); err != nil {
			show.Line(cmd.ErrOrStderr(), "%s: %v, so new tokens open the desktops there only once it is back", path, err)
		}
		ask := func(user string) error { return api.CheckNewToken(cmd.Context(), user, *life) }
		grants, err := found.planTokens(rows, *folder, ask, func(row sheet.Row) {
			show.Line(cmd.ErrOrStderr(), "%s: %v", path, row.Errorf("there is no user, so no token"))
		})
		if err != nil {
			return refuseSheet(cmd, path, err)
		}
		if *dryRun {
			table := [][]string{{"USER", "DESKTOPS", "FILE", "WOULD BE"}}
			for _, g := range grants {
				table = append(table, []string{g.User, strings.Join(slices.Sorted(maps.Keys(g.desktops)), " "), g.path, g.effect()})
			}
			show.Table(cmd.OutOrStdout(), table)
			return nil
		}
		if err := os.MkdirAll(*folder, 0o700); err != nil {
			return err
		}
		jobs, ids := make([]rowJob, len(grants)), make([]string, len(grants))
		for i, g := range grants {
			jobs[i] = rowJob{g.Row, g.path, g.effect(), func() error {
				if g.kept || g.waits != nil {
					return g.waits
				}
				if g.unsure {
					g.desktops = nil
				}
				return createSecret(g.path, func(w io.Writer) error {
					settings, answer, err := api.NewTokenFor(cmd.Context(), g.User, *life, g.desktops, len(found.silent) > 0)
					if err != nil {
						return err
					}
					ids[i] = answer.GetToken().GetId()
					return toml.NewEncoder(w).Encode(settings)
				})
			}}
		}
		failure := runRows(cmd, jobs, issued, unchanged)
		_, err = api.ExtendTokens(cmd.Context(), "", ids...)
		return cmp.Or(failure, err)
	})
}

const issued = "issued"

// A grant is the token for one user, at the first row that names them.
type grant struct {
	sheet.Row
	desktops map[string]string // the revision of each
	path     string
	kept     bool  // the file is there, and opens all those desktops
	waits    error // for the silent sites, since no other has a desktop of the user's
	unsure   bool  // one has lapsed, so only the sites can say which are still the user's
}

func (g grant) effect() string {
	return either(g.waits != nil, leftForLater, either(g.kept, unchanged, issued))
}

// planTokens returns a grant for each user, or else an error that joins one for each who cannot have theirs.
// It calls ask for those of whom only the sites can tell.
func (v *inventory) planTokens(rows []sheet.Row, folder string, ask func(user string) error, nobody func(sheet.Row)) (grants []grant, err error) {
	owned, planned := map[string][]*apiv1.Desktop{}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(v.desktops)) {
		if d := v.desktops[name]; d.GetDeletion() == nil {
			owned[d.GetUser()] = append(owned[d.GetUser()], d)
		}
	}
	var faults []error
	for _, row := range rows {
		if row.User = v.userNames.of(row.User); row.User == "" {
			nobody(row)
		} else if !planned[row.User] {
			planned[row.User] = true
			g := grant{Row: row, desktops: map[string]string{}, path: filepath.Join(folder, row.User+".toml")}
			if len(owned[row.User]) == 0 && len(v.silent) > 0 {
				g.waits = incomplete(v.silent)
			} else if err := g.check(owned[row.User]); err != nil {
				faults = append(faults, row.Errorf("%w", err))
			} else if g.unsure && !g.kept {
				if err := ask(g.User); client.Refused(err) {
					faults = append(faults, row.Errorf("%s", client.Message(err)))
				} else {
					g.waits = err
				}
			}
			grants = append(grants, g)
		}
	}
	if len(grants) == 0 {
		return nil, errors.New("no row names a user")
	}
	return grants, errors.Join(faults...)
}

// check fills in the rest of a grant, from its user's desktops and any file that an earlier run has left.
func (g *grant) check(desktops []*apiv1.Desktop) error {
	if len(desktops) == 0 {
		return fmt.Errorf("user %s has no desktop: see 'desktop bulk-create' and 'desktop assign'", g.User)
	}
	settings, err := config.LoadClient(g.path)
	g.kept = !errors.Is(err, fs.ErrNotExist)
	id, _ := pki.IdentifyUserToken(settings.Token) // the ID of a file that cannot be read matches no token
	for _, d := range desktops {
		if g.unsure = g.unsure || d.GetUserLapsed(); d.GetUserLapsed() && slices.ContainsFunc(desktops, func(d *apiv1.Desktop) bool { return !d.GetUserLapsed() }) {
			continue
		}
		g.desktops[d.GetName()] = d.GetRevision()
		live := slices.DeleteFunc(slices.Clone(d.GetTokens()), func(t *apiv1.Token) bool { return t.GetState() != apiv1.TokenState_TOKEN_STATE_LIVE })
		switch {
		case g.kept && !slices.ContainsFunc(live, func(t *apiv1.Token) bool { return t.GetId() == id.String() }):
			return fmt.Errorf("%s exists, and does not open desktop %s: delete it to issue a new token, or take the row out", g.path, d.GetName())
		case !g.kept && len(live) >= ledger.MaxTokens:
			return fmt.Errorf("desktop %s %w", d.GetName(), ledger.ErrTooManyTokens)
		}
	}
	return nil
}
