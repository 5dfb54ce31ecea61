package main

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPulseShowsTheArrivalAndTheLongestSilence(t *testing.T) {
	at := time.UnixMilli
	l := line{beats: pulse{{at(0), 0}, {at(900), 0}, {at(1100), 0}, {at(1110), 0}, {at(1200), 1}, {at(1210), 1}}}
	beats, err := l.since(t.Context(), at(1000), at(1205))
	require.NoError(t, err)
	require.Equal(t, 200*time.Millisecond, beats.silence(), "a silence counts whole if it reaches into the move, and otherwise not")
	arrival, err := beats.arrival()
	require.NoError(t, err)
	require.Equal(t, at(1200), arrival)

	_, err = l.beats[:4].arrival()
	require.ErrorContains(t, err, "same process")
}

func TestTheLineFollowsTheGuestFromProcessToProcess(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	l, err := openLine(".", "qemu")
	require.NoError(t, err)
	defer l.Close()
	output := bufio.NewReader(l.output)
	for _, name := range []string{"first", "second"} {
		port, err := net.Listen("unix", socketPrefix+name)
		require.NoError(t, err)
		defer port.Close()
		qemu, err := port.Accept()
		require.NoError(t, err)
		defer qemu.Close()
		_, err = io.WriteString(qemu, "\x01REA\x01DY\n")
		require.NoError(t, err)
		said, err := output.ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "READY\n", said)

		_, err = io.WriteString(l, "shot\n")
		require.NoError(t, err)
		heard, err := bufio.NewReader(qemu).ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "shot\n", heard)
	}
	_, err = l.beats.arrival()
	require.NoError(t, err)
}

func TestAFoldersNameStaysText(t *testing.T) {
	t.Chdir(t.TempDir())
	const dir = "it's $HOME, here"
	require.NoError(t, os.Mkdir(dir, 0o700))
	l, err := openLine(dir, "echo")
	require.NoError(t, err)
	defer l.Close()
	arguments, err := exec.Command("sh", l.program, "-S").Output()
	require.NoError(t, err)
	require.Regexp(t, `^-S -chardev socket,id=line,server=on,wait=off,path=it's \$HOME,, here/line-\w{6} -device`, string(arguments))
}

func TestTheReportHasARowForEachContenderAndKind(t *testing.T) {
	var out strings.Builder
	report(&out, path{fast: true}, []trip{
		{contender: "a", kind: firstVisit, took: 9 * time.Second, bytes: 4e6},
		{contender: "b", kind: firstVisit, done: time.Second, ahead: 1e5},
		{contender: "a", kind: comeback, freeze: 30 * time.Millisecond},
		{contender: "a", kind: firstVisit, took: 2 * time.Second, bytes: 1e6},
		{contender: "a", kind: firstVisit, took: 3 * time.Second, bytes: 2e6},
		{contender: "a", kind: comeback, freeze: 10 * time.Millisecond},
	})
	require.Equal(t, []string{
		"| first visit | a | 3 | 3.00 (2.00 to 9.00) | 0.00 (0.00 to 0.00) | 2.0 (1.0 to 4.0) | 0.0 (0.0 to 0.0) | 0 (0 to 0) |",
		"| first visit | b | 1 | 0.00 (0.00 to 0.00) | 1.00 (1.00 to 1.00) | 0.0 (0.0 to 0.0) | 0.1 (0.1 to 0.1) | 0 (0 to 0) |",
		"| return | a | 2 | 0.00 (0.00 to 0.00) | 0.00 (0.00 to 0.00) | 0.0 (0.0 to 0.0) | 0.0 (0.0 to 0.0) | 20 (10 to 30) |",
	}, strings.Split(strings.TrimSpace(out.String()), "\n")[4:])
}

func TestOptions(t *testing.T) {
	o, err := parseOptions([]string{"work"})
	require.NoError(t, err)
	require.Equal(t, []path{{20 * time.Millisecond, 0, false}, {80 * time.Millisecond, 1, false}}, o.paths)
	o, err = parseOptions([]string{"-links", "fast", "-memory", "8192", "-contenders", "fast,fast-tls", "work"})
	require.NoError(t, err)
	require.Equal(t, []path{{fast: true}}, o.paths)
	require.EqualValues(t, 8<<30, o.memory)

	misspelt := filepath.Join(t.TempDir(), "settings.toml")
	require.NoError(t, os.WriteFile(misspelt, []byte("[mine]\noptions = []"), 0o600))
	for want, args := range map[string][]string{
		"usage":         {},
		"-trials":       {"-trials", "0", "work"},
		`"worst"`:       {"-contenders", "best,worst", "work"},
		"twice":         {"-contenders", "best,best", "work"},
		`"80ms"`:        {"-links", "80ms", "work"},
		`"80ms:200"`:    {"-links", "80ms:200", "work"},
		"unknown field": {"-settings", misspelt, "work"},
	} {
		_, err := parseOptions(args)
		require.ErrorContains(t, err, want)
	}
}
