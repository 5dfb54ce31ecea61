package wan

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// streamPair returns both ends of a stream.
func streamPair(t *testing.T, adjust ...func(*Transport)) (dialled, accepted *Conn) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1", adjust...), bed.start("a/2", adjust...)
	conns := make(chan *Conn, 1)
	b.Handle("test", func(ctx context.Context, from cluster.Node, conn *Conn) {
		if from == "a/1" {
			conns <- conn
		}
		<-ctx.Done()
	})
	dialled, err := a.Dial(t.Context(), "a/2", "test")
	require.NoError(t, err)
	return dialled, await(t, conns)
}

// write writes data and closes the stream, in the background.
func write(conn *Conn, data []byte) chan error {
	done := make(chan error, 1)
	go func() {
		defer conn.Close()
		_, err := conn.Write(data)
		done <- err
	}()
	return done
}

func TestPacedStream(t *testing.T) {
	dialled, accepted := streamPair(t)
	require.Error(t, dialled.Pace(-1))
	require.NoError(t, dialled.Pace(10<<20))
	data, start := randomBytes(2<<20), time.Now()
	done := write(dialled, data)
	got, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Greater(t, time.Since(start), 100*time.Millisecond, "it must not beat its rate by much")
	require.NoError(t, await(t, done))
	require.True(t, bytes.Equal(data, got))
}

func TestStatsCountWhatHasArrived(t *testing.T) {
	const size = 1000
	dialled, accepted := streamPair(t)
	before, err := dialled.Stats()
	require.NoError(t, err)
	_, err = dialled.Write(make([]byte, size))
	require.NoError(t, err)
	_, err = io.ReadFull(accepted, make([]byte, size))
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		stats, err := dialled.Stats()
		require.NoError(t, err)
		require.GreaterOrEqual(t, stats.Delivered-before.Delivered, int64(size))
		require.Positive(t, stats.MinRTT)
	}, time.Minute, time.Millisecond)
}

func TestSlowReaderSurvives(t *testing.T) {
	t.Parallel()
	const silence = 2 * time.Second
	dialled, accepted := streamPair(t, func(t *Transport) { t.silence = silence })
	done := write(dialled, make([]byte, 32<<20))
	select {
	case err := <-done:
		require.FailNow(t, "the write ended while nobody was reading", err)
	case <-time.After(silence * 3 / 2):
	}
	n, err := io.Copy(io.Discard, accepted)
	require.NoError(t, err)
	require.EqualValues(t, 32<<20, n)
}

func TestStrangersAreRefused(t *testing.T) {
	bed := newTestbed(t, "a")
	b := bed.start("a/2")
	b.Handle("test", func(_ context.Context, _ cluster.Node, conn *Conn) { _, _ = conn.Write([]byte("welcome")) })
	certificates := func(id *pki.Identity) []tls.Certificate { return id.PeerTLS(nil).Certificates }
	member, test := certificates(bed.nodes["a/1"].identity), []string{fmt.Sprint(protocolPrefix, Version, "/stream/test")}
	knock := func(certificates []tls.Certificate, protocols []string, version uint16) (string, error) {
		config := bed.authority.Trust().APIClientTLS()
		config.NextProtos, config.MinVersion, config.MaxVersion = protocols, version, version
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(certificates, tls.Certificate{})[0], nil
		}
		conn, err := tls.Dial("tcp", b.contact.Address, config)
		if err != nil {
			return "", err
		}
		defer conn.Close()
		answer, err := io.ReadAll(conn)
		return string(answer), err
	}
	answer, err := knock(member, test, tls.VersionTLS13)
	require.NoError(t, err)
	require.Equal(t, "welcome", answer)

	for name, c := range map[string]struct {
		certificates []tls.Certificate
		protocols    []string
		version      uint16
	}{
		"no certificate":    {nil, test, tls.VersionTLS13},
		"self-signed":       {selfSigned(t, "a/1"), test, tls.VersionTLS13},
		"another cluster's": {certificates(newTestbed(t, "a").nodes["a/1"].identity), test, tls.VersionTLS13},
		"not in the roster": {certificates(bed.issue("a/9")), test, tls.VersionTLS13},
		"another version":   {member, []string{"driftdesk/99/stream/test"}, tls.VersionTLS13},
		"no version":        {member, nil, tls.VersionTLS13},
		"TLS 1.2":           {member, test, tls.VersionTLS12},
	} {
		answer, _ := knock(c.certificates, c.protocols, c.version)
		require.Empty(t, answer, name)
	}
}

func selfSigned(t *testing.T, name string) []tls.Certificate {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	require.NoError(t, err)
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
}

func TestDialChecksWhoAnswers(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b, foreign := bed.start("a/1"), bed.start("a/2"), newTestbed(t, "a").start("a/3")
	for address, want := range map[string]string{b.contact.Address: "is a/2", foreign.contact.Address: "unknown authority"} {
		_, err := a.dialDirectly(t.Context(), cluster.Contact{Node: "a/3", Address: address}, orderedLanes[Control].purpose, streamRedial)
		require.ErrorContains(t, err, want)
	}
	_, err := a.Dial(t.Context(), "a/2", "unheard-of")
	require.ErrorContains(t, err, "has no such service")
	_, err = a.Dial(t.Context(), "a/9", "test")
	require.ErrorContains(t, err, "not in the roster")
	a.stop()
	_, err = a.Dial(t.Context(), "a/2", "test")
	require.ErrorIs(t, err, net.ErrClosed)
}
