package pace

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A process is boosted once it is lateBy late, and until it has been on time for boostFor. What it gains, others on its
// machine lose, perhaps in the middle of a freeze. So a boost is kept for lateness that would soon break a promise.
const lateBy, boostFor = 80 * time.Millisecond, 200 * time.Millisecond

// A Booster has the kernel prefer the whole process for as long as its control plane is late.
//
// Slowing bulk work cannot end a wait that has begun. The kernel shares busy cores evenly, so a daemon that has a burst of work,
// such as a garbage collection, gets no more than one of its desktops does. All of those then wait for their disks until it is done.
// Like Urgent, it takes CAP_SYS_NICE or an RLIMIT_NICE.
type Booster struct {
	every time.Duration
	set   func(boosted bool)

	mu               sync.Mutex
	overdue, calm    *time.Timer
	boosted, stopped bool
}

// NewBooster returns one that expects a call of Awake at the given interval.
func NewBooster(every time.Duration) *Booster { return newBooster(every, boostProcess) }

func newBooster(every time.Duration, set func(bool)) *Booster {
	b := &Booster{every: every, set: set}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.overdue = time.AfterFunc(every+lateBy, func() { b.change(true) })
	b.calm = time.AfterFunc(boostFor, func() { b.change(false) })
	return b
}

// Awake says that the control plane has just run.
func (b *Booster) Awake() { b.overdue.Reset(b.every + lateBy) }

// Stop ends any boost, for good. Awake may not be called afterwards.
func (b *Booster) Stop() {
	b.mu.Lock()
	b.stopped = true
	b.mu.Unlock()
	b.change(false)
}

func (b *Booster) change(boosted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if boosted = boosted && !b.stopped; boosted {
		b.overdue.Reset(b.every + lateBy)
		b.calm.Reset(boostFor)
	}
	if boosted != b.boosted {
		b.boosted = boosted
		b.set(boosted)
	}
}

// boostProcess holds bulk work, which must not gain by it, and sets the weight of each thread.
// Where the kernel shares the cores among sessions first (autogroup), those count only
// within the session. So it sets the session's too, if that is the process's own, as a service's is. A refusal costs only time.
func boostProcess(boosted bool) {
	process.held.Store(boosted)
	threadNice, sessionNice := usualNice, 0
	if boosted {
		threadNice, sessionNice = min(usualNice, urgentNice), urgentNice
	}
	if leadsSession() {
		_ = weighSession(sessionNice)
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, threadNice)
		}
	}
}

// Disinherit takes any boost from a child that has just been started as the leader of a process group.
func Disinherit(child *os.Process) {
	_ = unix.Setpriority(unix.PRIO_PGRP, child.Pid, usualNice) // it may have ended already
}
