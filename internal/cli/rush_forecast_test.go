package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestAForecastSaysThatItCoversLinksOnly(t *testing.T) {
	var out strings.Builder
	printRushForecast(&out, &apiv1.ForecastRushResponse{Expected: &apiv1.ReportRushResponse{Total: &apiv1.MoveFigures{OnTimePercent: new(100.0)}}})
	require.Regexp(t, "on time +100.*\n(.*\n)?covers +links, and cores", out.String())
}
