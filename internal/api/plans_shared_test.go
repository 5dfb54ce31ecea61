package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestOneOperatorsReadingOfAPlanReplacesNoOthers(t *testing.T) {
	s := new(server)
	share := func(operator string, readings map[string]string) map[string]string {
		c := caller{via: []cluster.Node{"a/1"}}
		c.Name = operator
		answer, err := s.ShareReadings(context.WithValue(t.Context(), callerKey{}, c), &apiv1.ShareReadingsRequest{Readings: readings})
		require.NoError(t, err)
		return answer.GetReadings()
	}
	share("anna", map[string]string{"order": "little"})
	share("bert", map[string]string{"order": "much"})
	require.Equal(t, map[string]string{"order": "little"}, share("anna", nil))
}
