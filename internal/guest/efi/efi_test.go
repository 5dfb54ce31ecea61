package efi

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/efi/efitest"
)

func signaturesOf(t *testing.T, disk []byte, loaders ...string) string {
	t.Helper()
	signatures, err := Signatures(bytes.NewReader(disk), loaders...)
	require.NoError(t, err)
	return string(signatures)
}

func TestTheFirstLoaderThatExistsIsTheOneThatCounts(t *testing.T) {
	disk := efitest.Disk(efitest.Volume("the default's", "the shim's"))
	require.Equal(t, "the default's", signaturesOf(t, disk))
	require.Equal(t, "the shim's", signaturesOf(t, disk, `\EFI\gone.efi`, efitest.Shim))
	require.Equal(t, "the default's", signaturesOf(t, disk, `\EFI\debian`, efitest.Shim+`\more`, ""))
	disk[bytes.Index(disk, []byte("SHIMX64"))] = 0xe5
	require.Equal(t, "the default's", signaturesOf(t, disk, efitest.Shim), "it has been deleted")
	require.Empty(t, signaturesOf(t, efitest.Disk(efitest.Volume("", "the shim's"))))
}

func FuzzSignatures(f *testing.F) {
	f.Add(efitest.Disk(efitest.Volume("one", "another")))
	f.Fuzz(func(t *testing.T, disk []byte) {
		require.LessOrEqual(t, len(signaturesOf(t, disk, efitest.Shim)), mostSignatures)
	})
}
