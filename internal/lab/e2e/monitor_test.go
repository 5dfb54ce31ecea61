//go:build long || external

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const alertsFile = "../../../deploy/alerts.yml"

// get asks a node's API port for a path, with a token unless that is empty. The status is zero if it does not answer.
func (w *world) get(node cluster.Node, path, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(w.soon(), http.MethodGet, "https://"+w.nodes[node].APIListen+path, nil)
	require.NoError(w.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Transport{TLSClientConfig: w.admin.Authority.APIClientTLS(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(w.t, err)
	return response.StatusCode, string(text)
}

// scrape returns the metrics of all of a site's nodes, or of every site's.
func (w *world) scrape(site cluster.Site) string {
	var all strings.Builder
	for _, node := range w.Nodes(site) {
		_, body := w.get(node, "/metrics", w.admin.Token)
		all.WriteString(body)
	}
	return all.String()
}

// measures waits until the series at a site that begin with the pattern add up to want.
func (w *world) measures(site cluster.Site, pattern string, want float64) {
	w.t.Helper()
	series := regexp.MustCompile(`(?m)^driftdesk_` + pattern + `.*\} (\S+)$`)
	w.eventually(func(c *assert.CollectT) {
		found, sum := series.FindAllStringSubmatch(w.scrape(site), -1), 0.0
		for _, match := range found {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(c, err)
			sum += value
		}
		assert.NotEmpty(c, found, pattern)
		assert.Equal(c, want, sum, pattern)
	})
}

func TestMetricsAndHealth(t *testing.T) {
	w := onLoopback(t)
	w.each("who may read them", func(w *world) {
		w.give("ann", "alice", north)
		user, _ := w.issue("ann", desk)
		path := w.dir + "/viewer.toml"
		w.must("operator", "issue", "prometheus", "--role", "viewer", "--out", path)
		viewer, err := config.LoadClient(path)
		require.NoError(w.t, err)
		for token, want := range map[string]int{"": http.StatusUnauthorized, user.client.Token: http.StatusForbidden, viewer.Token: http.StatusOK} {
			status, body := w.get(desk, "/metrics", token)
			require.Equal(w.t, want, status, body)
		}
	})
	w.each("they follow a move, a user and a stall", func(w *world) {
		d := w.boot("bertha", dense(8))
		w.must("site", "uplink", "south", "--mbit", "1")
		id := request(d, south)
		w.measures(south, `uplink_queued_moves\{direction="in"`, 1)
		w.measures("", `site_pending_moves`, 1)
		w.must("site", "uplink", "south", "--mbit", "0")
		d.ends(id, arrived)
		w.measures("", `moves_total.*outcome="arrived"`, 1)
		for _, one := range []string{"move_freeze_seconds_count", "move_sent_bytes_count", "move_duration_seconds_count", "site_desktops", "desktops", "ledger_leader"} {
			w.measures(south, one, 1)
		}
		w.measures(north, `standbys`, 3)
		w.works(w.on(desk).connect(d.name).dial())
		w.measures("", `user_connections`, 1)
		require.NotContains(w.t, w.scrape(""), d.name)
		require.Regexp(w.t, `driftdesk_disk_sync_seconds_count\S+ [1-9]`, w.scrape(south))

		host := d.host()
		wake := w.hit(w.Pause, host)
		w.alarm(south, string(host)+" is silent")
		wake()
		w.eventually(func(c *assert.CollectT) { assert.Regexp(c, `driftdesk_stall_seconds_count\S+ [1-9]`, w.scrape(south)) })
	})
	w.each("the alerts and the manual name what is served", func(w *world) {
		served, manual := w.scrape(north), string(w.read("../../../docs/monitoring.md"))
		for _, use := range regexp.MustCompile(`(driftdesk_\w+)(?:\{(\w+)=~?"([^"]+)")?`).FindAllStringSubmatch(string(w.read(alertsFile)), -1) {
			require.Contains(w.t, served, "\n"+use[1]+"{")
			for value := range strings.FieldsFuncSeq(use[3], func(r rune) bool { return r == '|' }) {
				require.Regexp(w.t, use[1]+`\{.*`+use[2]+`="`+value+`"`, served)
			}
		}
		for _, family := range regexp.MustCompile(`# TYPE driftdesk_(\w+)`).FindAllStringSubmatch(served, -1) {
			require.Contains(w.t, manual, "`"+family[1]+"`")
		}
	})
	w.each("a node that has no quorum is live, and not ready", func(w *world) {
		answers := func(path string, want int, reason string) {
			w.eventually(func(c *assert.CollectT) {
				status, body := w.get("north/1", path, "")
				assert.Equal(c, want, status)
				assert.Contains(c, body, reason)
			})
		}
		answers("/readyz", http.StatusOK, "ok")
		restart := w.hit(w.KillDaemon, w.others("north/1")...)
		answers("/readyz", http.StatusServiceUnavailable, "not in touch with a majority")
		answers("/livez", http.StatusOK, "ok")
		w.measures(north, "ledger_current", 0)
		restart()
		answers("/readyz", http.StatusOK, "ok")
	})
}

func TestANodeLogsJSONAndServesPlainMetricsIfTold(t *testing.T) {
	w := onLoopback(t)
	const node = "north/1"
	address := strings.Replace(w.nodes[node].APIListen, "127.0.0.1:", "127.0.0.2:", 1) // a port that is reserved for this node
	path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node)
	restart := w.hit(w.KillDaemon, node)
	logged := len(w.log(node))
	require.NoError(t, os.WriteFile(path, fmt.Appendf(w.read(path), "log_format = 'json'\nmetrics_listen = %q\n", address), 0o600))
	restart()
	w.eventually(func(c *assert.CollectT) {
		response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + address + "/metrics")
		require.NoError(c, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		require.Contains(c, string(body), `driftdesk_ledger_current{node="north/1",site="north"} 1`)
	})
	w.on(node).must("site", "uplink", "north", "--mbit", "50")
	lines := w.log(node)[logged:]
	require.Contains(t, lines, `"operator":"admin"`)
	for line := range strings.Lines(lines[:strings.LastIndex(lines, "\n")]) {
		var entry struct{ Daemon, Msg string }
		require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
		require.Equal(t, node, entry.Daemon)
	}
}
