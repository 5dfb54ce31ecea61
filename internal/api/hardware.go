package api

import (
	"cmp"
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

func (s *server) SetHardware(ctx context.Context, q *apiv1.SetHardwareRequest) (*apiv1.SetHardwareResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.SetHardware, q, func() (*apiv1.SetHardwareResponse, error) {
		v, err := s.views.View(q.GetName())
		if err != nil {
			return nil, err
		}
		set, err := s.hardware(v.Desktop, q)
		if err == nil {
			err = s.local.Change(ctx, q, set)
		}
		d, err := s.views.DescribeAfter(v.Name, err)
		return &apiv1.SetHardwareResponse{Desktop: d, Notice: s.Immobile(int64(d.GetMemoryBytes()))}, err
	})
}

// hardware returns what a request makes of a desktop, unless that could not boot.
func (s *server) hardware(d *ledger.Desktop, q *apiv1.SetHardwareRequest) (set ledger.SetHardware, _ error) {
	if q.GetDiskBytes() > images.MaxDisk {
		return set, fault.Invalid("a disk is at most %s", show.Bytes(images.MaxDisk))
	}
	set = ledger.SetHardware{
		Name: d.Name, Args: d.Spec.Args, MemoryBytes: cmp.Or(int64(min(q.GetMemoryBytes(), math.MaxInt64)), d.Spec.MemoryBytes),
		DiskBytes: cmp.Or(int64(page.Count(int64(q.GetDiskBytes())))*page.Size, d.Spec.DiskBytes),
	}
	if d.Spec.Guest == qemu.Command {
		set.MemoryBytes = qemu.RoundMemory(set.MemoryBytes)
	}
	if settings, err := qemu.ParseSettings(set.Args); q.GetCpus() != 0 || q.Outward != nil || q.GetProcessor() != "" || q.SshKeys != nil || q.UserData != nil || settings.IsUEFI() {
		if err != nil || d.Spec.Guest != qemu.Command {
			return set, fault.Invalid("desktop %s is a %s guest, and only a qemu guest has a number of CPUs, a processor, an outward network, SSH keys or user data", d.Name, d.Spec.Guest)
		}
		if settings.CPUs = cmp.Or(int(q.GetCpus()), settings.CPUs); q.Outward != nil {
			settings.NoOutward = !q.GetOutward()
		}
		settings.Processor = cmp.Or(qemu.Processor(q.GetProcessor()), settings.Processor)
		if err := settings.Grow(d.Spec.DiskBytes, set.DiskBytes); err != nil {
			return set, fault.Invalid("desktop %s: %w", d.Name, err)
		}
		var version int
		s.Site.Read(func(state *ledger.State) { version = state.Version })
		if err := cmp.Or(reseed(&settings, d, q, version), s.errIfTooNew(settings)); err != nil {
			return set, err
		}
		settings.Board = settings.Brief()
		set.Args = settings.Args()
	}
	driver, ok := s.Guests[d.Spec.Guest]
	if !ok {
		return set, fault.Unavailable("%s cannot run guests of kind %q", s.self, d.Spec.Guest)
	}
	err := driver.Check(guest.Config{ID: d.Spec.ID, Desktop: d.Name, MemoryBytes: set.MemoryBytes, DiskBytes: set.DiskBytes, Args: set.Args})
	if bootsElsewhere := errors.Is(err, guest.ErrNoEmulator) && len(guest.Unable(s.Guests)) > 0; err != nil && !bootsElsewhere {
		return set, fault.Invalid("desktop %s: %w", d.Name, err)
	}
	var most int64
	err = s.local.Read(func(state *ledger.State) {
		for _, n := range state.Nodes {
			most = max(most, n.Memory)
		}
	})
	if err == nil && set.MemoryBytes > max(most-ledger.Overhead(d.Spec.Guest, set.MemoryBytes), d.Spec.MemoryBytes) {
		err = fault.Errorf(connect.CodeResourceExhausted, "no node of site %s has over %s of memory for desktops and their emulators", s.self.Site(), show.Bytes(uint64(most)))
	}
	return set, err
}
