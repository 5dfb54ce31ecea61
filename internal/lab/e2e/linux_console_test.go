//go:build external

package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

// A selfcheck is that program running in the guest, while its user types without a break. Every line
// either way is numbered, so each byte on the console is known beforehand.
type selfcheck struct {
	*world
	recovered int // disk writes of earlier boots

	mu      sync.Mutex // guards what follows
	counts  map[string]int
	typed   int
	silence time.Duration // the longest between two lines
	err     error         // why the console ended, or the first wrong line
}

func typedLine(n int) string { return fmt.Sprintf("%d %x", n, sha256.Sum256(fmt.Append(nil, n))) }

func (w *world) selfcheck(shell *smallguest.Shell) *selfcheck {
	w.t.Helper()
	s := &selfcheck{world: w}
	require.NoError(w.t, shell.Type("selfcheck"))
	line, err := shell.Line()
	require.NoError(w.t, err)
	_, err = fmt.Sscanf(line, "recovered %d", &s.recovered)
	require.NoError(w.t, err, line)
	s.counts = map[string]int{"saved": s.recovered}
	// Both end with the console, which the test's end closes.
	go s.listen(shell)
	go s.keepTyping(shell)
	s.goesOn()
	return s
}

func (s *selfcheck) listen(shell *smallguest.Shell) {
	var err error
	for err == nil {
		var line string
		began := time.Now()
		line, err = shell.Line()
		s.mu.Lock()
		if err == nil {
			err = s.judge(line)
		}
		s.err, s.silence = err, max(s.silence, time.Since(began))
		s.mu.Unlock()
	}
}

func (s *selfcheck) judge(line string) error {
	word, _, _ := strings.Cut(line, " ")
	n := s.counts[word] + 1
	want := map[string]string{"saved": fmt.Sprint(n), "checked": fmt.Sprint(n), "heard": typedLine(n)}[word]
	if want == "" || line != word+" "+want {
		return fmt.Errorf("the guest said %q after %v", line, s.counts)
	}
	s.counts[word] = n
	return nil
}

func (s *selfcheck) keepTyping(shell *smallguest.Shell) {
	const ahead = 40 // lines, which fit in the buffer of the guest's terminal
	for range time.Tick(20 * time.Millisecond) {
		s.mu.Lock()
		n, ended, room := s.typed+1, s.err != nil, s.typed < s.counts["heard"]+ahead
		if room {
			s.typed = n
		}
		s.mu.Unlock()
		if ended || room && shell.Type(typedLine(n)) != nil {
			return
		}
	}
}

// await waits for a condition or the console's end, and returns the reason for the end.
func (s *selfcheck) await(what string, condition func() bool) error {
	s.t.Helper()
	var err error
	require.Eventually(s.t, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		err = s.err
		return err != nil || condition()
	}, patience, poll, "the guest did not %s", what)
	return err
}

// goesOn waits until the guest has heard a line typed from now on, and then has checked all its memory and its disk.
// It returns the longest that the console was silent since the last call.
func (s *selfcheck) goesOn() (silence time.Duration) {
	s.t.Helper()
	s.mu.Lock()
	typed := s.typed
	s.mu.Unlock()
	var checked int
	require.NoError(s.t, s.await("hear its user", func() bool {
		checked = s.counts["checked"]
		return s.counts["heard"] > typed
	}))
	require.NoError(s.t, s.await("check itself", func() bool { return s.counts["checked"] >= checked+2 }))
	s.mu.Lock()
	defer s.mu.Unlock()
	silence, s.silence = s.silence, 0
	return silence
}

// rebooted waits until the console is reset, and starts the program again. The disk must hold every write that the user was told of.
func (g *linux) rebooted(old *selfcheck) *selfcheck {
	g.t.Helper()
	// Only one call learns of a reset. If that is the typist's, the listener sees a plain end.
	err := old.await("reboot", func() bool { return false })
	require.True(g.t, errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF), err)
	s := g.selfcheck(g.login())
	g.t.Logf("%d writes were reported, and %d found", old.counts["saved"], s.recovered)
	require.GreaterOrEqual(g.t, s.recovered, old.counts["saved"])
	return s
}

// floods has the guest count as fast as it can print while something is done, so that bytes are on their way at any pause.
func (w *world) floods(shell *smallguest.Shell, meanwhile func()) {
	w.t.Helper()
	const last = "the end"
	require.NoError(w.t, shell.Type(`sh -c 'i=1; while [ ! -e /tmp/end ]; do seq $i $((i+999)); i=$((i+1000)); done & read line; touch /tmp/end; wait'; echo `+last))
	ended := make(chan error, 1)
	go func() {
		for n := 1; ; n++ {
			switch line, err := shell.Line(); {
			case err != nil, line == last && n > 1:
				ended <- err
				return
			case line != strconv.Itoa(n):
				ended <- fmt.Errorf("line %d is %q", n, line)
				return
			}
		}
	}()
	meanwhile()
	require.NoError(w.t, shell.Type(""))
	require.NoError(w.t, <-ended)
}
