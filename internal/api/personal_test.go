package api

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

const somebodysKey = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIOMqqnkVzrm0SdG6UOoqKLsabgH5C9okWi0dh2l9GKJl"

func TestEverySettingOfADesktopIsTheMachinesOrThePersons(t *testing.T) {
	persons := qemu.Settings{SSHKeys: []string{somebodysKey}, UserData: "#!secret", Owner: "ann", OwnerGeneration: 1000}
	machines := qemu.Settings{CPUs: 3, Reseeded: 1, NoOutward: true, Board: qemu.Board{Firmware: qemu.UEFI, Processor: qemu.V3, FormerDiskBytes: []int64{1 << 30}, FreshTPM: true}}
	all := machines
	for _, field := range reflect.VisibleFields(reflect.TypeFor[qemu.Settings]()) {
		own := reflect.ValueOf(persons).FieldByIndex(field.Index)
		require.NotEqual(t, own.IsZero(), reflect.ValueOf(machines).FieldByIndex(field.Index).IsZero(),
			"give %s a value in one of the two above, and if it is the person's, add it to the ledger's personalKeys", field.Name)
		if !own.IsZero() {
			reflect.ValueOf(&all).Elem().FieldByIndex(field.Index).Set(own)
		}
	}
	left, err := qemu.ParseSettings(ledger.Spec{Args: all.Args()}.Impersonal())
	require.NoError(t, err)
	require.Equal(t, machines, left)

	var fields []string
	for field := range reflect.TypeFor[ledger.Spec]().Fields() {
		fields = append(fields, field.Name)
	}
	require.ElementsMatch(t, []string{"ID", "Guest", "Args", "MemoryBytes", "DiskBytes", "Image", "Layers", "Private", "Resized", "Grown"}, fields,
		"a desktop's next user gets all of these, so a new one must be the machine's")
}

func TestACopyTakesPersonalSettingsOnlyToTheirOwner(t *testing.T) {
	ann, namesake, bob := ledger.Tenant{User: "ann", Generation: 1000}, ledger.Tenant{User: "ann", Generation: 2000}, ledger.Tenant{User: "bob"}
	first, bobs := qemu.Settings{UserData: "#!secret"}.Args(), qemu.Settings{UserData: "#!secret", Owner: "bob"}.Args()
	for _, c := range []struct {
		args   string
		of, to ledger.Tenant
		kept   bool
	}{
		{first, ann, ann, true}, {first, ann, bob, false}, {first, ann, namesake, false}, {first, ann, ledger.Tenant{}, false},
		{first, ledger.Tenant{}, bob, true}, {bobs, ann, ann, false}, {bobs, ann, bob, true},
	} {
		require.Equal(t, c.kept, specFor(ledger.Spec{Args: c.args}, c.of, c.to, nil).Args == c.args, "%+v", c)
	}
}

func TestACloneTakesSettingsThatNameNoOwnerOnlyIfNobodyElseHasHadTheDesktop(t *testing.T) {
	ann, bob := ledger.Tenant{User: "ann", Generation: 1000}, ledger.Tenant{User: "bob", Generation: 1000}
	unnamed, bobs := qemu.Settings{UserData: "#!secret"}.Args(), qemu.Settings{UserData: "#!secret", Owner: "bob"}.Args()
	for name, c := range map[string]struct {
		args             string
		user, before     ledger.Tenant
		elsewhere, takes bool
	}{
		"its only user":            {args: unnamed, user: bob, takes: true},
		"taken from its only user": {args: unnamed, before: bob, takes: true},
		"handed over":              {args: unnamed, user: bob, before: ann},
		"handed on":                {args: unnamed, user: ann, before: bob},
		"at another site":          {args: unnamed, user: bob, elsewhere: true},
		"with their owner's name":  {args: bobs, user: bob, before: ann, elsewhere: true, takes: true},
	} {
		d := &ledger.Desktop{Spec: ledger.Spec{ID: "pc", Args: c.args}}
		if d.User, d.Generation, d.Predecessor = c.user.User, c.user.Generation, c.before; !c.elsewhere {
			d.Presence = ledger.Resident
		}
		require.Equal(t, c.takes, vouchedSpec(d.Spec, bob, d).Args == c.args, name)
	}
}

func TestNewKeysAreThePresentUsersAndMakeANewInstance(t *testing.T) {
	s := qemu.Settings{UserData: "#!anns"}
	d, q := &ledger.Desktop{Spec: ledger.Spec{Args: s.Args()}}, &apiv1.SetHardwareRequest{SshKeys: new(somebodysKey)}
	d.Predecessor.User = "ann"
	require.ErrorIs(t, reseed(&s, d, q, ledger.Version6), ledger.ErrTooNew)
	require.ErrorContains(t, reseed(&s, d, q, ledger.Version7), "has no user")
	d.User, d.Generation = "bob", 1000
	for range 2 {
		require.NoError(t, reseed(&s, d, q, ledger.Version7))
		require.Equal(t, qemu.Settings{SSHKeys: []string{somebodysKey}, Reseeded: 1, Owner: "bob", OwnerGeneration: 1000}, s)
		d.Spec.Args = s.Args()
	}
	require.ErrorContains(t, reseed(&s, d, &apiv1.SetHardwareRequest{UserData: new("password: x")}, ledger.Version7), "first line")
}

func TestARemovedUserIsTakenBackOnlyIfNobodyHasHadTheNameSince(t *testing.T) {
	d := new(ledger.Desktop)
	d.Predecessor = ledger.Tenant{User: "ann", Generation: 1000}
	for name, c := range map[string]struct {
		namesakes
		flag, back bool
	}{
		"with the flag":       {namesakes{}, true, true},
		"without it":          {namesakes{}, false, false},
		"her second desktop":  {namesakes{desktops: []*apiv1.Desktop{{UserGeneration: 2000, UserReturned: 1}}}, true, true},
		"a newcomer's token":  {namesakes{recorded: []*apiv1.Token{{UserGeneration: 2000}}}, true, false},
		"a newcomer is there": {namesakes{desktops: []*apiv1.Desktop{{UserGeneration: 2000}}}, true, false},
		"a site is silent":    {namesakes{silent: []string{"b"}}, true, false},
	} {
		c.user, c.latest, c.next = "ann", 2000, 3000
		set, err := c.assign(d, c.flag)
		require.NoError(t, err, name)
		require.Equal(t, c.back, set.Back, name)
	}
}
