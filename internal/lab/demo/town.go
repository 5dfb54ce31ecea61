package demo

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	suburb, downtown, shore cluster.Site = "suburb", "downtown", "shore"

	desktopName = "alice"
	imageName   = "base"

	mib         = 1 << 20
	memoryBytes = 256 * mib
	diskBytes   = 128 * mib
	baseBytes   = 16 * mib

	// The desktop's disk is small, so that it is quick to set up.
	profile = `
base_data_mib = 16
overlay_mib = 16
dirty_mib_s = 4
hot_mib = 1
hot_percent = 99
burst = { every = "0s" }
`
)

var uplinks = map[cluster.Site]network.Conditions{
	suburb:   {Mbit: 100, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond, LossPercent: 0.1},
	downtown: {Mbit: 100, Queue: 50 * time.Millisecond, Delay: 10 * time.Millisecond},
	shore:    {Mbit: 100, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond},
}

// Sites returns the demo's three sites.
func Sites() (sites []testbed.Site) {
	for _, name := range []cluster.Site{suburb, downtown, shore} {
		sites = append(sites, testbed.Site{Name: name, Nodes: cluster.MinNodes, Link: uplinks[name]})
	}
	return sites
}

// between returns the round trip between two sites.
func between(a, b cluster.Site) time.Duration {
	if a == b {
		return 0
	}
	return 2 * (uplinks[a].Delay + uplinks[b].Delay)
}

// A town is the demo's cluster, as its operator sees it.
type town struct{ *testbed.Cluster }

func (t town) api(site cluster.Site) *client.Client { return t.Client(t.Nodes(site)[0]) }

func (t town) eachSite(f func(cluster.Site) error) error {
	var group errgroup.Group
	for site := range uplinks {
		group.Go(func() error { return f(site) })
	}
	return group.Wait()
}

func (t town) setCopyAhead(ctx context.Context, on bool) error {
	return t.eachSite(func(site cluster.Site) error {
		_, err := t.api(site).SetUplink(ctx, &apiv1.SetUplinkRequest{CopyAhead: &on})
		return err
	})
}

// furnish gives every site the image, and the suburb a desktop.
func (t town) furnish(ctx context.Context) error {
	if err := t.eachSite(func(site cluster.Site) error {
		_, err := t.api(site).Import(ctx, imageName, "", baseImage{})
		return err
	}); err != nil {
		return err
	}
	_, err := t.api(suburb).CreateDesktop(ctx, &apiv1.CreateDesktopRequest{
		RequestId: desktopName, Name: desktopName, Image: imageName, MemoryBytes: memoryBytes, GuestArgs: profile,
	})
	return err
}

// baseImage has the blocks that the desktop keeps copies of in its memory, as a real one caches its files.
type baseImage struct{}

func (baseImage) Size() int64 { return diskBytes }

func (baseImage) Extents() iter.Seq2[image.Extent, error] {
	return func(yield func(image.Extent, error) bool) {
		for offset := int64(0); offset < baseBytes; offset += mib {
			data := make([]byte, mib)
			workload.NewKey(desktopName).Base(page.Number(offset/page.Size), data)
			if !yield(image.Extent{Offset: offset, Data: data}, nil) {
				return
			}
		}
	}
}
