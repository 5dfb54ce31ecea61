package uplink

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestEveryFieldOfAMessageArrivesInEitherVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, msg := range []any{rapid.Make[policy.Demand]().Draw(t, "demand"), rapid.Make[policy.Grant]().Draw(t, "grant")} {
			named, brief := encode(msg, briefSince-1), encode(msg, briefSince)
			require.Less(t, len(brief), len(named))
			for _, payload := range [][]byte{named, brief} {
				got, err := decode(payload)
				require.NoError(t, err)
				require.Equal(t, msg, got)
			}
		}
	})
}
