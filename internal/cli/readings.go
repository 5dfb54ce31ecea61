package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// readFor is for how long --yes is held to a plan that was read.
const readFor = 7 * 24 * time.Hour

// exchangeWithin leaves time to pass over one silent node.
const exchangeWithin = 8 * time.Second

// readings are the plans that the user has been shown, one file for each in their cache folder.
// The nodes of a site that needs recovering come and go, so their copies serve only a machine that has none.
type readings struct {
	cmd    *cobra.Command
	dir    string
	err    error // why there is no folder
	warned bool

	api      *client.Client
	atNode   func() map[string]string
	unshared map[string]string
}

func openReadings(cmd *cobra.Command, api *client.Client) *readings {
	cache, err := os.UserCacheDir()
	r := &readings{cmd: cmd, dir: filepath.Join(cache, "driftdesk", "plans-"+api.Cluster()), err: err, api: api, unshared: map[string]string{}}
	r.atNode = sync.OnceValue(func() map[string]string { return r.exchange(nil) })
	if err == nil {
		files, _ := os.ReadDir(r.dir) // there is none until a plan has been read
		for _, file := range files {
			if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > readFor {
				_ = os.Remove(filepath.Join(r.dir, file.Name())) // or it goes on binding, which is safe
			}
		}
	}
	return r
}

func (r *readings) path(order string) string {
	return filepath.Join(r.dir, fmt.Sprintf("%x", sha256.Sum256([]byte(order))))
}

// get returns the lines that were kept for an order, if any.
func (r *readings) get(order string) []string {
	data, err := os.ReadFile(r.path(order))
	if r.err == nil && err == nil {
		return strings.Split(string(data), "\n")
	} else if shown, ok := r.atNode()[order]; ok {
		return strings.Split(shown, "\n")
	}
	return nil
}

// share gives the nodes what has been put.
func (r *readings) share() {
	if len(r.unshared) > 0 {
		r.exchange(r.unshared)
		r.unshared = map[string]string{}
	}
}

// exchange holds up no recovery: a node that does not answer, or is of an earlier release, counts as one that has restarted.
func (r *readings) exchange(shown map[string]string) map[string]string {
	ctx, cancel := context.WithTimeout(r.cmd.Context(), exchangeWithin)
	defer cancel()
	answer, _ := r.api.ShareReadings(ctx, &apiv1.ShareReadingsRequest{Readings: shown})
	return answer.GetReadings()
}

// put with no lines forgets the order.
func (r *readings) put(order string, lines ...string) {
	r.unshared[order] = strings.Join(lines, "\n")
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
		err = vfs.WriteFile(vfs.OS, r.path(order), []byte(r.unshared[order]))
	}
	if err != nil && !r.warned {
		r.warned = true
		show.Line(r.cmd.ErrOrStderr(), "driftdesk: --yes may not be held to this plan, which cannot be remembered: %v; set XDG_CACHE_HOME to a folder that you can write", err)
	}
}

// A planned answer says what an order gives up.
type planned interface {
	GetRisks() []string
}

// heldToPlan makes the call that shows an order's plan, or with yes the one that carries it out within the risks that were last shown.
func heldToPlan[Answer planned](cmd *cobra.Command, api *client.Client, order string, yes bool, call func(confirm bool, accepted []string) (Answer, error)) (Answer, error) {
	r := openReadings(cmd, api)
	defer r.share()
	var accepted []string
	if yes {
		accepted = r.get(order)
	}
	answer, err := call(yes, accepted)
	switch shown := client.PlanShown(err); {
	case len(shown) > 0:
		r.put(order, shown...)
	case err != nil:
	case yes:
		r.put(order)
	default:
		r.put(order, answer.GetRisks()...)
	}
	return answer, err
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

func (r lostReading) keep(lost []*apiv1.LostDesktop) {
	defer r.share()
	ids := []string{"none"} // so that an empty list is kept too
	for _, d := range lost {
		r.put(r.desktop(d), momentOf(d), rootOf(d))
		ids = append(ids, d.GetId())
	}
	if r.all {
		r.put(r.list(), ids...)
	}
}

// worse names the desktops that were not on the list, or that would go back further than was shown, or whose discarding would erase a later checkpoint.
func (r lostReading) worse(lost []*apiv1.LostDesktop, discard bool) (names []string) {
	listed := r.get(r.list())
	for _, d := range lost {
		read := r.get(r.desktop(d))
		changed := len(read) > 0 && !slices.Contains(read, rootOf(d))
		added := r.all && len(listed) > 0 && !slices.Contains(listed, d.GetId())
		if bestCheckpoint(d) != nil && (added || changed && discard == (momentOf(d) > read[0])) {
			names = append(names, d.GetName())
		}
	}
	return names
}

// end forgets what has been carried out.
func (r lostReading) end(done []*apiv1.Recoveries_Recovery) {
	defer r.share()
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
