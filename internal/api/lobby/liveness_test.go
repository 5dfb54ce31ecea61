package lobby

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestAClientIsDroppedForSilenceAndNotForASlowFrame(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	identity, err := authority.Issue("a/1")
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		web, listener := &http.Server{TLSConfig: identity.APIServerTLS()}, make(pipeListener, 1)
		defer web.Close()
		judgeByBytes(web)
		near, far := net.Pipe()
		listener <- far
		go func() { _ = web.ServeTLS(seatingListener{listener, newLobby(1, 1, 1)}, "", "") }()
		conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		require.NoError(t, conn.Handshake())
		dropped := make(chan time.Time, 1)
		go func() { _, _ = io.Copy(io.Discard, conn); dropped <- time.Now() }()

		const preface, settings, longFrame = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x01\x00\xee\x00\x00\x00\x00\x00"
		_, err := io.WriteString(conn, preface+settings+longFrame)
		for i := 0; i < 100 && err == nil; i++ {
			time.Sleep(time.Second) // on the bubble's clock
			_, err = conn.Write([]byte{0})
		}
		require.NoError(t, err)
		silent := time.Now()
		require.Equal(t, clientGoneAfter, (<-dropped).Sub(silent))
	})
}
