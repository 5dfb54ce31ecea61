package source

import (
	"context"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A Mirror is what a receiver holds once it has applied all that was sent. Between sessions it is only a good guess.
// It covers one desktop, so that what a transfer costs says nothing about another user's data.
// One goroutine at a time may use it, once its source is open.
type Mirror struct {
	// ReadsHeaps says that the receiver can decode what codec.AllowHeaps allows. It holds until the next offer, for pages that are taken with splices.
	ReadsHeaps bool

	source    *Source
	local     bool
	known     bool
	published published
	theirs    contents
	ours      protocol.Trees // as of the last scan
	hurried   bool           // which was
}

// Pages lists some pages of each volume, in ascending order.
type Pages [protocol.Volumes][]page.Number

// Len counts them.
func (p *Pages) Len() int { return len(p[protocol.Disk]) + len(p[protocol.Memory]) }

// Mirror returns one for a receiver at a site. If held lacks a volume, the receiver is taken to hold nothing until it says.
func (s *Source) Mirror(to cluster.Site, held protocol.Trees) *Mirror {
	m := &Mirror{source: s, local: to == s.cfg.Self.Site(), known: true, theirs: contents{trees: held}}
	m.theirs.sentOnly = m.local
	for v, size := range [...]int64{protocol.Disk: s.Record.Spec.DiskBytes, protocol.Memory: s.Record.Spec.MemoryBytes} {
		if held[v] == nil || held[v].Pages() != page.Count(size) {
			m.theirs.trees[v], m.known = hashtree.New(page.Count(size)), m.known && !m.Covers(protocol.Volume(v))
		}
	}
	return m
}

// Covers reports whether a volume is sent. Inside a site, the disk's own replication does that work (X1).
func (m *Mirror) Covers(v protocol.Volume) bool {
	if v == protocol.Disk {
		return !m.local
	}
	if m.source.Asleep() { // inside a site, its copies follow it by themselves
		return !m.local
	}
	return !m.source.Record.Stopped && !m.source.diskOnly
}

// Local reports whether the receiver is at this site.
func (m *Mirror) Local() bool { return m.local }

// Known reports whether the receiver has ever said what it holds.
func (m *Mirror) Known() bool { return m.known }

// Held returns the receiver's trees, for another mirror to begin with.
func (m *Mirror) Held() (held protocol.Trees) {
	for v, tree := range m.theirs.trees {
		held[v] = tree.Clone()
	}
	return held
}

// Scan reads the desktop's hashes, as Source.Scan does.
func (m *Mirror) Scan(hurry bool) (err error) {
	m.hurried = hurry
	if m.ours, err = m.source.Scan(hurry); err != nil || hurry {
		return err
	}
	for v, ours := range m.ours {
		if ours != nil {
			m.theirs.trees[v] = m.theirs.trees[v].Clone() // since it may have come from another goroutine
			m.theirs.trees[v].Share(ours)
		}
	}
	return nil
}

// Scanned returns the desktop's hashes as of the last scan.
func (m *Mirror) Scanned() protocol.Trees { return m.ours }

// Roots returns those of the receiver's trees. One is Absent for a volume that is not sent.
func (m *Mirror) Roots() (roots [protocol.Volumes]page.Hash) {
	for v := range protocol.Volumes {
		if m.Covers(v) {
			roots[v] = m.theirs.trees[v].Root()
		}
	}
	return roots
}

// Lacking returns the pages in which the receiver differs from the last scan.
func (m *Mirror) Lacking() (lacking Pages) {
	for v := range protocol.Volumes {
		if m.Covers(v) {
			lacking[v] = m.LackingOf(v)
		}
	}
	return lacking
}

// LackingOf is Lacking for one volume that is sent.
func (m *Mirror) LackingOf(v protocol.Volume) []page.Number {
	return slices.Collect(hashtree.Diff(m.ours[v], m.theirs.trees[v]))
}

// A Learner returns a receiver's tree of each volume that has a guess, at a cost that depends on how far it is from that.
type Learner func(ctx context.Context, guesses protocol.Trees, roots [protocol.Volumes]page.Hash) (protocol.Trees, error)

// Correct makes the mirror exact, given the receiver's roots, and reports whether it already was.
func (m *Mirror) Correct(ctx context.Context, roots [protocol.Volumes]page.Hash, learn Learner) (exact bool, err error) {
	var guesses protocol.Trees
	for v := range protocol.Volumes {
		if !m.Covers(v) || m.theirs.trees[v].Root() == roots[v] {
			continue
		}
		if m.ours[v] == nil {
			if err := m.Scan(false); err != nil {
				return false, err
			}
		}
		guesses[v] = m.guess(v)
	}
	learnt, err := learn(ctx, guesses, roots)
	if err != nil {
		return false, err
	}
	exact = m.known
	for v := range protocol.Volumes {
		if learnt[v] != nil {
			m.theirs.adopt(v, learnt[v])
			exact = false
		}
	}
	m.known = true
	return exact, nil
}

// guess prefers the shadow to the desktop itself, since that is usually the very copy that the receiver holds.
func (m *Mirror) guess(v protocol.Volume) *hashtree.Tree {
	if m.known && m.theirs.trees[v].Len() > 0 {
		return m.theirs.trees[v]
	}
	if kept := m.source.shadow.memory.Load(); v == protocol.Memory && kept != nil {
		if shadow := kept.Tree(); shadow.Len() > 0 {
			return shadow
		}
	}
	return m.ours[v]
}

// Pack reads pages, each with what the receiver has that is like it.
func (m *Mirror) Pack(ctx context.Context, v protocol.Volume, numbers []page.Number) (*Parcel, error) {
	p, err := m.source.Read(ctx, v, numbers)
	if err == nil {
		m.match(p)
		m.refer(p)
	}
	return p, err
}

func (m *Mirror) match(p *Parcel) {
	if m.theirs.index == nil || !m.hurried {
		m.theirs.prepare(m.ours.Len())
	}
	m.source.match(&m.theirs, p)
}

// Take finds what the receiver has that is like each page, and from then on counts them as the receiver's.
// Splices take long to find, so only long rounds ask for them, by giving the link's rate in place of NoSplices.
func (m *Mirror) Take(p *Parcel, rate int64) {
	m.match(p)
	m.refer(p)
	if rate != NoSplices {
		m.splice(p, rate)
	}
	m.noteSent(p)
	for i, n := range p.numbers {
		m.theirs.set(p.volume, n, p.hashes[i])
	}
	if p.blocks != nil {
		m.theirs.trees[p.volume].Root() // now, while the link is busy
	}
}

// Based sets apart the pages of memory that were blocks of the image at the last scan. A long round
// sends those without reading them again: if one has changed since, the next scan will show it.
func (m *Mirror) Based(numbers []page.Number) (based []codec.Page, own []page.Number) {
	own = make([]page.Number, 0, len(numbers))
	for _, n := range numbers {
		h := m.ours[protocol.Memory].Get(n)
		if block, ok := m.source.image.Find(h); ok {
			based = append(based, codec.Page{Number: n, Hash: h, Same: codec.Ref{Source: codec.Base, Number: block}})
		} else {
			own = append(own, n)
		}
	}
	return based, own
}

// TakeBased counts such pages as the receiver's.
func (m *Mirror) TakeBased(based []codec.Page) {
	for _, p := range based {
		m.theirs.set(protocol.Memory, p.Number, p.Hash)
	}
}
