package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// spareImage is made of the stand-ins' layers, and no desktop boots from it.
const spareImage = "spare"

// siteRaces change nothing that another client depends on. Drains and pauses do, and so race as faults.
// SITE stands for a site, and STACK for the order that names the spare image there.
var siteRaces = []race{
	{"", "site uplink SITE --mbit 90", "site uplink SITE --mbit 0"},
	{"site uplink SITE --mbit 0", "site uplink SITE --mbit 90", "site uplink SITE --mbit 95; site uplink SITE --mbit 0"},
	{"STACK", "image rm spare --site SITE", "STACK"},
	{"STACK", "image rm spare --site SITE", "image rm spare --site SITE; STACK"},
	{"STACK", "image rm spare", "image rm spare --site SITE; STACK"},
	{"STACK", "STACK", "image rm spare --site SITE"},
}

type listedImage struct {
	Name   string
	Layers []string
}

// overtakeAtSite plays one of those races.
func (l *Load) overtakeAtSite(ctx context.Context, draw *rand.Rand) {
	c := l.cluster
	site, r := rig.Pick(draw, c.Sites()), rig.Pick(draw, siteRaces)
	base, _ := l.findImage(ctx, site, standInImage)
	stack := fmt.Sprint("image stack ", strings.Join(base.Layers, " "), " --name ", spareImage, " --site ", site)
	fill := strings.NewReplacer("SITE", site, "STACK", stack).Replace
	if len(base.Layers) == 0 || !c.Give(ctx, fill(r.before)) {
		return
	}
	c.Play(ctx, draw, rig.Race{
		Site: site, Delayed: fill(r.delayed), Later: fill(r.later),
		Overtake: func(ctx context.Context) bool { return c.Give(ctx, fill(r.later)) },
		Describe: func(ctx context.Context) string {
			uplink := c.Ask(ctx, "site", "uplink", site)
			if spare, answered := l.findImage(ctx, site, spareImage); answered && uplink.Granted() {
				return fmt.Sprintf("%q, with the image %q", strings.Fields(string(uplink.Output)), spare.Name)
			}
			return ""
		},
	})
}

// findImage returns the zero image if the site has none of that name.
func (l *Load) findImage(ctx context.Context, site, name string) (image listedImage, answered bool) {
	var list struct{ Images []listedImage }
	r := l.cluster.Ask(ctx, "image", "list", "--site", site, "--json")
	if !r.Granted() || r.Decode(&list) != nil {
		return image, false
	}
	if i := slices.IndexFunc(list.Images, func(image listedImage) bool { return image.Name == name }); i >= 0 {
		image = list.Images[i]
	}
	return image, true
}
