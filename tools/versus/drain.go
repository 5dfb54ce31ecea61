package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// prepareDrain is the operator's order, which is taken back once the desktop has left.
func (d *driftdesk) prepareDrain(ctx context.Context) (move, error) {
	api, show := d.api(home), &apiv1.GetDesktopRequest{Name: desktopName}
	before, err := api.GetDesktop(ctx, show)
	host := before.GetDesktop().GetHost()
	return func(ctx context.Context) (slog.Value, error) {
		_, err := api.StartDrain(ctx, &apiv1.StartDrainRequest{Target: host})
		now := before
		for err == nil && latestMove(now.GetDesktop()) == latestMove(before.GetDesktop()) {
			if err = clock.Sleep(ctx, 10*pollInterval); err == nil {
				now, err = api.GetDesktop(ctx, show)
			}
		}
		if err != nil {
			return slog.Value{}, err
		}
		account, err := d.follow(ctx, latestMove(now.GetDesktop()))
		if err == nil {
			_, err = api.EndDrain(ctx, &apiv1.EndDrainRequest{Target: host})
		}
		return account, err
	}, err
}

func latestMove(d *apiv1.Desktop) (id string) {
	var latest time.Time
	for _, m := range d.GetMoves() {
		if at := m.GetRequested().AsTime(); at.After(latest) {
			id, latest = m.GetId(), at
		}
	}
	return id
}

// prepareDrain starts a process at home's other machine. The two share the disk, so only memory is sent, and at any rate.
func (m *migrator) prepareDrain(ctx context.Context) (move, error) {
	const unlimited = 1 << 40
	to := spareMachine
	if m.source.node == to {
		to = machineAt(home)
	}
	uri, err := m.startTarget(ctx, to)
	if err != nil {
		return nil, err
	}
	source, target := m.source, m.target
	source.do("migrate-set-parameters", qmp.Args{"downtime-limit": m.DowntimeLimit, "max-bandwidth": unlimited})
	target.do("cont", nil) // as soon as it has all come
	return func(ctx context.Context) (slog.Value, error) {
		source.do("migrate", uri)
		return m.conclude(ctx)
	}, errors.Join(source.err, target.err)
}
