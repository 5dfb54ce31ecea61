package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// readFor is for how long --yes is held to a plan that was read.
const readFor = 7 * 24 * time.Hour

// readings are the plans that the user has been shown, one file for each in their cache folder.
type readings struct {
	cmd    *cobra.Command
	dir    string
	err    error // why there is no folder
	warned bool
}

func openReadings(cmd *cobra.Command, api *client.Client) *readings {
	cache, err := os.UserCacheDir()
	client.SweepCache(readFor, "plans-*/*", "plans-*") // a plan that stays goes on binding, which is safe
	return &readings{cmd: cmd, dir: filepath.Join(cache, "driftdesk", "plans-"+api.Cluster()), err: err}
}

func (r *readings) path(order string) string {
	return filepath.Join(r.dir, fmt.Sprintf("%x", sha256.Sum256([]byte(order))))
}

// get returns the lines that were kept for an order, if any.
func (r *readings) get(order string) []string {
	data, err := os.ReadFile(r.path(order))
	if r.err == nil && err == nil {
		return strings.Split(string(data), "\n")
	}
	return nil
}

// put with no lines forgets the order.
func (r *readings) put(order string, lines ...string) {
	err := r.err
	if len(lines) == 0 {
		if err == nil {
			_ = os.Remove(r.path(order)) // there may be none
		}
		return
	}
	if err == nil {
		err = os.MkdirAll(r.dir, 0o700)
	}
	if err == nil {
		err = vfs.WriteFile(vfs.OS, r.path(order), []byte(strings.Join(lines, "\n")))
	}
	if err != nil && !r.warned {
		r.warned = true
		show.Line(r.cmd.ErrOrStderr(), "driftdesk: this plan cannot be remembered: %v; give --yes its ID with --plan, or set XDG_CACHE_HOME to a folder that you can write", err)
	}
}

// A lostReading is what 'desktop recover' has shown with the same --from: each desktop's checkpoint, whichever others were listed with it,
// and for a command that names none, the list.
type lostReading struct {
	*readings
	site, from string
	all        bool
}

func (r lostReading) list() string { return "desktop recover --site " + r.site + " --from " + r.from }

func (r lostReading) desktop(d *apiv1.LostDesktop) string {
	return fmt.Sprintf("desktop recover %s %s lost with %s --from %s", d.GetName(), d.GetId(), d.GetSite(), r.from)
}

// momentOf returns a text that sorts as a desktop's best checkpoints do, with none first.
func momentOf(d *apiv1.LostDesktop) string {
	c := bestCheckpoint(d)
	return fmt.Sprintf("%020d %020d", c.GetEpoch(), c.GetAsOf().AsTime().UnixMicro())
}

func rootOf(d *apiv1.LostDesktop) string { return "disk " + bestCheckpoint(d).GetRoot() }

// snapshotOf returns nothing for a desktop that has none.
func snapshotOf(d *apiv1.LostDesktop) string {
	return either(d.GetSnapshot() == nil, "", "snapshot "+d.GetSnapshot().GetId())
}

func (r lostReading) keep(lost []*apiv1.LostDesktop) {
	ids := []string{"none"} // so that an empty list is kept too
	for _, d := range lost {
		r.put(r.desktop(d), momentOf(d), rootOf(d), snapshotOf(d))
		ids = append(ids, d.GetId())
	}
	if r.all {
		r.put(r.list(), ids...)
	}
}

// worse names the desktops that were not shown, or that would go back further than was shown, or whose discarding would erase a later checkpoint or another snapshot.
func (r lostReading) worse(lost []*apiv1.LostDesktop, discard bool) (names []string) {
	listed := r.get(r.list())
	for _, d := range lost {
		read := r.get(r.desktop(d))
		unread := len(read) == 0 || r.all && len(listed) > 0 && !slices.Contains(listed, d.GetId())
		erasesUnseen := discard && d.GetSnapshot() != nil && !slices.Contains(read, snapshotOf(d))
		if erasesUnseen || bestCheckpoint(d) != nil && (unread || !slices.Contains(read, rootOf(d)) && discard == (momentOf(d) > read[0])) {
			names = append(names, d.GetName())
		}
	}
	return names
}

// planOf returns the ID of a list of lost desktops.
func planOf(lost []*apiv1.LostDesktop, discard bool) string {
	var lines []string
	for _, d := range lost {
		lines = append(lines, d.GetId()+" "+rootOf(d)+either(discard, snapshotOf(d), ""))
	}
	return planID(either(discard, "desktop recover --discard", "desktop recover"), lines)
}

// end forgets what has been carried out.
func (r lostReading) end(done []*apiv1.Recoveries_Recovery) {
	left := false
	for _, one := range done {
		if one.GetError() == "" {
			r.put(r.desktop(one.GetLost()))
		} else {
			left = true
		}
	}
	if r.all && !left {
		r.put(r.list())
	}
}
