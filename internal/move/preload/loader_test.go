package preload

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move"
)

const memoryBytes = 4 << 20

// A puppet is a guest with real memory and no process.
type puppet struct {
	guest.Guest
	config guest.Config
	region *memory.Region
}

func (p puppet) Config() guest.Config    { return p.config }
func (p puppet) Memory() *memory.Region  { return p.region }
func (p puppet) Tracker() memory.Tracker { return memory.NewKernelTracker(p.region) }
func (p puppet) Done() <-chan struct{}   { return nil }
func (p puppet) Close() error            { return p.region.Close() }

type puppeteer struct{ guest.Driver }

func (puppeteer) Create(_ context.Context, c guest.Config) (guest.Guest, error) {
	region, err := memory.Create(c.MemoryBytes)
	return puppet{config: c, region: region}, err
}

// A stored copy has the byte that fills each page, and notes which pages are read.
type stored struct {
	fills map[page.Number]byte
	read  []page.Number
}

func filled(b byte) []byte { return bytes.Repeat([]byte{b}, page.Size) }

func (s *stored) Lost() bool { return false }

func (s *stored) Tree() *hashtree.Tree {
	tree := hashtree.New(memoryBytes / page.Size)
	for n, b := range s.fills {
		tree.Set(n, machine.Sum(filled(b)))
	}
	return tree
}

func (s *stored) Read(numbers []page.Number, dst func(i int) []byte) (hashes []page.Hash) {
	for i, n := range numbers {
		copy(dst(i), filled(s.fills[n]))
		hashes, s.read = append(hashes, machine.Sum(dst(i))), append(s.read, n)
	}
	return hashes
}

func TestAReturnReadsOnlyWhatItsSealedLeftoverLacks(t *testing.T) {
	const kept, writtenLate, changed, cleared, added = 1, 2, 3, 4, 5
	spec := ledger.Spec{Guest: "puppet", ID: "first", MemoryBytes: memoryBytes}
	pool := machine.NewPool(map[string]guest.Driver{"puppet": puppeteer{}}, slog.Default(), func(string) {}, func(guest.Guest) {})
	defer pool.Close()
	pool.Leftovers.KeepOnly(func(string) bool { return true })
	old, err := pool.Create(t.Context(), "alice", spec)
	require.NoError(t, err)
	require.NoError(t, old.Fill([]page.Number{kept, writtenLate, changed, cleared}, bytes.Repeat(filled(7), 4)))
	audited, err := old.Audit()
	require.NoError(t, err)
	require.NoError(t, pool.Leftovers.Keep(old, audited))
	require.NoError(t, old.Memory().Write(writtenLate, filled(8)))
	require.NoError(t, old.Memory().Seal())

	standby := &stored{fills: map[page.Number]byte{kept: 7, writtenLate: 7, changed: 9, added: 9}}
	l := NewLoader(move.Config{Machines: pool, Log: slog.Default(), Checking: func(*machine.Machine) {}}, "alice", spec, "", standby)
	<-l.Ready()
	require.NoError(t, l.Finish(standby))
	require.ElementsMatch(t, []page.Number{writtenLate, changed, added}, standby.read)
	held, err := l.Guest().Audit()
	require.NoError(t, err)
	require.Equal(t, standby.Tree().Root(), held.Root())
	require.Equal(t, held.Root(), l.Guest().Tree().Root())
}
