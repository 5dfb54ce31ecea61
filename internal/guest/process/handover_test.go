package process

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// handovers has what a guest of each released version says of two tracked pages. An entry is never changed, and stays for one more release.
var handovers = map[byte]string{
	4: `{"Config":{"ID":"g","Desktop":"ann","MemoryBytes":8192},"Views":[{"Address":65536,"First":0,"Pages":2}]}`,
}

func TestGuestsOfThisReleaseAndTheOneBeforeAreUnderstood(t *testing.T) {
	require.Contains(t, handovers, byte(handoverVersion))
	for version, text := range handovers {
		h := &handover{files: append(make([]*os.File, pagemapFiles), os.Stdin)}
		require.NoError(t, h.decode(version, strings.NewReader(text)), "or an upgrade reboots every desktop")
		require.Equal(t, guest.Config{ID: "g", Desktop: "ann", MemoryBytes: 8192}, h.Config)
		require.Equal(t, []memory.View{{Pagemap: os.Stdin, Address: 65536, Pages: 2}}, h.Views)
	}
}

func TestAGuestOfALaterReleaseStopsTheAdoption(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "g")
	require.NoError(t, os.Mkdir(dir, 0o700))
	listener, err := socket.Listen(filepath.Join(dir, SocketName))
	require.NoError(t, err)
	defer listener.Close()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if conn, err := listener.Accept(); assert.NoError(t, err) {
			defer conn.Close()
			_, err = conn.Write([]byte{handoverVersion + 1})
			assert.NoError(t, err)
		}
	}()
	_, err = Adopt(t.Context(), root, slog.New(slog.DiscardHandler), nil)
	<-answered
	require.ErrorIs(t, err, errVersion)
	require.DirExists(t, dir, "its own release can still adopt it")
}

func FuzzHandover(f *testing.F) {
	for version, text := range handovers {
		f.Add(version, text, byte(pagemapFiles+1))
	}
	f.Fuzz(func(t *testing.T, version byte, text string, files byte) {
		if h := (&handover{files: make([]*os.File, files)}); h.decode(version, strings.NewReader(text)) == nil {
			require.Len(t, h.files, pagemapFiles+len(h.Views))
		}
	})
}
