package qemu

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// The fence needs its supervisor to run. So a backstop, which is a process of its own, stops QEMU if the fence falls silent.
// Its input is a series of clock.Times by which to do that, each a big-endian int64 that replaces the last. Zero means never.
const backstopVariable = "DRIFTDESK_BACKSTOP" // has QEMU's process ID

func startBackstop(qemu *os.Process) (io.WriteCloser, error) {
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{"backstop", Command},
		Env:         []string{fmt.Sprint(backstopVariable, "=", qemu.Pid), "GOMAXPROCS=1"},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	return input, cmd.Start()
}

// backstop returns when its supervisor has ended.
func backstop(variable string) error {
	pid, err := strconv.Atoi(variable)
	if err != nil {
		return err
	}
	qemu, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	times := make(chan clock.Time)
	go func() {
		defer close(times)
		for by := clock.Time(0); binary.Read(os.Stdin, binary.BigEndian, &by) == nil; {
			times <- by
		}
	}()
	b := brake{qemu: qemu}
	for by, open := clock.Time(0), true; open; {
		select {
		case by, open = <-times:
		case <-time.After(b.apply(by)):
		}
	}
	return nil
}
