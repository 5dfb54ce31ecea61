package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/host/disk"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A copy of a silent site's desktop is a new desktop, on a private image that is made of a standby's checkpoint as an import's is of a file.

func (s *server) CopyCheckpoint(ctx context.Context, q *apiv1.CopyCheckpointRequest) (*apiv1.CopyCheckpointResponse, error) {
	c, name := q.GetCheckpoint(), q.GetImage()
	root, err := page.ParseHash(c.GetRoot())
	if err != nil {
		return nil, fault.Invalid("the checkpoint's root: %.200s", err.Error())
	}
	_, node, err := field.ParseTarget(s.Roster, c.GetNode())
	if err := cmp.Or(field.CheckName("desktop", c.GetDesktop()), field.CheckName("image", name), err); err != nil {
		return nil, err
	} else if node == "" {
		return nil, fault.Invalid("a checkpoint is on a node, and %s is a site", c.GetNode())
	} else if node != s.self {
		return fleet.AtNode(ctx, s.fleet, cluster.Node(c.GetNode()), fleet.Peer.CopyCheckpoint, q)
	}
	var spec ledger.Spec
	var checkpoint copies.Reading
	var refusal error
	err = s.local.ReadLatest(ctx, func(state *ledger.State) {
		spec = state.Desktop(c.GetDesktop()).Spec
		spec.Args = spec.Impersonal() // the copy is nobody's
		checkpoint, refusal = s.Site.Agent.Copies().Read(c.GetDesktop(), q.GetId(), root)
		if image, taken := state.Images[name]; taken && !image.Private {
			refusal = fmt.Errorf("image %s %w", name, ledger.ErrExists)
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	create := &apiv1.CreateDesktopRequest{Site: string(s.self.Site()), Image: name, PrivateImage: true, Guest: spec.Guest, MemoryBytes: uint64(spec.MemoryBytes)}
	s.local.Note(ctx, "desktop.copy", c.GetDesktop(), "from its checkpoint on "+string(s.self))
	layers, err := s.imageOfCheckpoint(ctx, name, spec, checkpoint)
	if err == nil {
		create.GuestArgs, err = s.argsOfCopy(ctx, spec, layers, false)
	}
	return &apiv1.CopyCheckpointResponse{Create: create}, err
}

// argsOfCopy gives a virtual machine no outward network, since its original may be running with the same keys and jobs.
// The layers are those of the copy's disk. A clone's Args are final, and another copy's go through fitBoard.
func (s *server) argsOfCopy(ctx context.Context, original ledger.Spec, layers []page.Hash, clone bool) (string, error) {
	if original.Guest != qemu.Command {
		return original.Args, nil
	}
	needs, err := needsOf(ctx, s.images, layers)
	if err != nil {
		return "", err
	}
	settings, err := qemu.ParseSettings(original.Args)
	settings.Reseeded, settings.Owner, settings.OwnerGeneration = 0, "", 0
	settings.NoOutward, settings.Board = true, needs.FitCopy(settings.Board, clone)
	return settings.Args(), cmp.Or(err, s.errIfTooNew(settings))
}

// imageOfCheckpoint leaves out a layer that is the original's own, since that is erased with it.
func (s *server) imageOfCheckpoint(ctx context.Context, name string, spec ledger.Spec, checkpoint copies.Reading) ([]page.Hash, error) {
	overlay, err := checkpoint.Open()
	if err != nil {
		return nil, fmt.Errorf("node %s %w: %w", s.self, copies.ErrNoCheckpoint, err)
	}
	defer overlay.Close()
	defer s.Depot.Hold(spec.Layers...)()
	base, err := s.Depot.Image(ctx, spec.Layers)
	if err != nil {
		return nil, err
	}
	shared := spec.Layers
	if spec.Private {
		shared = shared[:len(shared)-1]
	}
	draft := s.images.Draft(name)
	defer draft.End()
	stack := ledger.Image{Size: checkpoint.DiskBytes, Private: true}
	stack.Layers, err = draft.Store(ctx, stack.Size, shared, func(write func(int64, []byte) error) error {
		block := make([]byte, page.Size)
		for n := range disk.Held(base, overlay, stack.Size) {
			hashes, err := overlay.Read(n, block)
			if _, rotten := errors.AsType[*store.RotError](err); rotten {
				return fmt.Errorf("node %s %w: %w", s.self, copies.ErrNoCheckpoint, err)
			} else if err == nil && hashes[0] == page.Absent {
				err = base.Read(n, block)
			}
			if err == nil {
				err = write(n.Offset(), block)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := s.images.Spread(ctx, &apiv1.StackImageRequest{Name: name, Layers: field.Texts(stack.Layers)}); err != nil {
		return nil, err
	}
	return stack.Layers, s.local.Apply(ctx, ledger.NameImage{Name: name, Image: stack}, name)
}
