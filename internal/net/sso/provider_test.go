package sso

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain names a proxy that leads nowhere, since net/http reads the environment only once.
func TestMain(m *testing.M) {
	useless := httptest.NewServer(http.NotFoundHandler())
	defer useless.Close()
	os.Setenv("HTTPS_PROXY", useless.URL)
	m.Run()
}

func TestALaptopThatHasLeftItsProxyBehindReachesTheProvider(t *testing.T) {
	provider := httptest.NewTLSServer(nil)
	defer provider.Close()
	p := Provider{Issuer: strings.Replace(provider.URL, "127.0.0.1", "0.0.0.0", 1)} // the same, but not exempt from the proxy
	_, err := p.Discover(t.Context())
	require.ErrorAs(t, err, new(x509.HostnameError), "only the provider has that certificate")
}
