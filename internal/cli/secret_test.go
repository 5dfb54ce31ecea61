package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestASecretIsTheSameHoweverItsFileWasSaved(t *testing.T) {
	const typed = "long enough für a backup"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typed + "\r\n")
	require.NoError(t, err)
	for _, file := range []string{typed, typed + "\r\nmore", "\uFEFF" + typed + "\r\n", wide} {
		got, err := firstLine(strings.NewReader(file))
		require.NoError(t, err)
		require.Equal(t, typed, got.text)
	}
}

func TestABackupWhosePassphraseKeptAByteOrderMarkStillOpens(t *testing.T) {
	const file = "\uFEFFlong enough for a backup"
	key, err := pki.NewAuthority()
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, key.Backup(&backup, file))
	got, err := firstLine(strings.NewReader(file))
	require.NoError(t, err)
	_, err = pki.RestoreAuthority(&backup, got.text, got.raw)
	require.NoError(t, err)
}
