package catalog

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// tidyEvery is how often sketches that could not be made are tried again, and those of removed layers are deleted.
const tidyEvery = time.Minute

// keepSketches gives each layer a sketch. A new one is drawn for the smallest layer first, which is likeliest to be a patch.
func (c *Catalog) keepSketches(ctx context.Context) {
	tidy := time.NewTicker(tidyEvery)
	defer tidy.Stop()
	for failed := map[page.Hash]bool{}; ctx.Err() == nil; {
		lacking := slices.DeleteFunc(slices.Clone(*c.entries.Load()), func(e entry) bool { return failed[e.name] || c.loadSketch(e) == nil })
		if len(lacking) > 0 {
			if err := c.makeSketch(ctx, lacking[0]); err != nil && ctx.Err() == nil {
				c.cfg.Log.Info("transfers take no partial matches from a layer for now", "layer", lacking[0].name.String(), "reason", err)
				failed[lacking[0].name] = true
			}
			continue
		}
		select {
		case <-c.changed:
		case <-tidy.C:
		case <-ctx.Done():
		}
		clear(failed)
		c.dropSketches()
	}
}

func sketchPath(dir string, name page.Hash) string {
	return filepath.Join(dir, name.String()+sketchSuffix)
}

func (c *Catalog) sketchOf(name page.Hash) *sketch {
	loaded, _ := c.sketches.Load(name)
	s, _ := loaded.(*sketch)
	return s
}

func (c *Catalog) loadSketch(e entry) error {
	if s := c.sketchOf(e.name); s != nil && len(s.table) == e.share*bucketSize {
		return nil
	}
	s, err := readSketch(sketchPath(c.cfg.Dir, e.name), e.file.Blocks(), e.share)
	for i := 0; i < len(c.cfg.Shared) && err != nil; i++ {
		s, err = readSketch(sketchPath(c.cfg.Shared[i], e.name), e.file.Blocks(), e.share)
	}
	if err == nil {
		c.sketches.Store(e.name, s)
	}
	return err
}

func (c *Catalog) makeSketch(ctx context.Context, e entry) error {
	if !c.cfg.Library.HasRoom() {
		return image.ErrNoRoom
	}
	if err := Sketch(ctx, c.cfg.Library, e.name, c.cfg.Dir); err != nil {
		return err
	}
	return c.loadSketch(e)
}

// Sketch reads a whole layer, and writes its sketch into a folder.
func Sketch(ctx context.Context, library *image.Library, name page.Hash, dir string) error {
	file := library.Layer(name)
	if file == nil {
		return &image.MissingError{Layer: name}
	}
	table, err := draw(ctx, file)
	if err != nil {
		return err
	}
	return cmp.Or(vfs.EnsureDir(vfs.OS, dir), vfs.WriteFile(vfs.OS, sketchPath(dir, name), table))
}

// dropSketches leaves in RAM only the sketches that the budget is shared among, and in the folder only those of layers that the node has.
func (c *Catalog) dropSketches() {
	c.sketches.Range(func(name, _ any) bool {
		if !slices.ContainsFunc(*c.entries.Load(), func(e entry) bool { return e.name == name }) {
			c.sketches.Delete(name)
		}
		return true
	})
	files, _ := os.ReadDir(c.cfg.Dir) // there is none before the first sketch
	for _, file := range files {
		if name, err := page.ParseHash(strings.TrimSuffix(file.Name(), sketchSuffix)); err != nil || !c.cfg.Library.Has(name) {
			_ = os.Remove(filepath.Join(c.cfg.Dir, file.Name())) // or else the next time
		}
	}
}
