package doctor

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestANodeWithoutKVMFailsOnlyIfItsSettingsDemandIt(t *testing.T) {
	for setting, want := range map[string]Finding{
		"auto": {Level: Warn, Detail: "emulated.*since KVM could not be tried"},
		"kvm":  {Level: Fail, Detail: "no virtual machine boots.*since KVM could not be tried"},
		"tcg":  {Level: fine("", "").Level, Detail: "qemu_accel.*KVM could not be tried"},
	} {
		found := kvm(t.Context(), config.Node{QEMU: filepath.Join(t.TempDir(), "none"), QEMUAccel: setting})
		require.Equal(t, want.Level, found.Level, setting)
		require.Regexp(t, want.Detail, found.Detail)
	}
}
