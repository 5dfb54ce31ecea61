package service

import (
	"slices"
	"time"
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const maxApps = 16

// Config describes the desktop that a Host runs in.
type Config struct {
	Desktop     Desktop
	Apps        []App
	Work        *workload.Workload // which lends memory and disk; it must be Ready
	MemoryBytes int64
	Site        cluster.Site
	Epoch       cluster.Epoch
	Send        func(route, packet []byte)
}

// A Host runs a desktop's apps in one process, in memory that it borrows from the workload:
//
//	header  the session.Server's  for each app: its memory, the cache of its disk
//
// It is for one goroutine at a time.
type Host struct {
	cfg      Config
	header   *header
	machines []*machine // by app; nil for one that does not fit
	server   *session.Server
	ticked   clock.Time
	alarm    clock.Time // when the next tick is wanted, if one is
}

// The header has the first page. All zeros is a desktop whose apps have not been used.
type header struct {
	now    time.Duration
	stages [maxApps]stage
	saves  [workload.ExtentBlocks]uint32 // for each block of the disk, the calls of Save that are not yet durable
}

type stage uint8

const (
	unused stage = iota
	loading
	running
	runningDiskless
)

// NewHost takes up what the lent memory holds, or else borrows it and starts afresh.
func NewHost(now clock.Time, cfg Config) *Host {
	const _ = page.Size - unsafe.Sizeof(header{})
	h, plan := &Host{cfg: cfg}, session.NewPlan(cfg.MemoryBytes)
	first := page.Size + plan.Size()
	end := h.place(first)
	fresh := len(cfg.Work.Lent()) == 0
	if fresh {
		cfg.Work.Lend(end)
	}
	memory := cfg.Work.Lent()
	cfg.Work.Claim(0, page.Size+plan.Front())
	if h.header = (*header)(unsafe.Pointer(&memory[0])); fresh {
		*h.header = header{}
		plan.Format(memory[page.Size:])
	}
	for i, m := range h.machines {
		if h.header.stages[i] != unused {
			m.claim()
		}
	}
	h.server = session.NewServer(now, session.ServerConfig{
		Plan: plan, Memory: memory[page.Size:first], Boot: cfg.Work.Booted(), Epoch: cfg.Epoch, Handler: handler{h}, Send: cfg.Send,
		Claim: func(offset, size int) { cfg.Work.Claim(page.Size+offset, size) },
	})
	return h
}

// Size returns how much of a desktop's memory a Host borrows.
func Size(apps []App, memoryBytes int64) int {
	h := Host{cfg: Config{Apps: apps, MemoryBytes: memoryBytes}}
	return h.place(page.Size + session.NewPlan(memoryBytes).Size())
}

// place lays out the apps that fit, from the given offset, and returns where they end.
func (h *Host) place(offset int) int {
	h.machines = make([]*machine, min(len(h.cfg.Apps), maxApps))
	limit, block := offset+int(h.cfg.MemoryBytes/4), 0
	for i := range h.machines {
		m := &machine{host: h, app: h.cfg.Apps[i], index: i, memoryAt: offset, firstBlock: block}
		m.memorySize, m.diskSize = m.app.Size(h.cfg.MemoryBytes)
		m.cacheAt, m.blocks = offset+page.Count(int64(m.memorySize))*page.Size, page.Count(int64(m.diskSize))
		// Each has its place on the disk even if it does not fit in memory.
		if block += m.blocks; m.cacheAt+m.blocks*page.Size <= limit && block <= workload.ExtentBlocks {
			h.machines[i], offset = m, m.cacheAt+m.blocks*page.Size
		}
	}
	return offset
}

// Resume is as session.Server's.
func (h *Host) Resume(epoch cluster.Epoch) {
	h.cfg.Epoch = epoch
	h.server.Resume(epoch)
}

// Receive acts on a user's packet.
func (h *Host) Receive(at clock.Time, route, packet []byte) { h.server.Receive(at, route, packet) }

// Step runs the apps, and sends what is due. The desktop has run for elapsed since the last.
func (h *Host) Step(now clock.Time, elapsed time.Duration) {
	h.header.now += elapsed
	if now.Sub(h.ticked) >= TickInterval {
		h.ticked, h.alarm = now, stream.Never
		for i, m := range h.machines {
			if h.header.stages[i] >= running {
				m.app.Tick(m, m.conns)
			}
		}
	}
	h.server.Step(now, elapsed)
}

// Deadline returns when Step should next be called, if no packet arrives before.
func (h *Host) Deadline() clock.Time {
	return min(h.server.Deadline(), max(h.alarm, h.ticked.Add(TickInterval)))
}

// NextBatch returns the apps' disk work, or nil. No batch may be outstanding. One that is not committed is asked for again.
func (h *Host) NextBatch() *workload.Batch {
	for i, m := range h.machines {
		if h.header.stages[i] == loading {
			return m.load()
		}
	}
	var transfers []workload.Transfer
	for i, m := range h.machines {
		if h.header.stages[i] == running {
			transfers = m.appendWrites(transfers)
		}
	}
	if transfers == nil {
		return nil
	}
	saves := h.header.saves
	return h.cfg.Work.LentBatch(transfers, func() {
		for block, count := range saves {
			h.header.saves[block] -= count
		}
	})
}

type handler struct{ *Host }

func (h handler) Accept(name string) (uint8, error) {
	i := slices.IndexFunc(h.cfg.Apps[:len(h.machines)], func(app App) bool { return app.Name() == name })
	switch {
	case i < 0:
		return 0, session.ErrNoService
	case h.machines[i] == nil:
		return 0, session.ErrFull
	case h.header.stages[i] >= running:
	case h.machines[i].blocks == 0:
		h.machines[i].claim()
		h.machines[i].boot(runningDiskless)
	default:
		h.machines[i].claim()
		h.header.stages[i] = loading
		return 0, session.ErrNotYet
	}
	h.machines[i].TickIn(0)
	return uint8(i), nil
}

func (h handler) Serve(c *session.Conn) {
	m := h.machines[c.Service()]
	m.app.Serve(m, c)
}
