package source

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// BlocksLacking returns in how many blocks of the disk the receiver differs from the last scan.
func (m *Mirror) BlocksLacking() (count int) {
	if m.known && m.Covers(protocol.Disk) {
		for range hashtree.Diff(m.ours[protocol.Disk], m.theirs.trees[protocol.Disk]) {
			count++
		}
	}
	return count
}

// TakeMoment is Take for the blocks in which the receiver's disk differs now, all read at one moment. If they are
// fewer than limit, it returns the checkpoint that they make. Otherwise it takes the first of them, or unless partly is set, none.
func (m *Mirror) TakeMoment(ctx context.Context, limit int, partly bool) (*Parcel, *ledger.Checkpoint, error) {
	s, at, held := m.source, time.Now(), m.theirs.trees[protocol.Disk]
	var blocks []store.Block
	if err := s.cfg.Site.ReadReplica(ctx, s.overlay, func(st *store.Store) (err error) {
		blocks, err = st.Changes(held, limit)
		return err
	}); err != nil || len(blocks) == limit && !partly {
		return nil, nil, err
	}
	var moment *ledger.Checkpoint
	s.cfg.Site.Do(func() { // a replica that another host has begun to mend is a mixture, and one without a lease may be far behind
		if agent := s.cfg.Site.Agent; agent.Current() && agent.Hosting(s.Record.Name).Epoch == s.Record.Epoch {
			moment = new(agent.Copies().Moment(s.Record.Name, at))
		}
	})
	if moment == nil {
		return nil, nil, errors.New("the desktop is no longer running at the source")
	}
	numbers, hashes, content := make([]page.Number, len(blocks)), make([]page.Hash, len(blocks)), page.Borrow(len(blocks))
	for i, b := range blocks {
		numbers[i] = b.Number
	}
	if err := unpack(blocks, hashes, content); err != nil {
		return nil, nil, err
	}
	m.theirs.prepare()
	p, err := s.parcel(&m.theirs, protocol.Disk, numbers, hashes, content)
	if err != nil {
		return nil, nil, err
	}
	for _, b := range blocks {
		m.theirs.set(protocol.Disk, b.Number, b.Hash)
	}
	if len(blocks) == limit {
		return p, nil, nil
	}
	moment.Root = m.theirs.trees[protocol.Disk].Root()
	return p, moment, nil
}
