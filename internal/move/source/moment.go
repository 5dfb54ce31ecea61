package source

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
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

// ScanDisk is Scan for the disk alone, which costs next to nothing.
func (m *Mirror) ScanDisk() error {
	var tree *hashtree.Tree
	if m.source.cfg.Site.Do(func() { tree = m.source.overlay.Tree() }); tree == nil {
		return context.Canceled
	}
	m.ours[protocol.Disk] = tree
	return nil
}

// Rest frees what the only mirror of a source needs just while it sends. It keeps the receiver's tree, which shares the disk's own.
func (m *Mirror) Rest() {
	s := m.source
	if ours := m.ours[protocol.Disk]; ours != nil {
		m.theirs.trees[protocol.Disk].Share(ours)
	}
	m.ours, m.theirs.index = protocol.Trees{}, nil
	s.indexes[protocol.Disk].Store(nil)
	s.scanning.Lock()
	defer s.scanning.Unlock()
	s.last, s.heat[protocol.Disk] = protocol.Trees{}, policy.Heat{}
}

// ReadMoment returns the blocks in which the receiver's disk differs now, all read at one moment. If they are fewer than limit,
// it returns the checkpoint that they make, but for its root. Otherwise it returns the first of them, or unless partly is set, none.
func (m *Mirror) ReadMoment(ctx context.Context, limit int, partly bool) ([]store.Block, *ledger.Checkpoint, error) {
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
		if agent := s.cfg.Site.Agent; agent.Current() && agent.Hosting(s.Record.Name).Epoch == s.Record.Epoch && s.Record.Phase().Whole() {
			if moment = new(agent.Copies().Moment(s.Record.Name, at)); len(blocks) < limit {
				agent.Snapshots().Checkpointing(s.Record.Name)
			}
		}
	})
	if moment == nil {
		return nil, nil, errors.New("the desktop is no longer running at the source")
	}
	if len(blocks) == limit {
		return blocks, nil, nil
	}
	return blocks, moment, nil
}

// TakeBlocks is Take for some of those.
func (m *Mirror) TakeBlocks(blocks []store.Block, rate int64) (*Parcel, error) {
	numbers, hashes, content := make([]page.Number, len(blocks)), make([]page.Hash, len(blocks)), page.Borrow(len(blocks))
	for i, b := range blocks {
		numbers[i] = b.Number
	}
	if err := unpack(blocks, hashes, content); err != nil {
		return nil, err
	}
	p := (&Parcel{volume: protocol.Disk, numbers: numbers, hashes: hashes, content: content}).list()
	m.Take(p, rate)
	return p, nil
}
