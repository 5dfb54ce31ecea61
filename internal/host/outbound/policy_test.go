package outbound

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// This only asks the policy. Nothing is dialled.
func TestWhatEachSettingOpens(t *testing.T) {
	nodes := Nodes{Hosts: []netip.Addr{netip.MustParseAddr("10.4.0.1"), netip.MustParseAddr("11.0.0.1")}, Ports: []uint16{7400, 7401}}
	for setting, outcomes := range map[string]map[string]error{
		`["public"]`: {
			"11.0.0.2:443": nil, "11.0.0.2:7400": nil, "172.32.0.1:53": nil,
			"11.0.0.1:22": errNotNamed, "11.0.0.1:7401": errCluster, "169.254.7.7:80": errNotNamed,
			"10.4.0.2:80": errNotListed, "172.31.0.1:80": errNotListed, "192.168.1.1:80": errNotListed, "100.64.0.1:80": errNotListed,
			"127.0.0.2:80": errNever, "0.0.0.0:80": errNever, "224.0.0.1:80": errNever, "255.255.255.255:80": errNever, "10.0.2.2:80": errNever,
			"[::1]:80": errNever, "[::ffff:127.0.0.1]:80": errNever, "11.0.0.2:0": errNever,
		},
		`[]`:             {"11.0.0.2:443": errNotListed},
		`["public:443"]`: {"11.0.0.2:443": nil, "11.0.0.2:80": errNotListed},
		`["0.0.0.0/0"]`:  {"10.4.0.2:80": nil, "10.4.0.1:80": errNotNamed, "169.254.7.7:80": errNotNamed, "127.0.0.1:80": errNever},
		`["10.4.0.0/16:5432", "10.4.0.1"]`: {
			"10.4.9.9:5432": nil, "10.4.9.9:22": errNotListed, "10.5.0.1:5432": errNotListed, "11.0.0.2:5432": errNotListed, "10.4.0.1:5432": errNotNamed,
		},
		`["10.4.0.1:3128", "10.4.0.1:7400", "127.0.0.1:80"]`: {"10.4.0.1:3128": nil, "10.4.0.1:7400": errCluster, "127.0.0.1:80": errNever},
	} {
		var node config.Node
		require.NoError(t, config.Decode([]byte("guest_allow = "+setting), &node))
		require.NotNil(t, node.GuestAllow, "%s would be taken for the default", setting)
		for to, want := range outcomes {
			require.Equal(t, want, permit(node.GuestAllow, nodes, netip.MustParseAddrPort(to)), "%s under %s", to, setting)
		}
	}
}

func TestASettingThatIsUnclearIsRefused(t *testing.T) {
	for _, setting := range []string{
		`guest_allow = ["example.org"]`, `guest_allow = ["10.4.0.1/16"]`, `guest_allow = ["10.4.0.1:0"]`, `guest_allow = ["10.4.0.1:65616"]`,
		`guest_allow = ["::1"]`, `guest_allow = [""]`, `guest_allow = ["public:"]`, `guest_dns = "dns.example"`,
		`guest_dns = ["10.0.0.1", "dns.example"]`, `guest_dns = 53`, `guest_dns = [53]`,
	} {
		require.Error(t, config.Decode([]byte(setting), new(config.Node)), setting)
	}
}

func TestGuestsHaveOneNameServerOrAList(t *testing.T) {
	for setting, want := range map[string]string{
		`"10.0.0.1"`: "[10.0.0.1:53]", "[\r\n  '10.0.0.1:5353', # ours\r\n  \"::1\",\r\n]": "[10.0.0.1:5353 [::1]:53]", `""`: "[]",
	} {
		var node config.Node
		require.NoError(t, config.Decode([]byte("guest_dns = "+setting+" # the site's\nguest_allow = []"), &node))
		require.Equal(t, want, fmt.Sprint(node.GuestDNS), setting)
	}
}
