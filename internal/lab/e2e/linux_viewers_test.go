//go:build external

package e2e

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// The guest's text screen, which lies in the top left corner of the user's.
const screenWidth, screenHeight = 720, 400

// Linux's codes of some keys of a German keyboard. X adds 8 to each.
const (
	key2, keySharpS, keyQ, keyZ, keyUmlautU, keyEnter, keyCtrl, keyA = 3, 12, 16, 21, 26, 28, 29, 30
	keyLess, keyMinus, keyAlt, keyCapsLock, keyAltGr                 = 86, 53, 56, 58, 100
)

// A terminal is a user's X display, and what the guest's kernel makes of its keyboard and mouse.
type terminal struct {
	*linux
	display string
	guest   *smallguest.Shell
}

// background starts a program that ends with the test.
func (s *terminal) background(program string, args ...string) io.Reader {
	cmd := exec.CommandContext(s.t.Context(), program, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), s.display, "HOME="+s.t.TempDir()), s.t.Output()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	output, err := cmd.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() }) // it ends by that signal
	return output
}

func (s *terminal) x(format string, args ...any) {
	s.t.Helper()
	runIn(s.t, ".", "env", append([]string{s.display}, strings.Fields(fmt.Sprintf(format, args...))...)...)
}

// keys presses each positive code, and releases each negative one.
func (s *terminal) keys(codes ...int) {
	for _, code := range codes {
		s.x("xdotool %s %d", map[bool]string{true: "keydown", false: "keyup"}[code > 0], max(code, -code)+8)
	}
}

func (s *terminal) run(t require.TestingT, command string) string {
	output, err := s.guest.Run(command)
	require.NoError(t, err, output)
	return output
}

// events returns what a device has reported: its keys as the method keys takes them, and the last value of each axis.
func (s *terminal) events(t require.TestingT, device string) (keys []int, axes [2]int) {
	const keyEvent, axisEvent, repeat = 1, 3, 2
	for line := range strings.Lines(s.run(t, `hexdump -v -e '4/4 "%d " 2/2 " %d" 1/4 " %d\n"' /tmp/`+device)) {
		var clock, kind, code, value int
		_, _ = fmt.Sscan(line, &clock, &clock, &clock, &clock, &kind, &code, &value) // an empty line is no event
		if kind == keyEvent && value != repeat {
			keys = append(keys, code*(2*value-1))
		} else if kind == axisEvent {
			axes[code] = value
		}
	}
	return keys, axes
}

// gets waits until those are all the keys that the guest has had since the last time.
func (s *terminal) gets(codes ...int) {
	s.t.Helper()
	s.eventually(func(c *assert.CollectT) {
		keys, _ := s.events(c, "keyboard")
		assert.Equal(c, codes, keys)
	})
	s.run(s.t, ": >/tmp/keyboard")
}

// reads types a line of the one key A, and waits until the guest's terminal has had the text.
func (s *terminal) reads(text string) {
	s.t.Helper()
	s.keys(keyA, -keyA, keyEnter, -keyEnter)
	s.eventually(func(c *assert.CollectT) { assert.Equal(c, text, strings.TrimSpace(s.run(c, "cat /tmp/typed"))) })
	s.run(s.t, ": >/tmp/typed")
}

// points returns once the guest's pointer is where the user's is. With no window manager, TigerVNC sees no motion before a click.
func (s *terminal) points(x, y int) {
	s.t.Helper()
	const axis = 1 << 15
	s.eventually(func(c *assert.CollectT) {
		s.x("xdotool mousemove %d %d click 1 sleep 0.05 mousemove %d %d sleep 0.2", x+5, y+5, x, y)
		_, at := s.events(c, "tablet")
		assert.InDeltaSlice(c, []int{x, y}, []int{(at[0]*screenWidth + axis/2) / axis, (at[1]*screenHeight + axis/2) / axis}, 1)
	})
}

func (s *terminal) openTigerVNC(address string) {
	s.background("xtigervncviewer", strings.Replace(address, ":", "::", 1))
	s.x("timeout 60 xdotool search --sync --onlyvisible --name TigerVNC windowmove 0 0")
}

