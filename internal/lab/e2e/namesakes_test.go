//go:build long || external

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestARecoveredDesktopIsNotGivenToItsUsersNamesake(t *testing.T) {
	w := onLoopback(t)
	old := w.idle("old").open(baseImage(baseKey))
	w.must("desktop", "assign", "old", "--user", "sam")
	began := time.Now()
	move(old.desktop, south)
	old.checkpointed(north, began)
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.alarm(north, "lost with their site.*old")
	found, err := w.api.SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Query: "old", Filter: apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED})
	require.NoError(t, err)
	require.Len(t, found.GetDesktops(), 1)
	require.Contains(t, found.GetDesktops()[0].GetTrouble(), "desktop recover")
	w.must("user", "remove", "sam")
	w.give("sam", "next", north)
	require.Contains(t, w.must("desktop", "recover", "old", "--yes", "--any-plan"), "belongs to nobody")
	require.Contains(t, w.must("token", "issue", "sam", "--out", w.dir+"/sam.toml"), "opens next until")
}

func TestANewUserBehindACutSharesNothingWithTheLastOfTheirName(t *testing.T) {
	w := onLoopback(t)
	w.give("sam", "old", south)
	leaver, _ := w.issue("sam", desk)
	here, create := w.on("north/1"), []string{"desktop", "create", "next", "--user", "sam", "--site", "north", "--image", "base", "--workload", "off", "--memory", "1MiB"}
	require.Contains(t, here.fails(refused, append(create, "--new-user")...), "has desktop old")
	w.idle("next")
	revive, assign := w.hit(w.KillDaemon, w.Nodes(south)...), []string{"desktop", "assign", "next", "--user", "sam"}
	require.Contains(t, here.fails(refused, assign...), "--new-user")
	here.must(append(assign, "--new-user")...)
	revive()
	w.whole()
	require.Eventually(t, func() bool { return leaver.run("desktop", "show", "old").code == refused }, time.Minute, 100*time.Millisecond)
	leaver.fails(refused, "desktop", "show", "next")
	require.Contains(t, w.must("token", "issue", "sam", "--out", w.dir+"/sam.toml"), "opens next until")
}

func TestATokenOpensADesktopWhoseSiteWasSilentAtItsIssue(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "office", north)
	w.give("ann", "lab", south)
	revive := w.hit(w.KillDaemon, w.Nodes(south)...)
	settings, _, err := w.api.NewUserToken(w.soon(), "ann", time.Hour)
	require.NoError(t, err)
	revive()
	w.whole()
	user := w.on(desk)
	user.client = settings
	user.must("desktop", "show", "office")
	require.Eventually(t, func() bool { return user.run("desktop", "show", "lab").code == 0 }, time.Minute, 100*time.Millisecond)
}

func TestAnImportOrASheetSaysWhomItTakesForANewcomer(t *testing.T) {
	w := onLoopback(t)
	disk := w.write("saved.raw", make([]byte, mib))
	for _, command := range []func(name string) []string{
		func(name string) []string { return []string{"desktop", "import", name, disk, "--user", name} },
		func(name string) []string {
			sheet := w.write(name+".csv", []byte("name,user,home,work\n"+name+","+name+",north,north\n"))
			return []string{"desktop", "bulk-create", sheet, "--image", "base", "--workload", "off"}
		},
	} {
		for _, same := range []string{"--same-user", "--same-user=false"} {
			name, old := newName(), newName()
			w.give(name, old, north)
			user, _ := w.issue(name, desk)
			w.must("desktop", "delete", old)
			said := w.on("north/1").run(append(command(name), same, "--memory", "1MiB")...)
			require.Zero(t, said.code, said.stderr)
			if same == "--same-user" {
				user.must("desktop", "show", name)
			} else {
				require.Contains(t, said.stderr, "taken to be new")
			}
		}
	}
}

func TestADesktopGetsItsUserThoughItsCreatorHangsUp(t *testing.T) {
	w := onLoopback(t)
	for wait := time.Millisecond; wait < time.Second; wait += wait / 4 { // so that some call ends at each step
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(wait, cancel)
		_, err := w.api.CreateDesktop(ctx, &apiv1.CreateDesktopRequest{Name: newName(), User: "ann", Image: "base", Site: string(north), Guest: "standin", MemoryBytes: mib})
		if err == nil {
			break
		}
		require.Error(t, ctx.Err(), err)
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		list, err := w.api.ListDesktops(w.soon(), new(apiv1.ListDesktopsRequest))
		require.NoError(c, err)
		require.NotEmpty(c, list.GetDesktops())
		for _, d := range list.GetDesktops() {
			require.Equal(c, "ann", d.GetUser())
		}
	}, time.Minute, 100*time.Millisecond)
}

func TestALateRemovalSaysThatItIsNotDone(t *testing.T) {
	w := onLoopback(t)
	w.give("sam", "desk", north)
	late := heldUp(w, w.api.RevokeTokens, &apiv1.RevokeTokensRequest{User: "sam", Left: true, All: true})
	time.Sleep(3 * time.Second) // which makes it late
	require.ErrorContains(t, late(), "is not removed")
	for range 2 {
		require.Contains(t, w.must("user", "remove", "sam"), "user sam is removed")
		w.fails(refused, "user", "remove", "stranger")
	}
	require.Contains(t, w.fails(refused, "desktop", "assign", "desk", "--user", "sam"), "--keep-memory")
}

func TestTheAnswersAboutANameThatHasBeenReused(t *testing.T) {
	w := onLoopback(t)
	w.each("a wrong guess is mended at either desktop, for both", func(w *world) {
		for mended := range 2 {
			name, old, fresh := newName(), newName(), []string{newName(), newName()}
			w.give(name, old, north)
			user, _ := w.issue(name, desk)
			w.must("desktop", "delete", old)
			w.give(name, fresh[0], north)
			w.give(name, fresh[1], south)
			w.must("desktop", "assign", fresh[mended], "--user", name, "--same-user")
			for _, desktop := range fresh {
				user.must("desktop", "show", desktop)
			}
		}
	})
	w.each("a sheet is refused for a user whose only desktop is a leaver's", func(w *world) {
		w.give("zoe", "zoes", north)
		w.give("sam", "leavers", north)
		w.must("desktop", "delete", "leavers")
		w.must("desktop", "restore", "leavers")
		w.give("sam", "newcomers", north)
		w.must("desktop", "delete", "newcomers")
		for _, dry := range []string{"--dry-run", "--dry-run=false"} {
			o := w.on(desk).run("token", "bulk-issue", w.write("users.csv", []byte("user\nzoe\nsam\n")), "--out", w.dir+"/tokens", dry)
			require.NotZero(w.t, o.code)
			require.Contains(w.t, o.stderr, "user sam has no desktop")
			require.NoDirExists(w.t, w.dir+"/tokens")
		}
	})
}
