package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A ruse is a random history of an only site whose files are restored or merely copied, and the judge of its tokens (N7).
type ruse struct {
	stage
	tokens   []pki.TokenID
	revoked  map[pki.TokenID]bool // in any history
	live     map[pki.TokenID]bool // in the present one, with no restore since
	backups  []func()
	restored bool // since an operator last spoke
	copied   bool // likewise, or restored
}

func TestRandomRestoresOfTheOnlySiteReviveNoTokenAndMereCopiesEndNone(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, 4**plays, func(s stage) {
		r := &ruse{stage: s, revoked: map[pki.TokenID]bool{}, live: map[pki.TokenID]bool{}}
		s.doubtful = true
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann"})
		r.issue()
		r.backUp()
		for range 12 {
			pick(s.world, r.issue, r.revoke, r.backUp, r.restore, r.copyFiles, r.cutPower, r.confirm, r.confirm)()
			s.run(time.Second)
			for _, token := range r.tokens {
				require.False(s, r.revoked[token] && s.opens(token), "a revoked token opens the desktop")
				require.False(s, r.live[token] && !r.copied && !s.opens(token), "a good token is refused")
			}
		}
	})
}

func (r *ruse) issue() {
	_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	r.command("a", ledger.AddToken{Name: r.d.name, User: "ann", ID: id})
	r.tokens, r.live[id] = append(r.tokens, id), true
	r.run(time.Second)
	require.True(r, r.opens(id), "a new token is refused")
}

func (r *ruse) revoke() {
	id := pick(r.world, r.tokens...)
	r.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: id}}})
	r.revoked[id], r.live[id] = true, false
}

func (r *ruse) backUp() {
	disks, disk, record := r.world.backups(), r.d.disk.clone(), r.d.record
	r.backups = append(r.backups, func() { r.startsOn(disks, disk, record) })
}

func (r *ruse) startsOn(disks map[*node]*memfs.FS, disk history, record *ledger.Desktop) {
	r.goesBack(func(n *node) {
		n.fs, r.d.disk, r.d.record, r.d.epoch, r.d.index = disks[n].Clone(), disk.clone(), record, 0, 0
	})
	r.copied = true
}

func (r *ruse) restore() {
	pick(r.world, r.backups...)()
	r.restored = true
	clear(r.live)
}

func (r *ruse) copyFiles() {
	before := slices.Collect(maps.Keys(r.state("a").Revoked.Tokens))
	r.startsOn(r.world.backups(), r.d.disk.clone(), r.d.record)
	if r.restored { // the operator has one word for both
		clear(r.live)
	}
	require.ElementsMatch(r, before, slices.Collect(maps.Keys(r.state("a").Revoked.Tokens)))
}

func (r *ruse) cutPower() { r.reboots(func(*node) {}) }

func (r *ruse) confirm() {
	r.command("a", ledger.Confirm{Restored: r.restored})
	r.restored, r.copied = false, false
}
