package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestADesktopWhoseCopyIsUnknownIsNotCountedAsUnrecoverable(t *testing.T) {
	var out strings.Builder
	printOffsite(&out, &apiv1.OffsiteReport{Desktops: []*apiv1.OffsiteReport_Entry{
		{Name: "at-an-older-site"}, {Name: "uncopied", Offsite: &apiv1.OffsiteCopy{}},
	}}, false)
	require.Contains(t, out.String(), "0 of 1 could be recovered. Missing the goal: 0. Unknown: 1.")
}

func TestASilentSiteIsNotSaidToHaveNothingToRecover(t *testing.T) {
	var out strings.Builder
	printOffsite(&out, &apiv1.OffsiteReport{UnreachableSites: []string{"shore"}}, false)
	require.NotContains(t, out.String(), "0 of 0")
	require.Contains(t, out.String(), "Site shore does not answer")
}
