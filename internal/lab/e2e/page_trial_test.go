//go:build external && desktop

// These need the graphical image, minutes of several cores, and Debian's firefox-esr, libnss3-tools, openbox and x11-apps. So CI does not run them.

package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

var (
	desktopImage = flag.String("desktop", "", "an `IMAGE` from deploy/build-debian-image.sh --desktop")
	trialMoves   = flag.Int("trial-moves", 20, "through how many moves each browser types")
	trialCases   = flag.String("trial-cases", "chromium:us firefox:de chromium:de firefox:us", "browsers and layouts")
)

var trialLines = map[string]string{"us": "Line %d: the Quick fox; zy-#+@/<!", "de": "Zeile %d: Grüße zy-#+äö@/€<!"}

// A typist sits at the laptop's X display, and has the graphical desktop.
type typist struct {
	*server
	env []string
}

func TestAUserWithOnlyALinkTypesThroughMovesAt80ms(t *testing.T) {
	require.NotEmpty(t, *desktopImage, "give -desktop")
	began := time.Now()
	w, options := emptyWorld(t), shaped(100)
	options.Sites, options.Roamers, options.Page = options.Sites[1:], []network.Roamer{laptop}, withPage(t).Page
	layers := t.TempDir() // which spares this machine three copies
	for i := range options.Sites {
		options.Sites[i].Link.Delay, options.Sites[i].SharedLayers = 20*time.Millisecond, []string{layers}
	}
	w.raise(options)
	require.NoError(t, w.links().Place(laptop, map[cluster.Site]time.Duration{south: 10 * time.Millisecond, west: 80 * time.Millisecond}))
	w.firewall(noUDP)
	authority := w.certify(options.Page.Certificate, options.Page.Key)

	s := &server{login: "debian", key: filepath.Join(w.dir, "key")}
	require.True(t, w.tool("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", s.key))
	importing, err := w.patiently("south/1", "image", "import", *desktopImage, "--name", "xfce", "--site", string(south))
	require.NoError(t, err, importing)
	runIn(t, ".", "cp", "-aT", w.nodes["south/1"].LayersDir(), layers)
	w.must("desktop", "create", "anns", "--user", "ann", "--guest", "qemu", "--image", "xfce", "--memory", "1536MiB", "--cpus", "2", "--site", string(south), "--ssh-key", s.key+".pub")
	w.must("desktop", "pin", "anns")
	s.desktop = w.desktop("anns")
	s.user, _ = w.issue("ann", desk)
	s.sshd = s.forward(22)
	require.Eventually(t, func() bool {
		return finish(t, s.ssh(t.Context(), "pgrep xfdesktop && pgrep xfce4-panel && cloud-init status --wait"), s.user.start).code == 0
	}, 15*patience, 2*time.Second)
	t.Log("from nothing to Xfce took", time.Since(began))
	for _, to := range []string{"west", "south"} {
		said, err := w.patiently(desk, "move", "anns", to)
		t.Log(said, err)
	}
	anns := w.newSignIn("ann")

	u := &typist{server: s, env: append(os.Environ(), "LANG=C.UTF-8", "HOME="+t.TempDir())}
	display := u.launch("Xvfb", "-displayfd", "1", "-nolisten", "unix", "-noreset", "-screen", "0", "1280x800x24")
	number, err := display.ReadString('\n')
	require.NoError(t, err)
	u.env = append(u.env, "DISPLAY=:"+strings.TrimSpace(number))
	u.launch("openbox")
	for name := range strings.FieldsSeq(*trialCases) {
		t.Run(name, func(t *testing.T) {
			own := *s
			own.desktop = &desktop{world: &world{w.stage, t}, name: s.name}
			browser, layout, _ := strings.Cut(name, ":")
			(&typist{&own, u.env}).work(browser, layout, authority, anns)
		})
	}
}

// certify gives the page a certificate for all the nodes, and returns the file of its authority.
func (w *world) certify(certificate, key string) string {
	var names []string
	for _, node := range w.nodes {
		host, _, _ := net.SplitHostPort(node.APIListen)
		names = append(names, "IP:"+host)
	}
	runIn(w.t, w.dir, "openssl", "req", "-x509", "-newkey", "rsa", "-noenc", "-subj", "/CN=authority", "-out", "ca.pem", "-keyout", "ca.key")
	runIn(w.t, w.dir, "openssl", "req", "-x509", "-newkey", "rsa", "-noenc", "-subj", "/CN=page", "-CA", "ca.pem", "-CAkey", "ca.key",
		"-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName="+strings.Join(names, ","), "-out", certificate, "-keyout", key)
	return filepath.Join(w.dir, "ca.pem")
}

// patiently runs a command that may take minutes.
func (w *world) patiently(node cluster.Node, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 10*patience)
	defer cancel()
	s := w.on(node)
	o := finish(w.t, s.command(ctx, args...), s.start)
	if o.code != 0 {
		return o.stdout, fmt.Errorf("exit %d: %s", o.code, o.stderr)
	}
	return o.stdout, nil
}

