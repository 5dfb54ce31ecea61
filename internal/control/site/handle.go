package site

import (
	"context"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Handle is how ordinary goroutines use an agent that runs on a real loop.
type Handle struct {
	*loop.Real

	// Agent may be used only inside Do, Wait and loop.Await.
	Agent *Agent

	changes map[string]chan struct{} // guarded by the loop
}

// OpenHandle opens an agent on a real loop, which takes the place of cfg.Loop. The caller starts it.
func OpenHandle(cfg Config) (*Handle, error) {
	h := &Handle{Real: loop.NewReal(), changes: map[string]chan struct{}{}}
	changed := cfg.Changed
	cfg.Loop, cfg.LeaseLoop = h.Real, h.Real.At(loop.High)
	cfg.FS = vfs.Bounded(cfg.FS) // every replica may be at it at once. LedgerFS is not, and waits behind none of them
	cfg.Changed = func(d *ledger.Desktop) {
		if c, ok := h.changes[d.Name]; ok {
			close(c)
			delete(h.changes, d.Name)
		}
		changed(d)
	}
	var err error
	h.Agent, err = Open(cfg)
	return h, err
}

// At returns a handle whose calls wait for the loop at another priority.
func (h *Handle) At(p loop.Priority) *Handle { return &Handle{h.Real.At(p), h.Agent, h.changes} }

// Deliver gives the agent one of Messages. Only a replica's message, which may be large, makes the caller wait its turn:
// datagrams share one reader with users' packets.
func (h *Handle) Deliver(from cluster.Member, msg any) {
	receive := func() { h.Agent.Receive(from, msg) }
	switch p := priority(msg); {
	case Lane(msg) == wan.Bulk:
		h.Do(receive)
	case p == loop.High: // these are most of what an idle node hears, and the datagrams among them are brief
		h.Real.At(p).Offer(receive)
	default:
		h.Real.At(p).Post(receive)
	}
}

// Close stops the loop and closes the agent.
func (h *Handle) Close() error {
	h.Stop()
	return h.Agent.Close()
}

// Apply proposes a command and waits for the ledger's answer. It may yet be applied after ctx has ended.
func (h *Handle) Apply(ctx context.Context, c ledger.Command) error {
	return h.Wait(ctx, func(done func(error)) { h.Agent.Propose(c, done) })
}

// Read calls f on the loop and reports true, unless this node's ledger may be more than a lease old. f must not keep the state.
func (h *Handle) Read(f func(*ledger.State)) (current bool) {
	h.Do(func() {
		if current = h.Agent.Current(); current {
			f(h.Agent.State())
		}
	})
	return current
}

// Refresh waits until this node's ledger has all that any node's had when it was called, or until the node has lost its lease or ctx ends.
func (h *Handle) Refresh(ctx context.Context) {
	_ = h.Wait(ctx, func(done func(error)) { h.Agent.refresh(func(bool) { done(nil) }) })
}

// Record returns what this node's ledger holds for a name.
func (h *Handle) Record(name string) *ledger.Desktop {
	record := &ledger.Desktop{Name: name}
	h.Do(func() { record = h.Agent.State().Desktop(name) })
	return record
}

// Watch returns a channel that is closed when the name's record or claim next changes.
func (h *Handle) Watch(name string) <-chan struct{} {
	var changed chan struct{}
	h.Do(func() {
		if h.changes[name] == nil {
			h.changes[name] = make(chan struct{})
		}
		changed = h.changes[name]
	})
	return changed
}

// Until waits for a record that satisfies ok, which is called off the loop.
func (h *Handle) Until(ctx context.Context, name string, ok func(*ledger.Desktop) bool) (*ledger.Desktop, error) {
	for {
		changed := h.Watch(name)
		if record := h.Record(name); ok(record) {
			return record, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// ReadReplica calls read on the replica's store, and again each time that a rotten block has been repaired.
func (h *Handle) ReadReplica(ctx context.Context, r *replica.Replica, read func(*store.Store) error) error {
	for {
		ended := r.Reading()
		err := read(r.Store())
		ended()
		rot, ok := errors.AsType[*store.RotError](err)
		if !ok {
			return err
		}
		if err := h.Wait(ctx, func(done func(error)) { r.Repair(rot, done) }); err != nil {
			return err
		}
	}
}
