package save

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A puppet is a guest with real memory and no process.
type puppet struct {
	guest.Guest
	config guest.Config
	region *memory.Region
	done   chan struct{}
}

func (p puppet) Config() guest.Config    { return p.config }
func (p puppet) Memory() *memory.Region  { return p.region }
func (p puppet) Tracker() memory.Tracker { return memory.NewKernelTracker(p.region) }
func (p puppet) Paused() bool            { return true }
func (p puppet) Kill()                   { close(p.done) }
func (p puppet) Done() <-chan struct{}   { return p.done }
func (p puppet) Close() error            { return p.region.Close() }

type puppeteer struct{ guest.Driver }

func (puppeteer) Create(_ context.Context, c guest.Config) (guest.Guest, error) {
	region, err := memory.Create(c.MemoryBytes)
	return puppet{config: c, region: region, done: make(chan struct{})}, err
}

const a, b, c cluster.Node = "site/1", "site/2", "site/3"

var everyNode = []cluster.Node{a, b, c}

// A rig is a site's stores.
type rig struct {
	testing.TB
	stores map[cluster.Node]*Store
	pool   *machine.Pool
	pages  int // of each guest
	down   sync.Map
}

func newRig(t testing.TB, pages int) *rig {
	log := slog.New(slog.DiscardHandler)
	r := &rig{TB: t, stores: map[cluster.Node]*Store{}, pages: pages}
	r.pool = machine.NewPool(map[string]guest.Driver{"puppet": puppeteer{}}, log, func(string) {}, func(guest.Guest) {})
	t.Cleanup(r.pool.Close)
	var servers sync.WaitGroup
	for _, self := range everyNode {
		s, err := Open(Config{Self: self, Dir: t.TempDir(), Log: log, Dial: func(_ context.Context, to cluster.Node) (net.Conn, error) {
			if _, down := r.down.Load(to); down {
				return nil, errors.New("no answer")
			}
			ours, theirs := net.Pipe()
			servers.Go(func() { r.stores[to].Serve(t.Context(), self, theirs) })
			return ours, nil
		}})
		require.NoError(t, err)
		r.stores[self] = s
	}
	t.Cleanup(servers.Wait)
	return r
}

func (r *rig) guest() *machine.Machine {
	m, err := r.pool.Receive(r.Context(), "alice", ledger.Spec{Guest: "puppet", ID: "0a", MemoryBytes: int64(r.pages) * page.Size}, "")
	require.NoError(r, err)
	return m
}

// testPages ends within a stretch.
const testPages = 3*stretchPages + 5

// The pages of a test's memory that are not holes. The second stretch has none.
const text, noise, zeros, far, last page.Number = 0, 1, 2, 2*stretchPages + 100, testPages - 1

func contentOf(n page.Number) []byte {
	content := make([]byte, page.Size)
	switch n {
	case text, last:
		copy(content, bytes.Repeat(fmt.Append(nil, "page ", n), 300))
	case noise, far:
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(content)
	}
	return content
}

// saved saves that memory at the first of the nodes, and secures it at the others.
func (r *rig) saved(at ...cluster.Node) Key {
	m := r.guest()
	for _, n := range []page.Number{text, noise, zeros, far, last} {
		require.NoError(r, m.Memory().Write(n, contentOf(n)))
	}
	k, err := r.stores[at[0]].WriteMachine(r.Context(), m)
	require.NoError(r, err)
	tree, err := m.Audit()
	require.NoError(r, err)
	require.Equal(r, Key{"alice", "0a", tree.Root()}, k)
	for _, other := range at[1:] {
		require.NoError(r, r.stores[at[0]].Secure(r.Context(), k, other, at[:1]))
	}
	return k
}

// load returns nil only if the guest then holds the memory, and knows so.
func (r *rig) load(k Key, at cluster.Node, from ...cluster.Node) error {
	m := r.guest()
	defer m.Kill()
	if err := r.stores[at].Load(r.Context(), k, from, m); err != nil {
		return err
	}
	held, err := m.Audit()
	require.NoError(r, err)
	require.Equal(r, k.Root, held.Root())
	return nil
}

func (r *rig) change(k Key, at cluster.Node, edit func(file []byte) []byte) {
	path, err := r.stores[at].path(k)
	require.NoError(r, err)
	file, err := os.ReadFile(path)
	require.NoError(r, err)
	require.NoError(r, os.WriteFile(path, edit(file), 0o600))
}

// rot spoils a page of noise, which is stored as it is.
func (r *rig) rot(k Key, at cluster.Node, n page.Number) {
	r.change(k, at, func(file []byte) []byte {
		file[bytes.Index(file, contentOf(n))+9]++
		return file
	})
}
