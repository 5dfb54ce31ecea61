package resolve

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A nameServer gives every host the same addresses.
type nameServer struct {
	mu      sync.Mutex
	ips     []netip.Addr
	mood    string // "", "down", "slow" or "no IPv4"
	queries int
}

var errDown = errors.New("server misbehaving")

func (s *nameServer) set(mood, ips string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mood, s.ips = mood, nil
	for ip := range strings.FieldsSeq(ips) {
		s.ips = append(s.ips, netip.MustParseAddr(ip))
	}
}

func (s *nameServer) lookup(_ context.Context, _ string, strict bool) ([]netip.Addr, error) {
	s.mu.Lock()
	mood, ips := s.mood, slices.Clone(s.ips)
	s.queries++
	s.mu.Unlock()
	switch {
	case mood == "down", mood == "no IPv4" && strict:
		return nil, errDown
	case mood == "no IPv4":
		return slices.DeleteFunc(ips, netip.Addr.Is4), nil
	case mood == "slow":
		time.Sleep(5 * time.Second)
	}
	return ips, nil
}

func serving(ips string) (*nameServer, *Resolver) {
	s := new(nameServer)
	s.set("", ips)
	return s, New(s.lookup)
}

func addresses(t *testing.T, r *Resolver) string {
	t.Helper()
	all, err := r.Addresses(t.Context(), "n1:7400")
	require.NoError(t, err)
	var ips []string
	for _, a := range all {
		ips = append(ips, a.Addr().String())
	}
	return strings.Join(ips, " ")
}

// later returns the addresses once a lookup has fallen due and has ended.
func later(t *testing.T, r *Resolver) string {
	t.Helper()
	time.Sleep(refreshEvery)
	began := time.Now()
	addresses(t, r)
	require.Zero(t, time.Since(began), "a name that has addresses must not wait for a lookup")
	time.Sleep(10 * time.Second)
	return addresses(t, r)
}

func TestANameKeepsItsLastGoodAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, r := serving("10.0.0.1 fd00::1")
		require.Equal(t, "10.0.0.1 fd00::1", addresses(t, r))
		server.set("down", "")
		for range 1000 {
			require.Equal(t, "10.0.0.1 fd00::1", later(t, r))
		}
		require.ErrorIs(t, r.Failure("n1:7401"), errDown)
		synctest.Wait()

		server.set("no IPv4", "10.0.0.1 fd00::1")
		require.Equal(t, "fd00::1 10.0.0.1", later(t, r))
		server.set("slow", "fd00::2")
		later(t, r)
		synctest.Wait()
		require.Equal(t, "fd00::2", addresses(t, r))
		require.NoError(t, r.Failure("n1:7401"))
	})
}

func TestLookupsAreSharedAndSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, r := serving("")
		server.set("down", "")
		for range 100 {
			_, err := r.Addresses(t.Context(), "n1:7400")
			require.ErrorIs(t, err, errDown)
		}
		require.Equal(t, 1, server.queries)

		server.set("slow", "10.0.0.1")
		time.Sleep(retryEvery)
		for range 4 { // a lookup that outlasts each caller's patience still ends
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := r.Addresses(ctx, "n1:7400")
			cancel()
			require.Error(t, err)
		}
		require.Equal(t, "10.0.0.1", addresses(t, r))
		require.Equal(t, 2, server.queries)
	})
}

func TestAddressesOutliveARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "addresses")
		server, before := serving("fd00::1 10.0.0.1")
		before.Learn("n1:7400", "n1:7401", "10.0.0.9:7400")
		synctest.Wait()
		require.Equal(t, 1, server.queries)
		require.NoError(t, before.Save(vfs.OS, path))

		server.set("down", "")
		after := New(server.lookup)
		require.NoError(t, after.Load(vfs.OS, path))
		require.Equal(t, "fd00::1 10.0.0.1", later(t, after))
		local, err := after.Local(t.Context(), "n1:7400")
		require.NoError(t, err)
		require.Equal(t, "10.0.0.1:7400", local)
	})
}

func TestDialFindsTheAddressThatAnswers(t *testing.T) {
	_, r := serving("::1 127.0.0.3 127.0.0.2")

	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	defer listener.Close()
	stream, err := r.Dial(t.Context(), "tcp", strings.Replace(listener.Addr().String(), "127.0.0.2", "n1", 1))
	require.NoError(t, err)
	defer stream.Close()
	require.Equal(t, "127.0.0.2 ::1 127.0.0.3", addresses(t, r), "the address that worked is tried first")

	echo, err := net.ListenPacket("udp", "127.0.0.3:0")
	require.NoError(t, err)
	defer echo.Close()
	socket, err := r.Dial(t.Context(), "udp", strings.Replace(echo.LocalAddr().String(), "127.0.0.3", "n1", 1))
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write([]byte("ping"))
	require.NoError(t, err)
	buffer := make([]byte, 16)
	_, from, err := echo.ReadFrom(buffer)
	require.NoError(t, err)
	_, err = echo.WriteTo([]byte("pong"), from)
	require.NoError(t, err)
	n, err := socket.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "pong", string(buffer[:n]))
	require.Equal(t, echo.LocalAddr().String(), socket.RemoteAddr().String())
}
