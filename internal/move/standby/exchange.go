package standby

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// answerWithin allows for opening a large copy on a busy disk.
	answerWithin = 20 * time.Second

	labelRoom = 64 // what a block may take in a frame besides its data

	mostBranches = 4096    // in one describe
	mostPages    = 512     // in one read
	mostListed   = 1 << 18 // changes, in one contents
)

// A mark orders the copies of one desktop's memory. A wrong order costs only bytes, since senders compare hashes.
type mark struct {
	// Version is the date of the last pages that changed the copy, or the copy that it was fetched from. It never falls.
	Version uint64

	// Pages tells apart copies that were stored without a version, and a whole copy from one that has lost pages.
	Pages int
}

func (m mark) compare(other mark) int {
	return cmp.Or(cmp.Compare(m.Version, other.Version), cmp.Compare(m.Pages, other.Pages))
}

func (m mark) after(other mark) bool { return m.compare(other) > 0 }

// The frames of an exchange, in which one copy is made to match another if that is newer.
type (
	// contents comes first, from the side that gives. The other then asks, and ends with done.
	contents struct {
		Mark mark
		Root page.Hash

		// Changed, if there are any, are the pages that differ from a copy whose root is Since. Such a copy need not ask.
		Since   page.Hash
		Changed []page.Number
	}

	describe  struct{ Branches []hashtree.Branch }
	described struct{ Children wire.Hashes }

	// A read is answered with those of the pages that can be read, as they are stored now.
	read struct {
		Numbers []page.Number
		Cargo   bool // the answer may be one, which a node of protocol 3 neither asks for nor gives
	}
	blocks struct{ Blocks []store.Block }
	cargo  struct{ blocks []store.Block }

	done struct{ Mark mark }

	// failure may take the place of any answer.
	failure struct{ Reason string }
)

var frames = wire.NewUnion(map[byte]any{
	1: pull{}, 2: push{}, 3: handOver{}, 4: handedOver{}, 5: askRoom{}, 6: room{},
	10: contents{}, 11: describe{}, 12: described{}, 13: read{}, 14: blocks{}, 15: done{}, 16: failure{}, 17: cargo{},
})

// Cargo implements wire.Carrier.
func (c cargo) Cargo() [][]byte { return store.Cargo(c.blocks) }

// Load undoes Cargo.
func (c *cargo) Load(data []byte) (err error) {
	c.blocks, err = store.Unload(data)
	return err
}

func send(conn net.Conn, frame any) error {
	_ = conn.SetDeadline(time.Now().Add(answerWithin)) // also for the answer
	c, _ := frame.(cargo)
	size := int64(len(c.blocks)) * labelRoom
	for _, b := range c.blocks {
		size += int64(len(b.Data))
	}
	room := page.Borrow(page.Count(size))
	defer page.Return(room)
	_, err := conn.Write(frames.FrameIn(room, frame))
	return err
}

// receive reads a frame of the given type.
func receive[Frame any](conn net.Conn) (Frame, error) { return expect[Frame](frames.ReadFrame(conn)) }

func expect[Frame any](frame any, err error) (Frame, error) {
	want, ok := frame.(Frame)
	if f, failed := frame.(failure); failed {
		err = errors.New(f.Reason)
	} else if err == nil && !ok {
		err = fmt.Errorf("unexpected %T", frame)
	}
	return want, err
}

func ask[Answer any](conn net.Conn, question any) (answer Answer, err error) {
	if err := send(conn, question); err != nil {
		return answer, err
	}
	return receive[Answer](conn)
}

// give lets the other end take the copy, which may change meanwhile. It returns the mark that was offered, and the other copy's afterwards.
func (m *Memory) give(conn net.Conn) (ours, theirs mark, err error) {
	m.mu.Lock()
	ours, tree, given := mark{m.version, m.tree.Len()}, m.tree.Clone(), m.given
	m.mu.Unlock()
	offer := contents{Mark: ours, Root: tree.Root()}
	if given != nil {
		if changed := slices.Collect(hashtree.Diff(given, tree)); len(changed) <= mostListed {
			offer.Since, offer.Changed = given.Root(), changed
		}
	}
	var room []byte // of the last answer
	defer func() { page.Return(room) }()
	for answer := any(offer); ; {
		if !m.sound() { // so the answer may lack pages that the other copy should keep
			return ours, theirs, errors.New("the copy has been closed, or cannot be stored")
		}
		question, err := ask[any](conn, answer)
		switch q := question.(type) {
		case done:
			if q.Mark == ours {
				m.mu.Lock()
				m.given = tree
				m.mu.Unlock()
			}
			return ours, q.Mark, nil
		case describe:
			var children []page.Hash
			children, err = tree.Children(q.Branches[:min(len(q.Branches), mostBranches)])
			answer = described{children}
		case read:
			page.Return(room)
			numbers := q.Numbers[:min(len(q.Numbers), mostPages)]
			room = page.Borrow(len(numbers))
			found := m.blocks(room, numbers)
			if answer = (blocks{found}); q.Cargo {
				answer = cargo{found}
			}
		default:
			err = errors.Join(err, fmt.Errorf("the exchange ended with %T", question))
		}
		if err != nil {
			return ours, theirs, err
		}
	}
}

