package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A match is the contenders on one kind of link. All their desktops work throughout, and one moves at a time.
type match struct {
	contenders []*contender
	trips      []trip
}

// play returns the trips that were made, also after an error.
func play(ctx context.Context, k kit, p path) (_ []trip, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var m match
	defer func() { err = errors.Join(err, m.each((*contender).Close)) }()
	for _, name := range k.contenders {
		c, err := newContender(k, p, name)
		if err != nil {
			return nil, err
		}
		m.contenders = append(m.contenders, c)
	}
	if m.each(func(c *contender) error {
		err := c.boot(ctx)
		if err != nil {
			abort(c.blame(err))
		}
		return err
	}) != nil {
		return nil, context.Cause(ctx)
	}

	for trial := range k.trials {
		if err := m.trial(ctx, away(trial), k.stay); err != nil {
			return m.trips, err
		}
	}
	for trial := 0; p.fast && trial < k.trials; trial++ {
		if err := m.inTurn(ctx, drain, home, k.stay); err != nil {
			return m.trips, err
		}
	}
	err = m.each(func(c *contender) error {
		for i := 0; c.name == driftdeskName && i < k.moves; i++ {
			if err := m.travel(ctx, c, inARow, sites(1)[(i+1)%2]); err != nil {
				return err
			}
		}
		return c.examine()
	})
	return m.trips, err
}

func (m *match) trial(ctx context.Context, site cluster.Site, stay time.Duration) error {
	if err := m.inTurn(ctx, firstVisit, site, 0); err != nil {
		return err
	}
	return m.inTurn(ctx, comeback, home, stay)
}

// inTurn moves each contender's desktop, once it has stayed so long where it is.
func (m *match) inTurn(ctx context.Context, what kind, to cluster.Site, stay time.Duration) error {
	for _, c := range m.contenders {
		if err := clock.Sleep(ctx, time.Until(c.arrived.Add(stay))); err != nil {
			return err
		}
		if err := m.travel(ctx, c, what, to); err != nil {
			return c.blame(err)
		}
	}
	return nil
}

func (m *match) travel(ctx context.Context, c *contender, what kind, to cluster.Site) error {
	t, err := c.travel(ctx, what, to)
	if err != nil {
		return fmt.Errorf("move to %s: %w", to, err)
	}
	m.trips = append(m.trips, t)
	return nil
}

// each calls f for all the contenders at once.
func (m *match) each(f func(*contender) error) (err error) {
	results := make(chan error)
	for _, c := range m.contenders {
		go func() { results <- c.blame(f(c)) }()
	}
	for range m.contenders {
		err = errors.Join(err, <-results)
	}
	return err
}
