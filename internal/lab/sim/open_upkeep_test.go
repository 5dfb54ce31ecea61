package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// showsOn plays a script that must pass without its bug's trigger, and that breaks only the claim with it.
func showsOn(t *testing.T, cfg config, bug, claim string, script func(s stage, trigger bool)) {
	t.Helper()
	require.NoError(t, staged(cfg, func(s stage) { script(s, false) })(0, nil))
	err := staged(cfg, func(s stage) { script(s, true) })(0, nil)
	breaksOnly(t, err, claim)
	openbug.Shows(t, bug, func(t openbug.T) { require.NoError(t, err) })
}
