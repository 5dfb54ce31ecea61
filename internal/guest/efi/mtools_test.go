//go:build external

package efi

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/efi/efitest"
)

func TestEachKindOfFATIsReadAsMtoolsWritesIt(t *testing.T) {
	signatures := strings.Repeat("an authority ", 300)
	for kind, flags := range map[string]string{"FAT12": "-T 4000", "FAT16": "-T 20000", "FAT32": "-T 80000 -F"} {
		dir := t.TempDir()
		for name, content := range map[string][]byte{"loader": efitest.Loader(1500<<10, signatures), "other": efitest.Loader(5000, "other")} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		}
		// The loader fills the gap that a deleted file has left, and goes on beyond the next.
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", `mformat -C -i fat -c 1 -h 1 -s 100 `+flags+` ::
			mmd -i fat ::efi ::efi/Boot '::efi/A system with a long name'
			mcopy -i fat other ::gap; mcopy -i fat other ::efi/Boot/bootx64.efi; mdel -i fat ::gap
			mcopy -i fat loader '::efi/A system with a long name/its.loader.efi'`)
		cmd.Dir = dir
		said, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", said)
		volume, err := os.ReadFile(filepath.Join(dir, "fat"))
		require.NoError(t, err)
		require.Contains(t, string(volume[:sector]), kind)
		require.Equal(t, "other", signaturesOf(t, efitest.Disk(volume)), kind)
		require.Equal(t, signatures, signaturesOf(t, efitest.Disk(volume), `\EFI\a system with a long name\ITS.loader.efi`), kind)
	}
}
