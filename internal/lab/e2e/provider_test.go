//go:build external

package e2e

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
)

const issuer = "https://127.0.0.1:8443"

// apart runs a test again in a process of its own, whose network has only a loopback. It reports whether this is that process.
func apart(t *testing.T, env ...string) bool {
	const variable = "DRIFTDESK_TEST_APART"
	if os.Getenv(variable) != "" {
		require.NoError(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
		return true
	}
	takeTurn(t)
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = slices.Concat(os.Environ(), env, []string{variable + "=1"})
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	said, err := cmd.CombinedOutput()
	t.Logf("%s", said)
	require.NoError(t, err)
	return false
}

// A provider is a real OpenID Connect provider, at the issuer's address. It needs a test that runs apart.
type provider struct {
	*world
	folder string
	people map[string][]string // the groups of each
}

// startProvider also makes it the cluster's. Its client may be sent back to the command's address, and to any page's.
func (w *world) startProvider(pages []string, flags ...string) *provider {
	require.NotEmpty(w.t, os.Getenv("OIDC_PROVIDER"), "set OIDC_PROVIDER to the folder of the npm package oidc-provider")
	p := &provider{w, w.t.TempDir(), map[string][]string{}}
	donor := httptest.NewTLSServer(nil) // of a certificate for the loopback address
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	require.NoError(w.t, err)
	p.put("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	ca := p.put("cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))

	script, err := filepath.Abs("testdata/provider/provider.cjs")
	require.NoError(w.t, err)
	cmd := exec.CommandContext(w.t.Context(), "node", append([]string{script, issuer, "http://" + portable.Callback + "/"}, pages...)...)
	cmd.Dir = p.folder
	said, _ := w.background(cmd)
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, said(), "listening") })
	w.must(append([]string{"sso", "set", issuer, "--client-id", "driftdesk", "--ca", ca}, flags...)...)
	for _, node := range w.Nodes("") {
		w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.on(node).run("sso", "show").stdout, issuer) })
	}
	return p
}

// background starts a command that ends with the test's context at the latest. It returns all that it has printed, and its exit code.
func (w *world) background(cmd *exec.Cmd) (said func() string, wait func() int) {
	log, err := os.CreateTemp(w.dir, "said")
	require.NoError(w.t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(w.t, cmd.Start())
	wait = sync.OnceValue(func() int {
		_ = cmd.Wait() // the exit code tells
		return cmd.ProcessState.ExitCode()
	})
	w.t.Cleanup(func() { wait() })
	return func() string { return string(w.read(log.Name())) }, wait
}

// awaitText returns the first match of a pattern in what a command prints.
func (w *world) awaitText(said func() string, pattern string) (found string) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		found = regexp.MustCompile(pattern).FindString(said())
		assert.NotEmpty(c, found, "%s in %s", pattern, said())
	})
	return strings.TrimSpace(found)
}

func (p *provider) put(name string, content []byte) (path string) {
	path = filepath.Join(p.folder, name)
	require.NoError(p.t, vfs.WriteFile(vfs.OS, path, content))
	return path
}

// enrol sets a person's groups, or with none removes them.
func (p *provider) enrol(login string, groups ...string) {
	p.people[login] = groups
	text, err := json.Marshal(p.people)
	require.NoError(p.t, err)
	p.put("people.json", text)
}

// answer fills in the provider's pages, which the tab is about to show.
func (p *provider) answer(b tab, login string) {
	p.t.Helper()
	submit := func(prompt, script string) {
		p.eventually(func(c *assert.CollectT) {
			assert.True(c, evaluate[bool](c, b, "(f => f?.prompt.value === %q && (%s, setTimeout(() => f.submit()), true))(document.forms[0])", prompt, script))
		})
	}
	submit("login", fmt.Sprintf("f.login.value = %q, f.password.value = 'any'", login))
	submit("consent", "0")
}

// forget closes the tab, and leaves the browser signed in nowhere.
func (b tab) forget() {
	_, err := chromedp.Call(b.ctx, network.ClearBrowserCookies, cdp.Empty{})
	require.NoError(b.t, err)
	b.close()
}
