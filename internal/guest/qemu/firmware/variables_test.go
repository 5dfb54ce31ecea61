package firmware

import (
	"bytes"
	"crypto/x509"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/efi/efitest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware/flashtest"
)

var (
	owned     = flashtest.Variable{Vendor: flashtest.Global, Name: "PK", Data: "the owner's"}
	switchOff = flashtest.Variable{Vendor: flashtest.Switch, Name: "SecureBootEnable", Data: "\x00"}
	keys2011  = []flashtest.Variable{
		owned,
		{Vendor: flashtest.Security, Name: "db", Data: string(slices.Concat(listOf([]byte(authorities[0].name)), listOf([]byte(authorities[1].name))))},
		{Vendor: flashtest.Global, Name: "KEK", Data: string(listOf([]byte(authorities[2].name)))},
	}
	startsShim = []flashtest.Variable{
		{Vendor: flashtest.Global, Name: "BootOrder", Data: "\x07\x00\x0a\x00"},
		{Vendor: flashtest.Global, Name: "Boot000A", Data: "\x01\x00\x00\x00\x3c\x00" + flashtest.Text("debian") + "\x04\x01\x04\x00\x04\x04\x34\x00" + flashtest.Text(efitest.Shim) + "\x7f\xff\x04\x00"},
	}
)

func subjectOf(t *testing.T, certificate []byte) string {
	c, err := x509.ParseCertificate(certificate)
	require.NoError(t, err)
	return string(c.RawSubject)
}

func TestSecureBootNeedsAnOwnerWhoHasNotTurnedItOff(t *testing.T) {
	gone := func(v flashtest.Variable) flashtest.Variable { v.Deleted = true; return v }
	for want, flashes := range map[bool][][]byte{
		true:  {flashtest.Flash(owned), flashtest.Flash(gone(switchOff), owned)},
		false: {flashtest.Flash(), flashtest.Flash(gone(owned)), flashtest.Flash(owned, switchOff), nil},
	} {
		for i, flash := range flashes {
			require.Equal(t, want, parseVariables(flash).secureBoot(), i)
		}
	}
}

func TestABootLeavesOutDeletedRecords(t *testing.T) {
	used := append(slices.Repeat([]flashtest.Variable{{Vendor: flashtest.Global, Name: "Old", Data: "odd", Deleted: true}}, 100), owned)
	disk := &fakeDisk{data: make([]byte, AreaBytes), left: 100}
	s := &Store{Disk: disk, Template: flashtest.Flash(used...)}
	variables, _, err := s.Boot(t.Context())
	require.NoError(t, err)
	require.Equal(t, flashtest.Flash(owned), variables)

	s.Write(flashtest.Flash(owned, switchOff)[:1024], 0)
	require.NoError(t, s.Sync(t.Context()))
	variables, _, err = (&Store{Disk: disk, Template: flashtest.Flash()}).Boot(t.Context())
	require.NoError(t, err)
	require.Equal(t, flashtest.Flash(owned, switchOff), variables)
}

func TestTheKeysOf2023ComeUnlessTheyWouldLockADiskThatCanBoot(t *testing.T) {
	new2023, older := subjectOf(t, thirdParty2023), authorities[0].name
	withWindows := slices.Clone(keys2011)
	withWindows[1].Data += string(listOf(windows2023))
	for name, c := range map[string]struct {
		variables            []flashtest.Variable
		tpm, byDefault, shim string
		want                 bool
	}{
		"a new machine":                   {keys2011, "", older, "", true},
		"one whose loader boots":          {keys2011, "sealed", older, new2023, false},
		"one with a new loader":           {keys2011, "sealed", new2023, "", true},
		"one with a new Windows":          {keys2011, "sealed", subjectOf(t, windows2023), "", true},
		"one whose entry names the new":   {slices.Concat(keys2011, startsShim), "sealed", older, new2023, true},
		"one whose entry names the old":   {slices.Concat(keys2011, startsShim), "sealed", new2023, older, false},
		"one that has another of its two": {withWindows, "sealed", new2023 + subjectOf(t, windows2023), "", false},
		"one that checks no loader":       {append(slices.Clone(keys2011), switchOff), "sealed", new2023, "", false},
		"one with its owner's keys alone": {[]flashtest.Variable{owned, {Vendor: flashtest.Security, Name: "db", Data: string(listOf([]byte("mine")))}}, "", new2023, "", false},
	} {
		disk := &fakeDisk{data: make([]byte, 2*AreaBytes), left: 100}
		copy(disk.data, efitest.Disk(efitest.Volume(c.byDefault, c.shim)))
		require.NoError(t, state{serial: 2, variables: flashtest.Flash(c.variables...), tpm: []byte(c.tpm)}.write(t.Context(), disk, AreaBytes))
		running := &Store{Disk: disk, Template: flashtest.Flash()}
		running.NoteTPM([]byte(c.tpm))
		outdated, err := running.Outdated(t.Context())
		require.NoError(t, err)
		require.Equal(t, c.want, outdated, name)

		s := &Store{Disk: disk, Template: flashtest.Flash()}
		variables, _, err := s.Boot(t.Context())
		require.NoError(t, err)
		require.Equal(t, c.want, !bytes.Equal(variables, flashtest.Flash(c.variables...)), name)
		for _, a := range authorities {
			require.True(t, !c.want || bytes.Count(parseVariables(variables).find(a.list).data, listOf(a.certificate)) == 1, name)
			require.Contains(t, subjectOf(t, a.certificate), a.successor)
		}
		outdated, err = s.Outdated(t.Context())
		require.NoError(t, err)
		require.False(t, outdated, name)
	}
}

func FuzzVariables(f *testing.F) {
	f.Add(flashtest.Flash(slices.Concat(keys2011, startsShim)...)[:1200])
	f.Fuzz(func(t *testing.T, flash []byte) {
		v, _ := parseVariables(flash).renewed()
		v.admits(nil)
		if packed, ok := v.pack(); ok {
			again := parseVariables(packed)
			require.Len(t, packed, len(flash))
			require.Len(t, again.records, len(v.records))
			require.Equal(t, v.secureBoot(), again.secureBoot())
			require.Equal(t, v.loaders(), again.loaders())
		}
	})
}
