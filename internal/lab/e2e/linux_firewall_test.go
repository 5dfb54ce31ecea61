//go:build external

package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

// firewall returns the files that the small guest needs for a desktop's usual firewall, which lets in only answers, and the command that raises it.
func firewall(t *testing.T) (files []string, raise string) {
	require.NoError(t, smallguest.Build(t.Context(), filepath.Join(t.TempDir(), "small.raw"))) // which unpacks the kernel's modules
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	for _, module := range []string{
		"crypto/crc32c_generic", "lib/libcrc32c", "net/netfilter/nfnetlink", "net/ipv4/netfilter/nf_defrag_ipv4",
		"net/ipv6/netfilter/nf_defrag_ipv6", "net/netfilter/nf_conntrack", "net/netfilter/nf_tables", "net/netfilter/nft_ct",
	} {
		if found, _ := filepath.Glob(filepath.Join(cache, "driftdesk/linux-image-*/lib/modules/*/kernel", module+".ko")); found != nil { // or it is built in
			files, raise = append(files, found[len(found)-1]), raise+"insmod /bin/"+filepath.Base(found[0])+"; "
		}
	}
	return append(files, "/usr/sbin/nft"),
		raise + `nft 'add table inet f; add chain inet f in { type filter hook input priority 0; policy drop; }; add rule inet f in ct state established,related accept'`
}

// It needs nft. The guest only listens on its connection, so nothing of its own brings the reset about.
func TestAGuestWithAFirewallIsResetOnlyOnceItsConnectionIsLost(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	files, raise := firewall(t)
	w.raise(withOutside(shaped(100)))
	g := w.createLinux(files...)
	accepted := make(chan net.Conn, 1)
	g.listenAt(outside.Node(), openPort, func(conn net.Conn) { accepted <- conn })
	shell := g.login()
	run := func(command string) {
		output, err := shell.Run(command)
		require.NoError(t, err, output)
	}
	await := func(condition string) {
		g.eventually(func(c *assert.CollectT) {
			_, err := shell.Run(condition)
			assert.NoError(c, err, condition)
		})
	}
	run("online; " + raise)
	run(fmt.Sprintf(`(nc %v %d -e sh -c 'touch /tmp/open; cat >/tmp/heard 2>/dev/null; echo $? >/tmp/ended' &)`, outsideAddress, openPort))
	await("[ -e /tmp/open ]")
	server, holder := <-accepted, g.host()

	move(g.desktop, south)
	_, err := io.WriteString(server, "moved\n")
	require.NoError(t, err)
	await("grep -qs moved /tmp/heard")

	move(g.desktop, g.others(g.host())[0]) // whose host has never seen a segment of the connection
	run("[ ! -e /tmp/ended ]")
	g.hit(g.Kill, holder)()
	await("grep -qsvx 0 /tmp/ended") // a reset, and not an end of data
	g.whole()
}