// openNoVNC serves the package in the folder $NOVNC, and carries its WebSocket to the address.
func (s *terminal) openNoVNC(address string) {
	folder := cmp.Or(os.Getenv("NOVNC"), "/usr/share/novnc")
	require.FileExists(s.t, filepath.Join(folder, "core/rfb.js"))
	pages := http.NewServeMux()
	pages.Handle("/", http.FileServer(http.Dir(folder)))
	pages.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><body style="margin: 0; width: 720px; height: 400px"><script type="module">
import RFB from "/core/rfb.js"; new RFB(document.body, "ws://" + location.host + "/screen")</script>`)
	})
	pages.HandleFunc("/screen", func(w http.ResponseWriter, r *http.Request) {
		page, _, _, err := ws.UpgradeHTTP(r, w)
		if !assert.NoError(s.t, err) {
			return
		}
		defer page.Close()
		screen, err := net.Dial("tcp", address)
		if !assert.NoError(s.t, err) {
			return
		}
		defer screen.Close()
		go func() {
			buffer := make([]byte, 64<<10)
			for n, err := screen.Read(buffer); err == nil && wsutil.WriteServerBinary(page, buffer[:n]) == nil; {
				n, err = screen.Read(buffer)
			}
		}()
		for data, err := wsutil.ReadClientBinary(page); err == nil; data, err = wsutil.ReadClientBinary(page) {
			_, _ = screen.Write(data) // the guest then misses it
		}
	})
	server := httptest.NewServer(pages)
	s.t.Cleanup(server.Close)
	browser := startChromium(s.t, chromedp.Env(s.display), chromedp.Flag("headless", false), chromedp.Flag("enable-automation", false),
		chromedp.Flag("test-type", true), chromedp.Flag("kiosk", true), chromedp.Flag("window-position", "0,0"), chromedp.WindowSize(1024, 768))
	require.NoError(s.t, chromedp.Do(browser, chromedp.Navigate(server.URL)))
}

func TestTigerVNCTypesAndPointsThroughMovesAndOutages(t *testing.T) {
	viewWith(t, (*terminal).openTigerVNC)
}

func TestNoVNCTypesAndPointsThroughMovesAndOutages(t *testing.T) { viewWith(t, (*terminal).openNoVNC) }

func viewWith(t *testing.T, open func(s *terminal, address string)) {
	takeTurn(t)
	s := &terminal{linux: emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})}
	s.guest = s.login()
	s.run(t, `record() { (cat /dev/input/$(grep -l "$1" /sys/class/input/event*/device/name | cut -d/ -f5) >>/tmp/$2 &); }
record 'AT Translated' keyboard; record 'Virtio Tablet' tablet; (cat /dev/tty1 >>/tmp/typed &)`)
	number, err := bufio.NewReader(s.background("Xvfb", "-displayfd", "1", "-nolisten", "unix", "-noreset", "-r", "-screen", "0", "1024x768x24")).ReadString('\n')
	require.NoError(t, err)
	s.display = "DISPLAY=:" + strings.TrimSpace(number)
	s.keys(keyCapsLock, -keyCapsLock) // in another window
	s.x("setxkbmap de")
	screens := s.user.connect(s.name, "--follow=false", "--service", "vnc")
	open(s, screens.address)
	s.points(100, 100)
	runIn(t, ".", "env", s.display, "sh", "-c", "eval $(xdotool getmouselocation --shell); xdotool windowfocus $WINDOW")
	s.points(700, 20)

	s.reads("A")
	move(s.desktop, south)
	s.reads("A")
	s.keys(keyCapsLock, -keyCapsLock)
	s.reads("a")
	s.run(t, ": >/tmp/keyboard")

	german := []int{keyZ, -keyZ, keyUmlautU, -keyUmlautU, keySharpS, -keySharpS, keyMinus, -keyMinus, keyLess, -keyLess}
	s.keys(german...)
	s.gets(german...)
	shortcut := []int{keyCtrl, keyAlt, key2, -key2, -keyAlt, -keyCtrl}
	s.keys(shortcut...)
	s.gets(shortcut...)

	s.keys(keyAltGr)
	s.gets(keyAltGr)
	move(s.desktop, west)
	s.keys(keyQ, -keyQ, -keyAltGr)
	s.gets(keyQ, -keyQ, -keyAltGr)
	s.points(20, 380)

	s.keys(keyCtrl, keyA)
	s.eventually(func(c *assert.CollectT) {
		keys, _ := s.events(c, "keyboard")
		assert.Contains(c, keys, keyA)
	})
	require.NoError(t, screens.process.Signal(syscall.SIGSTOP))
	defer screens.process.Signal(syscall.SIGCONT) //nolint:errcheck // it has been sent already, unless the test has failed
	s.keys(-keyA, -keyCtrl)
	s.gets(keyCtrl, keyA, -keyA, -keyCtrl)
	require.NoError(t, screens.process.Signal(syscall.SIGCONT))
	s.keys(keyZ, -keyZ)
	s.gets(keyZ, -keyZ)
}
