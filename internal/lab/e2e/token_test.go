//go:build long || external

package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestUsersAndTheirTokens(t *testing.T) {
	w := onLoopback(t)
	w.each("a token opens its user's desktops and no other", opensOnlyItsOwn)
	w.each("every procedure refuses a user what is not theirs", everyProcedureRefuses)
	w.each("the limits hold at every node and site, and for a new token", limitsTravel)
	w.each("a pin travels, and holds only the user", pinTravels)
	w.each("revoking one token cuts its connections alone", revokingCuts)
	w.each("a token expires", expiryCuts)
	w.each("a desktop that is given to another user shuts the first out", assigningCuts)
	w.each("a token outlives its desktop until its user is removed", removingEnds)
	w.each("a leaver and a newcomer of one name share nothing", namesakesShareNothing)
	w.each("an admin's connect does not follow a name to another desktop", connectEndsWithItsDesktop)
	w.each("a revocation reaches a site that was down", revocationWaits)
}

func opensOnlyItsOwn(w *world) {
	ann, bob := newName(), newName()
	w.give(ann, "office", north)
	w.give(ann, "lab", south)
	w.give(bob, "bobs", north)
	require.Contains(w.t, w.fails(refused, "token", "issue", "nobody", "--out", filepath.Join(w.dir, "nobody")), "has no desktop")
	require.NoFileExists(w.t, filepath.Join(w.dir, "nobody"))
	require.Contains(w.t, w.fails(refused, "token", "issue", ann, "--for", "9000h", "--out", "-"), "366 days at most")

	path := filepath.Join(w.dir, "ann.toml")
	require.Contains(w.t, w.must("token", "issue", ann, "--out", path), "opens lab, office until")
	info, err := os.Stat(path)
	require.NoError(w.t, err)
	require.EqualValues(w.t, 0o600, info.Mode())
	require.Less(w.t, info.Size(), int64(1024))
	require.Contains(w.t, w.fails(failed, "token", "issue", ann, "--out", path), "exists")

	user, id := w.issue(ann, desk)
	w.give(ann, "later", west)
	require.Regexp(w.t, id+" +"+ann+" +live .* admin .* lab later office\n", w.must("token", "list", "--user", ann))
	require.NotContains(w.t, w.must("desktop", "list", "--user", ann), "bobs")
	for _, name := range []string{"office", "lab", "later"} {
		user.connect(name, "--follow=false").dial()
	}
	require.NotContains(w.t, user.must("desktop", "show", "office", "--json"), id)

	others := user.fails(refused, "connect", "bobs", "--listen", "127.0.0.1:0")
	require.Equal(w.t, "driftdesk: this token opens no desktop named bobs\n", others)
	require.Equal(w.t, others, strings.Replace(user.fails(refused, "connect", "none", "--listen", "127.0.0.1:0"), "none", "bobs", 1))
	require.Contains(w.t, user.fails(refused, "desktop", "list"), "for operators")
	require.Contains(w.t, user.fails(refused, "move", "office", "south/1"), "only an operator may choose a node")
	require.Contains(w.t, user.fails(refused, "connect", "office", "--listen", "127.0.0.1:0", "--service", "none"), "no such service")

	for _, node := range w.Nodes("") {
		require.NotContains(w.t, w.log(node), user.client.Token)
	}
	user.client.Token = user.client.Token[:40]
	require.Contains(w.t, user.fails(refused, "connect", "office", "--listen", "127.0.0.1:0"), "cut short")
}

// everyProcedureRefuses names another user's desktop in every call, with a real token and with one that was never issued.
func everyProcedureRefuses(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	w.give(newName(), "bobs", north)
	user, _ := w.issue(ann, desk)
	invented, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: w.admin.Authority.APIClientTLS(), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()

	service := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0)
	answers := make(chan [3]string)
	for i := range service.Methods().Len() {
		for _, token := range []string{user.client.Token, invented} {
			method, kind := service.Methods().Get(i), "application/json"
			fields := map[string]string{"name": "bobs", "to": "nowhere", "site": "nowhere"}
			maps.DeleteFunc(fields, func(name, _ string) bool { return method.Input().Fields().ByJSONName(name) == nil })
			body, err := json.Marshal(fields)
			require.NoError(w.t, err)
			if method.IsStreamingClient() || method.IsStreamingServer() {
				body, kind = append([]byte{0, 0, 0, 0, byte(len(body))}, body...), "application/connect+json"
			}
			url := "https://" + w.nodes[desk].APIListen + "/" + string(service.FullName()) + "/" + string(method.Name())
			request, err := http.NewRequestWithContext(w.soon(), http.MethodPost, url, bytes.NewReader(body))
			require.NoError(w.t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {kind}}
			go func() {
				var answer []byte
				if response, err := web.Do(request); err == nil {
					answer, _ = io.ReadAll(response.Body) // a short one fails the test
					response.Body.Close()
				}
				answers <- [3]string{string(method.Name()), string(answer), token}
			}()
		}
	}
	for range 2 * service.Methods().Len() {
		answer := <-answers
		if answer[0] == "ListOwnDesktops" && answer[2] != invented { // which names no desktop
			require.Contains(w.t, answer[1], `"anns"`)
			require.NotContains(w.t, answer[1], "bobs")
			continue
		}
		require.Contains(w.t, answer[1], `"permission_denied"`, answer[0])
		require.NotRegexp(w.t, "north|south|west", answer[1], answer[0])
	}
}

