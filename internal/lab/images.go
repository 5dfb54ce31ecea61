package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// A base describes a base image, which is one layer.
type base struct {
	key       workload.Key
	size      int64
	blocks    int        // with data
	recording *recording // if set, it has the content, and not key
	stale     bool
}

// baseOf returns the version of a profile's image that a site knows by name.
func (all recordings) baseOf(plan *scenario.Plan, site scenario.Site, p workload.Profile) base {
	stale := site.Images == scenario.StaleImages
	return base{plan.Key("content", stale), p.DiskBytes(), p.BaseBlocks(), all[p.Trace], stale}
}

// name is the same for every version of the image.
func (b base) name() string {
	if b.recording != nil {
		return fmt.Sprint("base-", b.recording.number)
	}
	return fmt.Sprintf("base-%d-%d", page.Count(b.size), b.blocks)
}

// read fills dst with blocks that have data. A recording's older version differs in its last block.
func (b base) read(first page.Number, dst []byte) error {
	if b.recording == nil {
		b.key.Base(first, dst)
		return nil
	}
	n, err := b.recording.disk.ReadAt(dst, first.Offset())
	clear(dst[n:])
	if b.stale && first.Offset()+int64(len(dst)) == b.size {
		b.key.Base(0, dst[len(dst)-page.Size:])
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (b base) print(n page.Number) probe.Print {
	var block [page.Size]byte
	if int(n) < b.blocks {
		_ = b.read(n, block[:]) // a wrong print can only fail the run
	}
	return probe.Fingerprint(block[:])
}

// images are the layers that a run has built, and the folders that each kind of site shares.
type images struct {
	layers  map[base]page.Hash
	folders map[scenario.Images][]string
}

func buildImages(ctx context.Context, plan *scenario.Plan, traces recordings, dir string) (*images, error) {
	m := &images{layers: map[base]page.Hash{}, folders: map[scenario.Images][]string{}}
	for _, site := range plan.Sites {
		if site.Images == scenario.NoImages || m.folders[site.Images] != nil {
			continue
		}
		folder := filepath.Join(dir, string(site.Images))
		m.folders[site.Images] = []string{folder}
		library, err := image.OpenLibrary(folder)
		if err != nil {
			return nil, err
		}
		for _, b := range traces.bases(plan, site, plan.Desktops) {
			if m.layers[b], err = b.build(ctx, library); err != nil {
				return nil, err
			}
			if err := catalog.Sketch(ctx, library, m.layers[b], folder); err != nil { // or each node would
				return nil, err
			}
			if site.Images == scenario.CorruptImages {
				if err := flipFirstByte(image.LayerPath(folder, m.layers[b])); err != nil {
					return nil, err
				}
			}
		}
	}
	return m, nil
}

func (all recordings) bases(plan *scenario.Plan, site scenario.Site, desktops []*scenario.Desktop) []base {
	var bases []base
	for _, d := range desktops {
		if b := all.baseOf(plan, site, d.Profile); !slices.Contains(bases, b) {
			bases = append(bases, b)
		}
	}
	return bases
}

// Size returns the length of the disk.
func (b base) Size() int64 { return b.size }

// Extents yields the blocks that have data, in a buffer that it uses again.
func (b base) Extents() iter.Seq2[image.Extent, error] { return extents(b.blocks, b.read) }

func extents(blocks int, read func(first page.Number, dst []byte) error) iter.Seq2[image.Extent, error] {
	const batch = 256
	return func(yield func(image.Extent, error) bool) {
		buffer := make([]byte, batch*page.Size)
		for first := 0; first < blocks; first += batch {
			e := image.Extent{Offset: page.Number(first).Offset(), Data: buffer[:min(batch, blocks-first)*page.Size]}
			if !yield(e, read(page.Number(first), e.Data)) {
				return
			}
		}
	}
}

func (b base) build(ctx context.Context, library *image.Library) (page.Hash, error) {
	importer, err := library.Import(b.size, nil)
	if err != nil {
		return page.Absent, err
	}
	defer importer.Abort()
	for e, err := range b.Extents() {
		if err := errors.Join(err, importer.Write(e.Offset, e.Data), ctx.Err()); err != nil {
			return page.Absent, err
		}
	}
	layers, err := importer.Commit()
	if err != nil {
		return page.Absent, err
	}
	return layers[0], nil
}

func flipFirstByte(path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var first [1]byte
	if _, err = io.ReadFull(f, first[:]); err == nil {
		_, err = f.WriteAt([]byte{^first[0]}, 0)
	}
	return errors.Join(err, f.Close())
}

// nameImages names the images at each site. Where layers are corrupt or missing it names only
// what the site's own desktops boot from, since a node may mend the layers that it is asked to stack.
func (r *run) nameImages(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, repairLimit)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, site := range r.plan.Sites {
		desktops := r.plan.Desktops
		if site.Images == scenario.CorruptImages || site.Images == scenario.NoImages {
			desktops = slices.DeleteFunc(slices.Clone(desktops), func(d *scenario.Desktop) bool { return d.Home != site.Name })
		}
		group.Go(func() error {
			for _, b := range r.traces.bases(r.plan, site, desktops) {
				layer, ok := r.images.layers[b]
				if !ok {
					return fmt.Errorf("desktops begin at %s, but no site has their image", site.Name)
				}
				request := &apiv1.StackImageRequest{Name: b.name(), Site: string(site.Name), Layers: []string{layer.String()}}
				if _, err := ask(ctx, r, func() cluster.Site { return site.Name }, api.StackImage, request); err != nil {
					return fmt.Errorf("name an image at %s: %w", site.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
