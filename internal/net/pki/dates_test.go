package pki

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodePassesCallsOnWhateverItsDate(t *testing.T) {
	_, node := newCluster(t)
	_, foreign := newCluster(t)
	handshake := func(to *Identity, date time.Time) error {
		config := node.Trust().APIClientTLS()
		config.NextProtos, config.Time = []string{"h2"}, func() time.Time { return date }
		node.Introduce(config)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", to.APIServerTLS())
		require.NoError(t, err)
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_ = conn.(*tls.Conn).Handshake() // the client reports how it went
				conn.Close()
			}
		}()
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		return tls.Client(conn, config).Handshake()
	}
	for _, years := range []int{-30, 0, 50} {
		date := time.Now().AddDate(years, 0, 0)
		require.NoError(t, handshake(node, date), date)
		require.ErrorContains(t, handshake(foreign, date), "unknown authority", date)
	}
}

func TestANodeWithADeadClockKeepsItsCertificate(t *testing.T) {
	authority, _ := newCluster(t)
	id, err := LoadIdentity(installed(t, authority, time.Now()))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) { // where the year is 2000
		require.ErrorContains(t, id.Trust().CheckDate(time.Now()), "set its clock")
		require.False(t, id.Postdated())
		dead, err := authority.Certify("a/1", id.TLSKey(), time.Now())
		require.NoError(t, err)
		require.ErrorContains(t, id.Renew(dead), "expires before")
	})
}
