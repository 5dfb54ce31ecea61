package settings

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func stated(t *testing.T, file string) map[string]string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte("name = 'a/1'\n"+file), 0o600))
	n, err := config.Load(path)
	require.NoError(t, err)
	return Stated(n)
}

func TestAFileStatesOnlyTheKeysThatItHas(t *testing.T) {
	require.Empty(t, stated(t, "memory = '1GiB'"))
	require.Equal(t, map[string]string{
		"site_lease": "7d", "failover_after": "1min30s", "keep_deleted": "0s", "on_time": "15min", "guest_allow": "none", "guest_dns": "10.0.0.1:53,[::1]:54",
		"no_rebalance": "false", "snapshots.daily": "0",
	}, stated(t, `site_lease = "168h"
Failover_After = "90s"
keep_deleted = "0s"
on_time = "15m"
guest_allow = []
guest_dns = ["10.0.0.1", "[::1]:54"]
no_rebalance = false
[snapshots]
daily = 0`))
	require.Equal(t, map[string]string{"guest_allow": "public:443,10.4.0.0/16", "guest_dns": "system"}, stated(t, "guest_allow = ['public:443', '10.4.0.0/16']\nguest_dns = ''"))
}

func TestEveryFieldThatMustAgreeIsASettingInTheManual(t *testing.T) {
	var keys []string
	var walk func(prefix string, fields reflect.Type)
	walk = func(prefix string, fields reflect.Type) {
		for f := range fields.Fields() {
			key := prefix + strings.TrimSuffix(f.Tag.Get("toml"), ",omitempty")
			if f.Type.Kind() == reflect.Struct {
				walk(key+".", f.Type)
			} else {
				keys = append(keys, key)
			}
		}
	}
	walk("", reflect.TypeFor[config.Agreed]())
	manual, err := os.ReadFile("../../../docs/settings.md")
	require.NoError(t, err)
	require.Len(t, All, len(keys))
	for _, key := range keys {
		_, err := Find(key)
		assert.NoError(t, err)
		assert.Contains(t, string(manual), "`"+key+"`")
	}
}

func TestTheDefaultsAreThoseThatThePolicyIsTunedFor(t *testing.T) {
	require.EqualValues(t, policy.OffsiteGoal, config.DefaultAgreed().OffsiteGoal)
	require.EqualValues(t, policy.OnTime, config.DefaultAgreed().OnTime)
}

func TestOrdersThatAreRefused(t *testing.T) {
	for _, c := range []struct{ key, site, value, want string }{
		{"lease", "", "1d", "which are site_lease, failover_after"},
		{"site_lease", "a", "1d", "for the whole cluster"},
		{"site_lease", "", "4s", "at least 5s"},
		{"site_lease", "", "100000d", "at most 3650d"},
		{"failover_after", "a", "30", "not a duration"},
		{"failover_after", "", "999ms", "at least 1s"},
		{"keep_deleted", "", "6m", "months or minutes"},
		{"keep_deleted", "", " ", "not a duration"},
		{"on_time", "", "0s", "above zero"},
		{"guest_allow", "", "10.0.0.1/8", "bits beyond"},
		{"guest_allow", "", "public,", "is none of"},
		{"guest_allow", "", "none,public", "is none of"},
		{"guest_allow", "", `["public"]`, "no brackets"},
		{"guest_allow", "", string(make([]byte, MaxValue+1)), "may have 8192"},
		{"guest_dns", "", "dns.example", "not a name server's IP address"},
		{"no_rebalance", "", "yes", "neither true nor false"},
		{"snapshots.daily", "", "-1", "not a whole number"},
		{"snapshots.daily", "", "201", "over 200"},
	} {
		assert.ErrorContains(t, CheckOrder(c.key, cluster.Site(c.site), c.value), c.want, "%s = %.40s", c.key, c.value)
	}
	many := ledger.SettingOrder{Key: "snapshots.daily", Value: "190"}
	require.NoError(t, CheckOrder(many.Key, "", many.Value))
	require.ErrorContains(t, CheckBeside(config.DefaultAgreed(), new(ledger.State), many), "over 200")
}

func TestWithdrawingACountOfSnapshotsKeepsToTheirLimit(t *testing.T) {
	full, unset := config.DefaultAgreed(), ledger.SettingOrder{Key: "snapshots.daily"}
	full.Snapshots.Hourly, full.Snapshots.Daily, full.Snapshots.Weekly = 199, 0, 0
	state := new(ledger.State)
	state.Settings.Carried = map[string]string{unset.Key: "1"} // which goes with the order, since no file has it
	require.ErrorContains(t, CheckBeside(full, state, unset), "over 200")
	full.Snapshots.Daily, full.Snapshots.Weekly = 100, 100
	require.NoError(t, CheckBeside(full, state, unset), "or nothing could mend a sum that is too large")
}

func TestTheValueOfMostFilesIsCarriedOver(t *testing.T) {
	type votes = map[string][]cluster.Node
	for _, c := range []struct {
		key           string
		votes         votes
		present, want string
	}{
		{"failover_after", votes{}, "5s", "5s"},
		{"failover_after", votes{"5s": {"a/1"}, "9s": {"a/2", "a/3"}}, "5s", "9s"},
		{"failover_after", votes{"5s": {"a/1"}, "9s": {"a/2"}}, "9s", "9s"},
		{"failover_after", votes{"5s": {"a/2"}, "9s": {"a/1"}}, "", "9s"},
		{"keep_deleted", votes{"0s": {"a/1"}, "30d": {"a/2"}}, "0s", "30d"},
	} {
		s, err := Find(c.key)
		require.NoError(t, err)
		assert.Equal(t, c.want, s.elect(c.votes, c.present), c)
	}
}

func FuzzAValueReadsBackAsItIsWritten(f *testing.F) {
	for i := range All {
		for _, text := range []string{"0s", "6min", "1w2d3h4m5s6ms7us8ns", "1.5h", "none", "public:53, 10.0.0.0/8,1.2.3.4", "system", "::1,1.1.1.1:5", "true", "17"} {
			f.Add(uint(i), text)
		}
	}
	f.Fuzz(func(t *testing.T, i uint, text string) {
		s := All[i%uint(len(All))]
		set, err := s.With(config.DefaultAgreed(), text)
		if err != nil {
			require.Equal(t, config.DefaultAgreed(), set)
			return
		}
		require.NotEmpty(t, s.Text(set))
		again, err := s.With(config.DefaultAgreed(), s.Text(set))
		require.NoError(t, err)
		require.Equal(t, set, again)
	})
}

func TestTheSettingOfSleepMayBeNever(t *testing.T) {
	s, err := Find("sleep_after")
	require.NoError(t, err)
	a, err := s.With(config.DefaultAgreed(), "30m")
	require.NoError(t, err)
	require.Equal(t, "30min", s.Text(a))
	a, err = s.With(a, "never")
	require.NoError(t, err)
	require.True(t, s.IsDefault(a))
}
