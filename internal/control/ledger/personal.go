package ledger

import (
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Some of a guest's Args are its user's own, and the guest can read them. They go once the desktop is somebody else's, however that comes about.
// Those that a desktop was created with are its first user's. Later ones name their owner, since a standby may still have them after the next handover.

// personalKeys are those of qemu.Settings, which has a test that holds the two together.
var personalKeys = []string{"ssh_keys", "user_data", "owner", "owner_generation"}

// Impersonal returns the Args without anything that is a user's own.
func (s Spec) Impersonal() string {
	var settings map[string]any
	if toml.Unmarshal([]byte(s.Args), &settings) != nil { // so no guest can read them
		return s.Args
	}
	all := len(settings)
	if maps.DeleteFunc(settings, func(key string, _ any) bool { return slices.Contains(personalKeys, strings.ToLower(key)) }); len(settings) == all {
		return s.Args
	}
	text, _ := toml.Marshal(settings) // what was read can be written, and the keys are sorted
	return string(text)
}

// Reseeded reports whether the Args have a key that came with Version7, so that an earlier node cannot boot the guest.
func (s Spec) Reseeded() bool {
	var keys struct {
		Reseeded   int    `toml:"reseeded"`
		User       string `toml:"owner"`
		Generation uint64 `toml:"owner_generation"`
	}
	return toml.Unmarshal([]byte(s.Args), &keys) == nil && (keys.Reseeded != 0 || keys.User != "" || keys.Generation != 0)
}

// Owners returns whose the personal Args may be: the user whom they name, or else any of those who have had the desktop.
func (s Spec) Owners(had ...Tenant) []Tenant {
	var named struct {
		User       string `toml:"owner"`
		Generation uint64 `toml:"owner_generation"`
	}
	if toml.Unmarshal([]byte(s.Args), &named) == nil && named.User != "" {
		return []Tenant{Tenant(named)}
	}
	return slices.DeleteFunc(slices.Clone(had), func(t Tenant) bool { return t.User == "" })
}

// Merges are the persons of one name who have turned out to be an earlier one.
type Merges map[uint64]uint64

// Same reports whether two users are one person, even if they have been taken for a newcomer in between.
func (m Merges) Same(a, b Tenant) bool {
	first := func(person uint64) uint64 {
		for earlier, ok := m[person]; ok && earlier < person; earlier, ok = m[person] {
			person = earlier
		}
		return person
	}
	return a.User == b.User && first(a.Generation/PerPerson) == first(b.Generation/PerPerson)
}

// followUser brings a desktop that has been edited into line with who its user is.
func (t *txn) followUser(old, d *Desktop) {
	t.syncUser(old, d)
	t.dropPersonal(old, d)
}

// dropPersonal also looks at each new epoch, for a desktop that was handed over before Version7.
func (t *txn) dropPersonal(old, d *Desktop) {
	same := old.Presence == Resident && old.Epoch == d.Epoch && old.Tenant() == d.Tenant()
	if t.Version < Version7 || d.Presence != Resident || d.User == "" || same {
		return
	}
	had := []Tenant{d.Predecessor}
	if old.Presence == Resident && old.Spec.ID == d.Spec.ID {
		had = append(had, old.Tenant(), old.Predecessor)
	} else if r := old.Recovery; r != nil && d.Recovery == nil {
		had = append(had, r.Checkpoint.Access.Tenant(), r.Checkpoint.Access.Predecessor)
		if was := r.Checkpoint.Access; was.User != "" && !was.Tenant().Is(d.User, d.Generation) {
			t.forgetUser(d)
		}
	}
	if slices.ContainsFunc(d.Spec.Owners(had...), func(owner Tenant) bool { return !d.WasTenant(owner) && !t.MergedUsers[d.User].Same(owner, d.Tenant()) }) {
		d.Spec.Args = d.Spec.Impersonal()
	}
}
