package outbound

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A node holds flows for so many desktops that are elsewhere, and so many flows in all. Beyond that, those that left first lose theirs.
const maxAbsent, maxAbsentFlows = 512, 16384

// A holder is the daemon's hold on one of this node's.
type holder struct {
	*sender

	// Guarded by the Exchange.
	flows  []guestnet.Flow
	epoch  cluster.Epoch // of the latest guest that it has answered
	silent int           // ticks since it last answered its guest
	left   clock.Time    // when that was first heard at another node, or zero while it is here
}

func (x *Exchange) folder(key guestnet.Key) string {
	return filepath.Join(x.cfg.Dir, hex.EncodeToString(append(key.Desktop[:], key.ID[:]...)))
}

// adoptHolders takes up those that an earlier daemon left.
func (s server) adoptHolders(ctx context.Context) {
	entries, _ := os.ReadDir(s.Exchange.cfg.Dir) // without the folder, there are none
	for _, entry := range entries {
		if key, err := hex.DecodeString(entry.Name()); err == nil && len(key) == 16 {
			s.attach(ctx, guestnet.Key{Desktop: [8]byte(key), ID: [8]byte(key[8:])})
		}
	}
	s.Exchange.adopted.Store(true)
}

func (s server) startHolder(ctx context.Context, key guestnet.Key, desktop string) {
	dir := s.Exchange.folder(key)
	if _, err := os.Stat(dir); err == nil {
		return
	}
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = s.Exchange.cfg.Start(dir, desktop)
	}
	if err != nil && s.complaints.Allow() {
		s.Log.Warn("cannot start the holder of a guest's outward connections", "desktop", desktop, "error", err)
	}
	s.attach(ctx, key)
}

// attach serves a holder until it ends or ctx does, and then removes what is left of one that has ended.
func (s server) attach(ctx context.Context, key guestnet.Key) {
	x, dir := s.Exchange, s.Exchange.folder(key)
	clearUp := func() {
		if said, _ := os.ReadFile(filepath.Join(dir, process.LogName)); len(said) > 0 {
			s.Log.Warn("the holder of a guest's outward connections failed", "error", string(said))
		}
		_ = os.RemoveAll(dir) // or else the next daemon does
	}
	conn, err := socket.Dial(ctx, filepath.Join(dir, process.SocketName))
	if err != nil {
		if process.Ended(err) {
			clearUp()
		}
		return
	}
	h := &holder{sender: newSender(guestnet.NewLine(conn))}
	x.mu.Lock()
	x.holders[key] = h
	x.mu.Unlock()
	x.workers.Go(func() {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if s.serveHolder(ctx, key, h); ctx.Err() != nil { // it lives on, and must not be called gone
			return
		}
		x.mu.Lock()
		delete(x.holders, key)
		x.mu.Unlock()
		clearUp()
	})
}

func (s server) serveHolder(ctx context.Context, key guestnet.Key, h *holder) {
	x, desktop, listed := s.Exchange, "", make(chan struct{}, 1)
	serving, cancel := context.WithCancel(ctx)
	defer cancel()
	x.workers.Go(func() { s.reviewHolder(serving, h, listed) })
	h.line.Run(func(f guestnet.Frame) {
		switch f.Key = key; f.Kind {
		case guestnet.List:
			if desktop == "" {
				desktop = string(f.Node)
			}
			x.mu.Lock()
			h.flows = guestnet.DecodeFlows(f.Body)
			x.mu.Unlock()
			chans.Signal(listed)
		case guestnet.Sent, guestnet.Fetched:
			x.workers.Go(func() {
				if await(ctx, func() bool { return s.Uplink(desktop, f.Kind == guestnet.Fetched, int(f.Number)) }) == nil {
					h.line.Send(guestnet.Frame{Kind: f.Kind, Number: f.Number})
				}
			})
		case guestnet.Here:
			x.mu.Lock()
			if h.epoch, h.silent, h.left = f.Epoch, 0, cmp.Or(h.left, clock.Now()); f.Node == x.cfg.Self {
				h.left = 0
			}
			x.mu.Unlock()
			fallthrough
		default:
			if x.admit(h.sender, desktop, f) {
				x.send(toGuest, f)
			}
		}
	})
}

func (x *Exchange) deliverToHolder(f guestnet.Frame) {
	adopted := x.adopted.Load()
	x.mu.Lock()
	h := x.holders[f.Key]
	stale := h != nil && f.Epoch < h.epoch
	x.mu.Unlock()
	switch {
	case f.Kind == guestnet.Cut && h != nil && !stale: // which a holder obeys whoever sends it
		h.line.Send(f)
		x.send(toGuest, guestnet.Frame{Kind: guestnet.Cut, Key: f.Key, Epoch: f.Epoch, Node: f.Node})
	case !slices.Contains([]guestnet.Kind{guestnet.Carry, guestnet.Ping, guestnet.Again, guestnet.End}, f.Kind):
	case h != nil:
		f.Number += uint64(clock.Now())
		h.line.Send(f)
	case adopted:
		x.send(toGuest, guestnet.Frame{Kind: guestnet.Gone, Key: f.Key, Epoch: f.Epoch, Node: f.Node})
	}
}

// pruneHolders ends those whose guest is not heard, and those beyond the node's limits.
func (x *Exchange) pruneHolders() {
	x.mu.Lock()
	defer x.mu.Unlock()
	end := guestnet.Frame{Kind: guestnet.End, Epoch: math.MaxUint64}
	var absent []*holder
	for _, h := range x.holders {
		if h.silent++; h.silent > guestGoneAfter {
			h.line.Send(end)
		} else if h.left != 0 {
			absent = append(absent, h)
		}
	}
	slices.SortFunc(absent, func(a, b *holder) int { return cmp.Compare(b.left, a.left) })
	flows := 0
	for i, h := range absent {
		if flows += len(h.flows); i >= maxAbsent || flows > maxAbsentFlows {
			h.line.Send(end)
		}
	}
}

// Holding returns how many flows have their sockets at this node, and would end with it.
func (x *Exchange) Holding() (flows int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, h := range x.holders {
		flows += len(h.flows)
	}
	return flows
}