func limitsTravel(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	user, _ := w.issue(ann, desk)
	nodes := w.Nodes("")
	began := time.Now()
	for i := range ledger.AllowanceBurst {
		there := string([]cluster.Site{south, west}[i/(ledger.AllowanceBurst/2)])
		user.through(nodes[i%len(nodes)]).must("move", "anns", there)
		user.through(nodes[i%len(nodes)]).must("prepare", "anns", "north")
	}
	w.must("move", "anns", "south")
	user, _ = w.issue(ann, desk)
	move, hint := user.through("north/2").run("move", "anns", "north"), user.through("west/3").run("prepare", "anns", "north")
	api := client.New(user.through("west/2").client)
	defer api.Close()
	_, err := api.RequestMove(w.soon(), &apiv1.RequestMoveRequest{Name: "anns", To: "north"})
	if time.Since(began) >= ledger.AllowanceInterval {
		w.t.Skip("the machine was so slow that the user earned another move")
	}
	require.Equal(w.t, []int{refused, refused}, []int{move.code, hint.code})
	require.Contains(w.t, move.stderr, "too many moves")
	require.Contains(w.t, hint.stderr, "too many hints")
	require.Equal(w.t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.Positive(w.t, client.RetryAfter(err))
	w.must("move", "anns", "north")
}

func pinTravels(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	user, _ := w.issue(ann, desk)
	require.Equal(w.t, "anns is pinned at north\n", w.must("desktop", "pin", "anns", "--reason", "under audit"))
	w.must("move", "anns", "south")
	require.Regexp(w.t, "pinned +since .* by admin: under audit", w.must("desktop", "show", "anns"))
	require.Regexp(w.t, "anns .* south .* yes", w.must("desktop", "list"))
	require.NotRegexp(w.t, "admin|audit", user.must("desktop", "show", "anns"))
	require.Contains(w.t, user.fails(refused, "move", "anns", "west"), "pinned")
	require.Contains(w.t, user.fails(refused, "prepare", "anns", "west"), "pinned")
	user.fails(refused, "desktop", "unpin", "anns")
	w.must("desktop", "unpin", "anns")
	user.must("move", "anns", "west")

	w.hit(w.KillDaemon, w.Nodes(north)...)
	user = user.through(desk)
	ask := func() string { return decode(user, new(apiv1.Move), "move", "anns", "north", "--detach").GetId() }
	id := ask()
	require.Equal(w.t, id, ask(), "a user's second client replaced the move of their first")
	w.must("desktop", "pin", "anns")
	require.Contains(w.t, user.fails(failed, "move", "watch", "anns", "--id", id), "cancelled: the desktop is pinned")
}

func revokingCuts(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	lost, id := w.issue(ann, desk)
	kept, _ := w.issue(ann, desk)
	stolen, honest := lost.connect("anns", "--follow=false"), kept.connect("anns", "--follow=false")
	first, second := stolen.dial(), honest.dial()
	w.must("move", "anns", "south")
	w.works(first)

	require.Contains(w.t, w.must("token", "revoke", ann, "--id", id), id)
	w.cut(first)
	stolen.quits("your token has been revoked")
	w.works(second)
	require.Regexp(w.t, id+" .* revoked .*\n.* live ", w.must("token", "list", "--user", ann))
	require.Contains(w.t, lost.fails(refused, "connect", "anns", "--listen", "127.0.0.1:0"), "revoked")

	w.must("token", "revoke", ann)
	w.cut(second)
	honest.quits("your token has been revoked")
	require.Equal(w.t, 2, strings.Count(w.must("events", "--site", "south", "--subject", ann), "token.revoke"), "one for each command")
	renewed, _ := w.issue(ann, desk)
	renewed.connect("anns", "--follow=false").dial()
	require.Contains(w.t, w.fails(refused, "token", "revoke", "nobody"), "no desktop lists a token")
	require.Contains(w.t, w.fails(refused, "token", "revoke", ann, "--id", id[1:]), "32 letters")
}

func expiryCuts(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	user, _ := w.issue(ann, desk, "--for", "8s")
	c := user.connect("anns", "--follow=false")
	conn := c.dial()
	c.says("your token ends in")
	w.cut(conn)
	c.quits("your token has expired")
	require.Contains(w.t, user.fails(refused, "connect", "anns", "--listen", "127.0.0.1:0"), "expired")
	require.Contains(w.t, w.must("token", "list", "--user", ann), "expired")
}

func assigningCuts(w *world) {
	ann, bob := newName(), newName()
	w.give(ann, "shared", north)
	w.give(bob, "bobs", south)
	first, _ := w.issue(ann, desk)
	second, _ := w.issue(bob, desk)
	c := first.connect("shared", "--follow=false")
	conn := c.dial()
	require.Contains(w.t, w.fails(refused, "desktop", "assign", "shared", "--user", bob), "last user's session")
	require.Equal(w.t, "shared belongs to user "+bob+"\n", w.must("desktop", "assign", "shared", "--user", bob, "--keep-memory"))
	w.cut(conn)
	c.quits("given to another user")
	require.Regexp(w.t, "recovered .* ask for a new token", c.said())
	require.NotContains(w.t, c.said(), "revoked")
	next := second.connect("shared", "--follow=false")
	next.dial()
	w.must("desktop", "assign", "bobs", "--user", ann, "--keep-memory", "--same-user")
	first.must("desktop", "show", "bobs")
	w.must("desktop", "assign", "shared", "--user", ann, "--keep-memory")
	next.quits("given to another user")
	w.must("desktop", "assign", "bobs", "--user", bob, "--keep-memory")
	second.must("desktop", "show", "bobs")
	w.must("desktop", "delete", "shared")
	require.Regexp(w.t, ann+" +live", w.must("token", "list", "--user", ann))
	require.Regexp(w.t, "^token .* of "+ann+" is revoked\n$", w.must("token", "revoke", ann))
}

func removingEnds(w *world) {
	ann, old, kept := newName(), newName(), newName()
	w.give(ann, old, north)
	leaver, _ := w.issue(ann, desk)
	w.must("desktop", "delete", old, "--keep", "0")
	w.give("", kept, south)
	w.must("desktop", "assign", kept, "--user", ann, "--same-user")
	leaver.must("desktop", "show", kept)
	require.Regexp(w.t, "is revoked\n"+kept+" belongs to nobody\nuser "+ann+" is removed", w.must("user", "remove", ann))
	w.fails(refused, "desktop", "assign", kept, "--user", ann)
	w.must("desktop", "stop", kept)
	require.Contains(w.t, w.must("desktop", "assign", kept, "--user", ann), "needs a new token")
	require.Contains(w.t, leaver.fails(refused, "desktop", "show", kept), "revoked")
	require.Contains(w.t, w.fails(refused, "user", "remove", newName()), "no desktop lists a token")
}

func namesakesShareNothing(w *world) {
	sam, old, next := newName(), newName(), newName()
	w.give(sam, old, north)
	leaver, _ := w.issue(sam, desk)
	w.must("desktop", "delete", old)
	w.give(sam, next, south)
	newcomer, _ := w.issue(sam, desk)
	w.must("desktop", "assign", next, "--user", sam)
	leaver.fails(refused, "desktop", "show", next)
	require.Contains(w.t, w.on(desk).run("desktop", "restore", old).stderr, "belongs to nobody")
	newcomer.fails(refused, "desktop", "show", old)
	newcomer.must("desktop", "show", next)

	w.must("desktop", "delete", next)
	require.Contains(w.t, w.must("user", "remove", sam), next+" belongs to nobody")
	w.must("desktop", "restore", next)
	require.Empty(w.t, w.desktop(next).show().GetUser())
}

func connectEndsWithItsDesktop(w *world) {
	name := newName()
	w.give(newName(), name, north)
	c := w.on(desk).connect(name, "--follow=false")
	c.dial()
	w.must("desktop", "delete", name, "--keep", "0")
	w.give(newName(), name, north)
	c.quits("has been deleted")
}

// revocationWaits also has every daemon that heard of the revocation restart before it can be passed on.
func revocationWaits(w *world) {
	ann := newName()
	w.give(ann, "anns", north)
	user, _ := w.issue(ann, desk)
	revive := w.hit(w.KillDaemon, w.Nodes(north)...)
	require.Contains(w.t, w.fails(unreachable, "token", "revoke", ann), "the revocation is recorded, but there was no answer from north")
	w.alarm(south, "revoked tokens may still open desktops at north")
	w.hit(w.KillDaemon, slices.Concat(w.Nodes(south), w.Nodes(west))...)()
	revive()
	w.whole()
	for _, node := range []cluster.Node{"north/1", "south/1"} {
		require.Contains(w.t, user.through(node).fails(refused, "connect", "anns", "--listen", "127.0.0.1:0"), "revoked")
	}
}
