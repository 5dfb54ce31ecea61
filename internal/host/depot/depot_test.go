package depot

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

func contactsOf(sites ...cluster.Site) (contacts []cluster.Contact) {
	for _, site := range sites {
		for i := range cluster.MinNodes {
			contacts = append(contacts, cluster.Contact{Node: cluster.Node(fmt.Sprint(site, "/", i))})
		}
	}
	return contacts
}

func TestSourcesAreTheLANThenTheLikelyThenAll(t *testing.T) {
	sites := []cluster.Site{"a", "b", "c", "d"}
	roster, err := cluster.NewRoster(contactsOf(sites...))
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		home, likely := rapid.SampledFrom(sites).Draw(t, "home"), rapid.SampledFrom(append(sites, "unknown")).Draw(t, "likely")
		d := &Depot{self: roster.Nodes(home)[1], roster: roster}
		asked := slices.Collect(d.sources([]cluster.Site{likely}))
		require.True(t, slices.IsSortedFunc(asked, func(a, b cluster.Node) int {
			rank := map[cluster.Site]int{likely: -1, home: -2}
			return rank[a.Site()] - rank[b.Site()]
		}), asked)
		require.NotContains(t, asked, d.self)
		require.Len(t, asked, len(sites)*cluster.MinNodes-1)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(asked))), len(asked))
	})
}

// run keeps f going until the test ends.
func run(t *testing.T, f func(context.Context) error) {
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, f(t.Context())) })
	t.Cleanup(running.Wait)
}

// A shelf is a depot and its folder.
type shelf struct {
	*Depot
	dir string
}

// block keeps the shelf from storing a layer.
func (s shelf) block(t *testing.T, layer page.Hash) (unblock func()) {
	part := image.LayerPath(s.dir, layer) + ".partial"
	require.NoError(t, os.Mkdir(part, 0o700))
	return func() { require.NoError(t, os.Remove(part)) }
}

// Sites are numbered in turn, so that no two of one process share an address.
var (
	firstSite = rand.Uint32N(1 << 16)
	sitesMade atomic.Uint32
)

// newSite starts a site's depots, each on a loopback address of its own. The first holds a layer.
func newSite(t *testing.T) (shelves []shelf, layers []page.Hash, content []byte) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	contacts := contactsOf("a")
	identities := make([]*pki.Identity, len(contacts))
	site := firstSite + sitesMade.Add(1)
	for i := range contacts {
		identities[i], err = authority.Issue(contacts[i].Node)
		require.NoError(t, err)
		contacts[i].Address = fmt.Sprintf("127.%d.%d.%d:17400", 1+site/256%254, site%256, 1+i)
		contacts[i].DatagramKey = identities[i].DatagramKey()
	}
	roster, err := cluster.NewRoster(contacts)
	require.NoError(t, err)
	for i, c := range contacts {
		var transport *wan.Transport
		link := uplink.New(uplink.Config{
			Self: c.Node, Send: func(to cluster.Node, payload []byte) { transport.Send(to, wan.Datagram, payload) },
			Site: func() (cluster.Node, policy.Uplink) {
				return roster.Nodes(c.Node.Site())[0], policy.Uplink{Rate: 100 * policy.Mbit}
			},
		})
		transport, err := wan.Listen(wan.Config{Identity: identities[i], Roster: roster, Listen: c.Address, Log: quiet, Receive: link.Receive})
		require.NoError(t, err)
		dir := t.TempDir()
		library, err := image.OpenLibrary(dir)
		require.NoError(t, err)
		shelves = append(shelves, shelf{New(library, c.Node, roster, transport, link), dir})
		run(t, transport.Run)
		run(t, link.Run)
	}
	content = bytes.Repeat([]byte("a layer."), page.Size)
	importer, err := shelves[0].Import(int64(len(content)), nil)
	require.NoError(t, err)
	require.NoError(t, importer.Write(0, content))
	layers, err = importer.Commit()
	require.NoError(t, err)
	return shelves, layers, content
}

func TestALayerComesFromWhoeverHasIt(t *testing.T) {
	shelves, layers, content := newSite(t)
	img, err := shelves[1].Readable(t.Context(), layers)
	require.NoError(t, err)
	got := make([]byte, len(content))
	require.NoError(t, img.Read(0, got))
	require.Equal(t, content, got)

	nowhere := page.Hash{1}
	_, err = shelves[1].Image(t.Context(), append(layers, nowhere))
	require.Equal(t, &image.MissingError{Layer: nowhere}, err)
}

func TestAStockGetsALayerAgainOnceItIsLost(t *testing.T) {
	shelves, layers, _ := newSite(t)
	stock := NewStock(shelves[2].Depot, reading(layers), quiet)
	run(t, stock.Run)
	for range 2 {
		stock.Want(layers)
		require.Eventually(t, func() bool { return shelves[2].Verify(t.Context(), layers[0]) == nil }, 30*time.Second, time.Millisecond)
		require.NoError(t, os.Remove(image.LayerPath(shelves[2].dir, layers[0])))
	}
}

// reading is the ledger of a site that needs only the given layers.
func reading(layers []page.Hash) func(func(*ledger.State)) bool {
	state := ledger.NewState("a")
	state.Images["office"] = ledger.Image{Layers: layers}
	return func(f func(*ledger.State)) bool {
		f(state)
		return true
	}
}

func TestAStockDoesNotBringBackAnErasedLayer(t *testing.T) {
	shelves, layers, _ := newSite(t)
	require.NoError(t, NewStock(shelves[2].Depot, reading(nil), quiet).get(t.Context(), layers))
	require.False(t, shelves[2].Has(layers[0]))
}
