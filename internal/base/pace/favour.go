package pace

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Favour has the kernel prefer this process and its children, until end is called. The process must lead
// its own session, or nothing changes. Like Urgent, it takes CAP_SYS_NICE or an RLIMIT_NICE, and a refusal costs only time.
func Favour() (end func()) {
	if !leadsSession() {
		return func() {}
	}
	usual := nice()
	_ = unix.Setpriority(unix.PRIO_PGRP, 0, min(usual, urgentNice))
	_ = weighSession(urgentNice)
	return sync.OnceFunc(func() {
		go func() {
			_ = unix.Setpriority(unix.PRIO_PGRP, 0, usual)
			for errors.Is(weighSession(0), unix.EAGAIN) {
				time.Sleep(sessionChangeEvery)
			}
			_ = unix.Setpriority(unix.PRIO_PGRP, 0, usual) // for a thread that began during the first
		}()
	})
}

// sessionChangeEvery is how often the kernel lets all unprivileged processes together change the weight of a session.
const sessionChangeEvery = 100 * time.Millisecond

func leadsSession() bool {
	session, _ := unix.Getsid(0) // it cannot fail for the caller
	return session == os.Getpid()
}

func weighSession(nice int) error {
	return os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0)
}
