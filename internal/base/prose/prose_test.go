package prose

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnumerate(t *testing.T) {
	for names, want := range map[string]string{"": "", "a": "a", "abc": "a, b and c", "abcdefghijk": "a, b, c, d, e, f, g, h and 3 more"} {
		require.Equal(t, want, Enumerate(strings.Split(names, "")))
	}
}
