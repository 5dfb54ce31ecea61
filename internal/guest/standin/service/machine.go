package service

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// A machine is one app's place in a Host. It implements Machine.
type machine struct {
	host  *Host
	app   App
	index int

	memoryAt, memorySize int // in the lent memory
	cacheAt, diskSize    int
	firstBlock, blocks   int // in the lent extent
}

func (m *machine) lent(offset, size int) []byte { return m.host.cfg.Work.Lent()[offset:][:size:size] }
func (m *machine) cache() []byte                { return m.lent(m.cacheAt, m.blocks*page.Size) }
func (m *machine) saves() []uint32              { return m.host.header.saves[m.firstBlock:][:m.blocks] }

func (m *machine) Memory() []byte     { return m.lent(m.memoryAt, m.memorySize) }
func (m *machine) Site() string       { return string(m.host.cfg.Site) }
func (m *machine) Now() time.Duration { return m.host.header.now }

func (m *machine) Desktop() Desktop     { return m.host.cfg.Desktop }
func (m *machine) Epoch() cluster.Epoch { return m.host.cfg.Epoch }
func (m *machine) ScreenRate() float64  { return m.host.cfg.Work.ScreenRate() }

func (m *machine) TickIn(d time.Duration) { m.host.alarm = min(m.host.alarm, m.host.ticked.Add(d)) }

func (m *machine) claim() {
	m.host.cfg.Work.Claim(m.memoryAt, m.cacheAt+m.blocks*page.Size-m.memoryAt)
}

func (m *machine) Disk() []byte {
	if m.host.header.stages[m.index] != running {
		return nil
	}
	return m.Cache()
}

func (m *machine) Cache() []byte { return m.lent(m.cacheAt, m.diskSize) }

func (m *machine) Save(offset, length int) {
	if len(m.Disk()[offset:][:length]) > 0 {
		for block := offset / page.Size; block*page.Size < offset+length; block++ {
			m.saves()[block]++
		}
	}
}

func (m *machine) Saved() bool {
	return !slices.ContainsFunc(m.saves(), func(count uint32) bool { return count > 0 })
}

func (m *machine) conns(yield func(Conn) bool) {
	for c := range m.host.server.Conns(uint8(m.index)) {
		if !yield(c) {
			return
		}
	}
}

// load returns the batch that fills the cache and then boots the app, or nil if there is none to send now.
func (m *machine) load() *workload.Batch {
	work := m.host.cfg.Work
	if !work.LendDisk() {
		m.boot(runningDiskless)
		return nil
	}
	read := workload.Transfer{Offset: m.firstBlock * page.Size, Data: m.cache()}
	return work.LentBatch([]workload.Transfer{read}, func() { m.boot(running) })
}

func (m *machine) boot(s stage) {
	m.host.header.stages[m.index] = s
	clear(m.Memory())
	m.app.Boot(m)
}

// appendWrites adds a write of each run of blocks that the app has saved.
func (m *machine) appendWrites(transfers []workload.Transfer) []workload.Transfer {
	var blocks []page.Number
	for block, count := range m.saves() {
		if count > 0 {
			blocks = append(blocks, page.Number(block))
		}
	}
	for from, to := range page.Runs(blocks) {
		offset := int(blocks[from].Offset())
		data := bytes.Clone(m.cache()[offset:][:(to-from)*page.Size])
		transfers = append(transfers, workload.Transfer{Write: true, Offset: m.firstBlock*page.Size + offset, Data: data})
	}
	return transfers
}
