package proxy

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPasswordThatBreaksTheProxysAddressIsNamedAsTheCause(t *testing.T) {
	parsed, err := url.Parse("http://" + "http://ann:p#ss@127.0.0.1:3128") // as net/http does
	require.NoError(t, err)
	_, err = through(t.Context(), parsed, "")
	require.ErrorContains(t, err, "write # as %23")
}
