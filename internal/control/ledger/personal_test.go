package ledger

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

const (
	machineArgs = "cpus = 2\n"
	leesArgs    = machineArgs + "ssh_keys = ['lee']\nUser_Data = '''\nsecret\n'''\n"
	maxsArgs    = machineArgs + "ssh_keys = ['max']\nowner = 'max'\nowner_generation = 1000\n"
)

func TestPersonalSettingsLastUntilTheDesktopIsSomebodyElses(t *testing.T) {
	lee, newcomer, other := SetUser{User: "lee", Generation: 1000}, SetUser{User: "lee", Generation: 2000}, SetUser{User: "max", Generation: 1000}
	for name, c := range map[string]struct {
		then []SetUser
		want string
	}{
		"another":                {[]SetUser{other}, machineArgs},
		"another, by nobody":     {[]SetUser{{}, other}, machineArgs},
		"a namesake":             {[]SetUser{newcomer}, machineArgs},
		"a namesake, by nobody":  {[]SetUser{{}, newcomer}, machineArgs},
		"the same, by nobody":    {[]SetUser{{}, lee}, leesArgs},
		"the same, with no keys": {[]SetUser{{User: "lee", Generation: 1001}}, leesArgs},
		"a namesake who is none": {[]SetUser{{User: "lee", Generation: 2000, Earlier: 1000, Same: true}}, leesArgs},
	} {
		f := newFixture(t, 3).upgraded()
		f.create("bob").Spec.Args = leesArgs
		for _, set := range append([]SetUser{lee}, c.then...) {
			set.Name = "bob"
			f.do(set)
		}
		require.Equal(t, c.want, f.Desktop("bob").Spec.Args, name)
	}
}

func TestASuccessorsOwnSettingsLastUntilTheNext(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	spec := f.create("bob").Spec
	f.do(SetPower{Name: "bob"})
	f.do(SetUser{Name: "bob", User: "lee", Generation: 1000})
	f.do(SetUser{Name: "bob", User: "max", Generation: 1000})
	f.do(SetHardware{Name: "bob", Args: maxsArgs, MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes})
	f.do(SetPower{Name: "bob", On: true})
	require.Equal(t, maxsArgs, f.Desktop("bob").Spec.Args)
	f.do(SetUser{Name: "bob", User: "lee", Generation: 1000})
	require.Equal(t, machineArgs, f.Desktop("bob").Spec.Args)
}

func TestADesktopThatWasHandedOverBeforeVersion7BootsWithoutItsLastUsersSettings(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = Version6
	f.create("bob").Spec.Args = leesArgs
	f.do(SetPower{Name: "bob"})
	f.do(SetUser{Name: "bob", User: "lee"})
	f.do(SetUser{Name: "bob", User: "max"})
	require.Equal(t, leesArgs, f.Desktop("bob").Spec.Args, "as nodes of that version have it")
	f.upgraded().do(SetPower{Name: "bob", On: true})
	require.Equal(t, machineArgs, f.Desktop("bob").Spec.Args)
}

func TestARecoveryGivesNobodyTheSettingsOfTheCheckpointsUser(t *testing.T) {
	for user, want := range map[string]string{"lee": leesArgs, "max": machineArgs} {
		owner, f := ownerOfBob(t, "lee"), withOrphan(t)
		f.Desktop("bob").Spec.Args = leesArgs
		owner.do(SetCommute{"bob", Commute{Home: "a", Work: "b"}})
		c := owner.checkpointOfBob()
		owner.do(SetUser{Name: "bob", User: user})
		f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
		require.Equal(t, user, f.recoversBobFor(c))
		require.Equal(t, want, f.Desktop("bob").Spec.Args, user)
		for _, site := range []fixture{owner, f} {
			require.Equal(t, user != "lee", site.Desktop("bob").Commute == Commute{}, user)
		}
	}
}

func TestEveryPartOfADesktopsHistoryIsTheMachinesOrThePersons(t *testing.T) {
	machines := strings.Fields(`Halted Moves Stalls Trips Standbys Deletion Booted PoweredOff Marks Lineage Resumptions Twins Pin Predecessor
		RebootDue BootedAt Came Passed SleepAfter AwakeUntil WokeAt Save BookingAllowance RestartAllowance`)
	persons := strings.Fields(`Hints Commute User Tokens Generation Earlier Returned Lapsed Intended Presumed Unasked Undeleted MoveAllowance HintAllowance
		Uses Bookings Seat Awaits`)
	f := newFixture(t, 3).upgraded()
	d := f.create("bob")
	for _, field := range reflect.VisibleFields(reflect.TypeFor[History]()) {
		if _, setback := reflect.TypeFor[Setbacks]().FieldByName(field.Name); !field.Anonymous && !setback {
			require.NotEqual(t, slices.Contains(machines, field.Name), slices.Contains(persons, field.Name), "class %s, and if it is the person's, clear it in forgetUser", field.Name)
		}
	}
	d.Access = Access{User: "lee", Tokens: []Token{{}}, Tenancy: Tenancy{Generation: 2000, Earlier: 1000, Lapsed: true}}
	d.Hints, d.Commute.Home, d.Uses, d.Bookings, d.Awaits = make([]Hint, 1), "a", make([]travel.Use, 1), make([]travel.Booking, 1), true
	f.do(SetUser{Name: "bob"})
	for _, name := range persons {
		require.Zero(t, reflect.ValueOf(f.Desktop("bob").History).FieldByName(name).Interface(), name)
	}
}

func TestAUserWhoIsTakenBackKeepsTheirPastUntilTheDesktopIsAnothers(t *testing.T) {
	f, first := newFixture(t, 3).upgraded(), Tenant{"lee", 0}
	f.create("bob")
	for i, c := range []struct {
		SetUser
		theirs bool
	}{
		{SetUser{User: "lee"}, true},
		{SetUser{User: "lee", Generation: 1000, Back: true}, true},
		{SetUser{User: "lee", Generation: 3000, Back: true}, true},
		{SetUser{}, true},
		{SetUser{User: "lee", Generation: 3001}, true},
		{SetUser{User: "lee", Generation: 4000, Earlier: 3001}, false},
		{SetUser{User: "max"}, false},
	} {
		c.Name = "bob"
		f.do(c.SetUser)
		require.Equal(t, c.theirs, f.Desktop("bob").WasTenant(first), i)
	}
}