// launch starts a program on the laptop, which ends with the test.
func (u *typist) launch(program string, args ...string) *bufio.Reader {
	cmd := exec.CommandContext(u.t.Context(), program, args...)
	cmd.Env, cmd.Cancel = u.env, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	output, err := cmd.StdoutPipe()
	require.NoError(u.t, err)
	require.NoError(u.t, u.links().Do(laptop.Node(), cmd.Start))
	u.t.Cleanup(func() { _ = cmd.Wait() }) // it ends by that signal
	return bufio.NewReader(output)
}

func (u *typist) do(program string, args ...string) {
	cmd := exec.CommandContext(u.t.Context(), program, args...)
	cmd.Env, cmd.Stderr = u.env, u.t.Output()
	assert.NoError(u.t, u.links().Do(laptop.Node(), cmd.Run), program)
}

func (u *typist) photograph(name string) {
	u.do("xwd", "-root", "-silent", "-out", filepath.Join(u.t.ArtifactDir(), name+".xwd"))
}

// open has a browser with a new profile, which trusts the authority, open the link.
func (u *typist) open(browser, link, authority string) {
	home := u.t.TempDir()
	u.env = append(slices.Clip(u.env), "HOME="+home)
	profile := filepath.Join(home, ".pki/nssdb")
	require.NoError(u.t, os.MkdirAll(profile, 0o700))
	runIn(u.t, home, "certutil", "-N", "--empty-password", "-d", profile)
	runIn(u.t, home, "certutil", "-A", "-n", "lab", "-t", "C,,", "-i", authority, "-d", profile)
	if browser == "chromium" {
		u.launch("chromium", "--no-sandbox", "--test-type", "--no-first-run", "--disable-gpu", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--kiosk", link)
		return
	}
	require.NoError(u.t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(`user_pref("browser.preonboarding.enabled", false);
user_pref("termsofuse.bypassNotification", true);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);`), 0o600))
	u.launch("firefox-esr", "--no-remote", "--profile", profile, "--kiosk", link)
}

func (u *typist) work(browser, layout, authority string, s signIn) {
	t, file := u.t, browser+"-"+layout
	u.do("setxkbmap", layout)
	u.run(`export DISPLAY=:0; setxkbmap ` + layout + `; setsid -f xfce4-terminal --disable-server --fullscreen -x sh -c 'cat >>` + file + `' >/dev/null 2>&1 </dev/null; until [ -e ` + file + ` ]; do sleep 1; done`)
	u.open(browser, s.link, authority)
	typed := func() string { return u.run("cat " + file) }
	defer u.photograph("end")
	// A person would see when the button and then the screen are there.
	require.Eventually(t, func() bool {
		u.do("xdotool", "type", "--args", "1", s.code, "key", "Return", "sleep", "2")
		u.do("xdotool", "mousemove", "375", "278", "click", "1", "sleep", "2", "key", "x", "Return")
		return typed() != ""
	}, 3*patience, time.Second)
	u.do("xdotool", "type", "--args", "1", "ready", "key", "Return")
	u.eventually(func(c *assert.CollectT) { assert.Regexp(c, "ready$", typed()) })
	u.run(": >" + file)

	toured := make(chan []string)
	go func() {
		var freezes []string
		for try := 0; len(freezes) < *trialMoves && try < 2**trialMoves; try++ {
			to := map[string]string{"south": "west", "west": "south"}[u.show().GetSite()]
			if said, err := u.patiently(desk, "move", u.name, to); err != nil {
				t.Log(err)
			} else {
				freezes = append(freezes, regexp.MustCompile(`freeze +([\d.]+ ?m?s)`).FindStringSubmatch(said)[1])
				time.Sleep(2 * time.Second)
			}
		}
		toured <- freezes
	}()
	var want strings.Builder
	var freezes []string
	for line, done := 1, false; !done; line++ {
		text := fmt.Sprintf(trialLines[layout], line)
		u.do("xdotool", "type", "--delay", "200", "--args", "1", text, "key", "Return") // ten keys a second
		want.WriteString(text + "\n")
		select {
		case freezes = <-toured:
			done = true
		default:
		}
	}
	u.photograph("moved")
	t.Logf("%d characters, and freezes of %v", len([]rune(want.String())), freezes)

	u.firewall(nothing)
	u.do("xdotool", "type", "--delay", "200", "--args", "1", "offline", "key", "Return", "sleep", "1.5")
	u.photograph("late")
	time.Sleep(time.Minute)
	u.photograph("offline")
	u.firewall(noUDP)
	back := time.Now()
	u.run(`timeout 60 sh -c 'until grep -q ^off ` + file + `; do sleep 0.1; done'`)
	t.Log("after a minute offline, typing arrived within", time.Since(back))

	assert.Equal(t, want.String()+"offline", typed())
	assert.Len(t, freezes, *trialMoves)
	for _, freeze := range freezes {
		length, err := time.ParseDuration(strings.ReplaceAll(freeze, " ", ""))
		assert.NoError(t, err)
		assert.LessOrEqual(t, length, 500*time.Millisecond)
	}
}
