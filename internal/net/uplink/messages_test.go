package uplink

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestEveryFieldOfAMessageArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, msg := range []any{rapid.Make[policy.Demand]().Draw(t, "demand"), rapid.Make[policy.Grant]().Draw(t, "grant")} {
			got, err := decode(encode(msg))
			require.NoError(t, err)
			require.Equal(t, msg, got)
		}
	})
}
