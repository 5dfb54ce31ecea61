package lab

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// patchOf returns what an event has desktops write. Its common part follows the profile of its first desktop.
func (s *stage) patchOf(e *calendar.Event) workload.Patch {
	blocks := page.Count(int64(e.Rollout.MiB * (1 << 20)))
	patch := workload.Patch{Number: uint64(e.Index), Blocks: blocks, Common: int(float64(blocks) * (100 - e.Rollout.PrivatePercent) / 100)}
	if i := slices.IndexFunc(s.desktops, func(d *desktop) bool { return slices.Contains(e.Rollout.Groups, d.Group) }); i >= 0 {
		patch.Mix, patch.BaseBlocks = s.desktops[i].Profile.OverlayMix, s.desktops[i].Profile.BaseBlocks()
	}
	return patch
}

// patch has a desktop write an event's patch, and reboots it.
func (s *stage) patch(ctx context.Context, p *person, e *calendar.Event) error {
	p.upkeep.Lock()
	defer p.upkeep.Unlock()
	d := p.desktop
	if err := s.keepAwake(ctx, d, true); err != nil { // as the work of a real patch would
		return fmt.Errorf("wake it for its patch: %w", err)
	}
	if err := s.observer.Patch(ctx, d.ID, s.patchOf(e)); err != nil {
		return err
	}
	var ended func(clock.Time)
	d.locked(func() { ended = d.history.Rebooting(s.now()) })
	if _, err := ask(ctx, s.run, d.where, api.StopDesktop, &apiv1.StopDesktopRequest{Name: d.ID, Force: true}); err != nil {
		return fmt.Errorf("stop it after its patch: %w", err)
	}
	d.locked(func() { d.ready = false })
	if _, err := ask(ctx, s.run, d.where, api.StartDesktop, &apiv1.StartDesktopRequest{Name: d.ID}); err != nil {
		return fmt.Errorf("start it after its patch: %w", err)
	}
	err := d.await(ctx, func() bool { return d.ready })
	d.locked(func() { ended(s.now()) })
	return cmp.Or(err, s.keepAwake(ctx, d, false))
}

// publish imports a patch's common part as an image at the first site, and pushes that to the others.
func (s *stage) publish(ctx context.Context, step calendar.Step) error {
	if err := s.sleepUntil(ctx, s.start.Add(step.At)); err != nil {
		return err
	}
	defer s.announceReboots(ctx, step.Event)
	content := patchImage{s.plan.Key("content", false), s.patchOf(step.Event)}
	if content.Common == 0 {
		return nil
	}
	name, first := fmt.Sprint("patch-", step.Event.Index+1), func() cluster.Site { return s.plan.Sites[0].Name }
	err := s.call(ctx, first, func(node api) error {
		_, err := node.Import(ctx, name, "", content)
		return err
	})
	for _, site := range s.plan.Sites[1:] {
		if err == nil {
			_, err = ask(ctx, s.run, first, api.PushImage, &apiv1.PushImageRequest{Name: name, FromSite: string(first()), Sites: []string{string(site.Name)}})
		}
	}
	if err != nil {
		return fmt.Errorf("publish %s: %w", name, err)
	}
	s.say("  published %s", name)
	return nil
}

// A patchImage is a disk of a patch's common blocks.
type patchImage struct {
	key workload.Key
	workload.Patch
}

// Size returns the length of the disk.
func (p patchImage) Size() int64 { return page.Number(p.Common).Offset() }

// Extents yields all of it.
func (p patchImage) Extents() iter.Seq2[image.Extent, error] {
	return extents(p.Common, func(first page.Number, dst []byte) error {
		clear(dst)
		for i := range len(dst) / page.Size {
			p.key.Patch(p.Patch, int(first)+i, page.At(dst, i))
		}
		return nil
	})
}
