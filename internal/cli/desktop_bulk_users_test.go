package cli

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestASheetGivesAUserOnlyADesktopThatWasCreatedForThem(t *testing.T) {
	s := step{Row: sheet.Row{Name: "jsmith", User: "jane"}}
	for _, intended := range []string{"", "john"} {
		s.existing = &apiv1.Desktop{IntendedUser: intended}
		require.ErrorContains(t, s.checkExisting(), "desktop assign")
	}
	s.existing = &apiv1.Desktop{IntendedUser: "jane"}
	require.NoError(t, s.checkExisting())
	require.Equal(t, updated, s.effect())
}

func TestASheetChangesNoDesktopsSleep(t *testing.T) {
	s := step{existing: new(apiv1.Desktop)}
	require.NoError(t, s.checkExisting())
	s.SleepAfter = new(time.Duration(0))
	require.NoError(t, s.checkExisting())
	s.SleepAfter = new(time.Hour)
	require.ErrorContains(t, s.checkExisting(), "when it sleeps")
}

func TestASheetCannotTakeTheNameOfADesktopThatMayBeRecovered(t *testing.T) {
	node := newBereavedNode(t)
	node.set(func() {
		node.lost = []*apiv1.LostDesktop{{Name: "alice", StandbySites: []string{"harbor"}}, {Name: "bob"}}
	})
	settings, err := config.LoadClient(os.Getenv(clientVariable))
	require.NoError(t, err)
	api := client.New(settings)
	defer api.Close()
	v := &inventory{sites: []string{"harbor"}, images: []*apiv1.Image{{Name: "base", Site: "harbor"}}}
	require.NoError(t, v.addLost(t.Context(), api))
	s := step{Row: sheet.Row{Name: "alice", Home: "harbor", Work: "harbor", Image: "base"}}
	require.ErrorContains(t, v.check(s), "desktop recover")
	s.Name = "bob"
	require.NoError(t, v.check(s))
}