// take makes the copy match the one that is offered, if that is newer. Unless it is urgent, it gives way to desktops.
// An exchange that breaks off leaves the version as it was, so the next one takes the rest.
func (m *Memory) take(conn net.Conn, offer contents, urgent bool) error {
	if !offer.Mark.after(m.mark()) {
		return send(conn, done{m.mark()})
	}
	lacking, err := offer.lackedBy(m.Tree(), conn)
	if err != nil {
		return err
	}
	for numbers := range slices.Chunk(lacking, mostPages) {
		if err := m.takePages(conn, numbers, urgent); err != nil {
			return err
		}
	}
	if !m.sound() {
		return errors.New("the copy cannot be stored")
	}
	m.mu.Lock()
	m.version = offer.Mark.Version
	m.mu.Unlock()
	chans.Signal(m.wake)
	return send(conn, done{m.mark()})
}

// lackedBy returns the pages in which a tree differs from what is offered, and asks the giver if need be.
func (c contents) lackedBy(ours *hashtree.Tree, giver net.Conn) ([]page.Number, error) {
	if len(c.Changed) > 0 && c.Since == ours.Root() {
		return c.Changed, nil
	}
	descent := hashtree.NewDescent(ours, c.Root)
	for branches := descent.Next(mostBranches); len(branches) > 0; branches = descent.Next(mostBranches) {
		answer, err := ask[described](giver, describe{branches})
		if err == nil {
			err = descent.Answer(answer.Children)
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(hashtree.Diff(descent.Tree(), ours)), nil
}

func (m *Memory) takePages(conn net.Conn, numbers []page.Number, urgent bool) error {
	if !urgent {
		defer pace.Begin().End()
	}
	if err := send(conn, read{numbers, true}); err != nil {
		return err
	}
	var room []byte
	answer, err := expect[any](frames.ReadFrameIn(conn, func(size int) []byte {
		room = page.Borrow(page.Count(int64(size)))
		return room[:size]
	}))
	switch a := answer.(type) {
	case cargo:
		return m.putBlocks(a.blocks, room)
	case blocks:
		return m.putBlocks(a.Blocks, nil)
	}
	return cmp.Or(err, fmt.Errorf("unexpected %T", answer))
}

func (m *Memory) mark() mark {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return mark{m.version, m.tree.Len()}
}

func (m *Memory) sound() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return !m.closing && !m.failed.Load()
}

// blocks returns pages in their stored form, but for those that cannot be read. They may lie in room.
func (m *Memory) blocks(room []byte, numbers []page.Number) (found []store.Block) {
	stored := make([]page.Number, 0, len(numbers))
	m.mu.RLock()
	for _, n := range numbers {
		if c := m.unstored(n); c != nil {
			b := c.packed()
			b.Data = slices.Clone(b.Data)
			found = append(found, b)
		} else {
			stored = append(stored, n)
		}
	}
	m.mu.RUnlock()
	if all, err := m.get(room, stored); err == nil {
		return append(found, all...)
	}
	for _, n := range stored {
		one, _ := m.get(nil, []page.Number{n})
		found = append(found, one...)
	}
	return found
}

// putBlocks is change for another copy's blocks. It leaves the version alone.
func (m *Memory) putBlocks(blocks []store.Block, room []byte) error {
	m.awaitRoom()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changed = time.Now()
	for _, b := range blocks {
		if err := b.Check(); err != nil {
			return err
		} else if int(b.Number) >= m.tree.Pages() {
			return fmt.Errorf("page %d is past the end", b.Number)
		}
		b.Data = slices.Clip(b.Data) // since it may be overwritten
		m.put(cached{Block: b})
	}
	m.lodge(room, len(blocks))
	return nil
}
