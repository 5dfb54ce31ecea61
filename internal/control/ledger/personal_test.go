package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	machineArgs = "cpus = 2\n"
	leesArgs    = machineArgs + "ssh_keys = ['lee']\nUser_Data = '''\nsecret\n'''\n"
	maxsArgs    = machineArgs + "ssh_keys = ['max']\nowner = 'max'\nowner_generation = 1000\n"
)

func TestPersonalSettingsLastUntilTheDesktopIsSomebodyElses(t *testing.T) {
	lee, newcomer, max := SetUser{User: "lee", Generation: 1000}, SetUser{User: "lee", Generation: 2000}, SetUser{User: "max", Generation: 1000}
	for name, c := range map[string]struct {
		then []SetUser
		want string
	}{
		"another":                {[]SetUser{max}, machineArgs},
		"another, by nobody":     {[]SetUser{{}, max}, machineArgs},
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
		c := owner.checkpointOfBob()
		owner.do(SetUser{Name: "bob", User: user})
		f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
		require.Equal(t, user, f.recoversBobFor(c))
		require.Equal(t, want, f.Desktop("bob").Spec.Args, user)
	}
}
