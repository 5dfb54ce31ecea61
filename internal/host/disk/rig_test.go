package disk

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newSite runs three agents in this process, with their files in memory.
func newSite(t *testing.T, hook memfs.Hook) map[cluster.Node]*site.Handle {
	roster, err := cluster.NewRoster([]cluster.Contact{{Node: "a/1"}, {Node: "a/2"}, {Node: "a/3"}})
	require.NoError(t, err)
	handles, inboxes := map[cluster.Node]*site.Handle{}, map[cluster.Node]chan func(){}
	for _, node := range roster.Nodes("a") {
		self := cluster.Member{Node: node, Incarnation: 1}
		inboxes[node] = make(chan func(), 1<<12)
		fs := memfs.New()
		fs.SetHook(hook)
		handles[node], err = site.OpenHandle(site.Config{
			Self: self, Roster: roster, Memory: 1 << 30, Settings: config.Agreed{FailoverAfter: config.Duration(time.Hour)}, FS: fs, LedgerFS: fs, SpillFS: memfs.New(), SpillDir: "/spills", MarkDir: "/marks", Dir: "/data",
			Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), Log: slog.New(slog.DiscardHandler),
			Send: func(to cluster.Node, msg any) {
				decoded, err := site.Messages.Decode(site.Messages.Append(nil, msg))
				assert.NoError(t, err)
				select {
				case inboxes[to] <- func() { handles[to].Agent.Receive(self, decoded) }:
				default:
				}
			},
			Boot:     func(_ *ledger.Desktop, done func(guest.Control, error)) { done(nil, errors.New("no guests here")) },
			Admitted: func() {}, Changed: func(*ledger.Desktop) {}, Failed: func(err error) { assert.NoError(t, err) },
		})
		require.NoError(t, err)
	}
	var carriers sync.WaitGroup
	t.Cleanup(carriers.Wait)
	for node, h := range handles {
		h.Do(h.Agent.Start)
		carriers.Go(func() {
			defer func() { assert.NoError(t, h.Close()) }()
			for t.Context().Err() == nil {
				select {
				case deliver := <-inboxes[node]:
					h.Do(deliver)
				case <-t.Context().Done():
				}
			}
		})
	}
	return handles
}

// stoppedDisk returns the disk of a stopped desktop, whose image has the given content.
func stoppedDisk(t *testing.T, content []byte) *Disk { return hookedDisk(t, content, nil) }

// hookedDisk is stoppedDisk with a hook on every node's files.
func hookedDisk(t *testing.T, content []byte, hook memfs.Hook) *Disk {
	return sizedDisk(t, int64(len(content)), content, hook)
}

// sizedDisk is hookedDisk for an image that has zeros after its content.
func sizedDisk(t *testing.T, size int64, content []byte, hook memfs.Hook) *Disk {
	return diskAt(t, newSite(t, hook), size, content)
}

func diskAt(t *testing.T, handles map[cluster.Node]*site.Handle, size int64, content []byte) *Disk {
	library, err := image.OpenLibrary(t.TempDir())
	require.NoError(t, err)
	importer, err := library.Import(size, nil)
	require.NoError(t, err)
	require.NoError(t, importer.Write(0, content))
	layers, err := importer.Commit()
	require.NoError(t, err)
	img, err := library.Open(layers)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	h, create := handles["a/1"], ledger.Create{Name: "d", Spec: ledger.Spec{ID: "1", Layers: layers, DiskBytes: img.Size()}}
	require.Eventually(t, func() (joined bool) {
		h.Do(func() { joined = h.Agent.Current() && len(h.Agent.State().Nodes) == len(handles) })
		return joined
	}, time.Minute, time.Millisecond)
	require.NoError(t, h.Apply(ctx, create))
	_, err = h.Until(ctx, "d", func(d *ledger.Desktop) bool { return d.Presence == ledger.Resident })
	require.NoError(t, err)
	require.NoError(t, h.Apply(ctx, ledger.SetPower{Name: "d"}))
	host := handles[h.Record("d").Host.Node]
	record, err := host.Until(ctx, "d", func(d *ledger.Desktop) bool { return d.Stopped && d.Started })
	require.NoError(t, err)
	return newDisk(host, nil, record, img, User{Epoch: func() cluster.Epoch { return record.Epoch }})
}
