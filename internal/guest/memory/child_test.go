package memory

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	childVariable = "DRIFTDESK_TEST_CHILD"
	childPages    = 8
)

// TestChild is a process that knows nothing of tracking. It writes to each page that it is told of, and repeats the number.
func TestChild(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		t.Skip("it is another test's child")
	}
	mapped, err := unix.Mmap(3, 0, childPages*page.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	for n := 0; err == nil; _, err = fmt.Scan(&n) {
		mapped[n*page.Size]++
		fmt.Println(n)
	}
}

func TestTrackAChildAndThisProcessTogether(t *testing.T) {
	r := newRegion(t, 2*childPages)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestChild$")
	child.Env, child.ExtraFiles = append(os.Environ(), childVariable+"=1"), []*os.File{r.File()}
	orders, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	answers := bufio.NewScanner(output)
	require.True(t, answers.Scan())

	mapping, err := r.Map()
	require.NoError(t, err)
	defer mapping.Close()
	ours, err := mapping.Protect()
	if err != nil {
		t.Skipf("this kernel cannot track writes: %v", err)
	}
	_, err = newRegion(t, 1).ProtectIn(child.Process.Pid)
	require.ErrorContains(t, err, "does not map the memory")
	theirs, err := r.ProtectIn(child.Process.Pid)
	if errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported) {
		t.Skipf("a child cannot be traced here: %v", err)
	}
	require.NoError(t, err)
	tracker := NewKernelTracker(r, theirs, ours.From(childPages))
	defer tracker.Close()

	for _, n := range []page.Number{5, 0, 5} {
		fmt.Fprintln(orders, n)
		require.True(t, answers.Scan())
		mapping.Bytes[(childPages+n).Offset()]++
		require.Equal(t, []page.Number{n, childPages + n}, scan(t, tracker))
	}
}
