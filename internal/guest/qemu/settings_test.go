package qemu

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/driftdesk/driftdesk/internal/guest"
)

const someKey = `ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZGhscHR4f ann's "laptop"`

func TestKeysAreReadAsPeopleSaveThem(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(someKey + "\r\n")
	require.NoError(t, err)
	for _, file := range []string{someKey, "\uFEFF" + someKey + "\r\n", "# ann\n\n  " + someKey + " \n", wide} {
		keys, err := ParseSSHKeys([]byte(file))
		require.NoError(t, err)
		settings, err := ParseSettings(Settings{CPUs: 1, SSHKeys: keys}.Args())
		require.NoError(t, err)
		require.Equal(t, []string{someKey}, settings.SSHKeys)
	}
	for file, want := range map[string]string{"": "no key", someKey + "\nssh-ed25519 cut": "line 2", "-----BEGIN OPENSSH PRIVATE KEY-----": "private key"} {
		_, err := ParseSSHKeys([]byte(file))
		require.ErrorContains(t, err, want)
	}
	require.Equal(t, "cpus = 2\n", Settings{CPUs: 2}.Args(), "the release before must read them")
}

func TestAnIdentityIsTheDesktopsAndNotItsProcesss(t *testing.T) {
	id := identityOf(guest.Config{ID: "a", Desktop: "ann", DesktopID: "1"})
	require.Equal(t, id, identityOf(guest.Config{ID: "b", Desktop: "ann", DesktopID: "1", Arriving: true}))
	other := identityOf(guest.Config{ID: "a", Desktop: "ann", DesktopID: "2"})
	require.NotEqual(t, id.mac(), other.mac())
	require.NotEqual(t, id.uuid(), other.uuid())
	require.Regexp(t, `^[0-9a-f]{8}-[0-9a-f]{4}-8[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`, id.uuid())
}

func FuzzKeysThatAreReadMakeGoodSettings(f *testing.F) {
	f.Add([]byte(someKey))
	f.Fuzz(func(t *testing.T, file []byte) {
		if keys, err := ParseSSHKeys(file); err == nil {
			settings, err := ParseSettings(Settings{CPUs: 1, SSHKeys: keys}.Args())
			require.NoError(t, err)
			require.Equal(t, keys, settings.SSHKeys)
		}
	})
}

func TestOnlyTheSettingOrUnreadableTextTurnsTheOutwardNetworkOff(t *testing.T) {
	for args, off := range map[string]bool{"": false, "cpus = 2": false, "dirty_mib_s = 0": false, "no_outward = true": true, "no_outward = 1": true, "[": true} {
		require.Equal(t, off, NoOutward(args), args)
	}
}

func TestUserDataIsReadAsPeopleSaveIt(t *testing.T) {
	const clean = "#cloud-config\npassword: 'pä\"ss'\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, file := range []string{clean, "\ufeff\r\n" + strings.ReplaceAll(clean, "\n", "\r\n"), wide} {
		text, err := ParseUserData([]byte(file))
		require.NoError(t, err)
		kept, err := ParseSettings(Settings{CPUs: 1, UserData: text}.Args())
		require.NoError(t, err)
		require.Equal(t, clean, kept.UserData)
	}
	for file, why := range map[string]string{"password: x": "first line", "#cloud-config\na: [": "yaml", "#cloud-config\na: \xe4": "UTF-8"} {
		_, err := ParseUserData([]byte(file))
		require.ErrorContains(t, err, why)
	}
}
