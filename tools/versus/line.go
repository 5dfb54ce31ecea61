package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

// A line is the far end of a guest's second serial port, whichever QEMU process has the guest.
// It crosses no shaped link and asks no contender, so it times them all in the same way.
type line struct {
	program string // runs QEMU with the port added
	stop    context.CancelFunc
	output  *os.File // all but the beats
	sink    *os.File
	readers sync.WaitGroup

	mu      sync.Mutex // guards what follows
	speaker net.Conn   // the latest
	beats   pulse
}

// A beat is a sign of life from the guest, in one of the processes that have run it.
type beat struct {
	at      time.Time
	process int
}

// A pulse is beats in order.
type pulse []beat

// socketPrefix begins the name of the socket at which each QEMU listens. Driftdesk lets none make a connection.
const socketPrefix = "line-"

func openLine(dir, qemu string) (l *line, err error) {
	l = &line{program: filepath.Join(dir, qemuProgram)}
	script := fmt.Sprintf("#!/bin/sh\nexec %s \"$@\" -chardev socket,id=line,server=on,wait=off,path=%s\"$(mktemp -u XXXXXX)\" -device isa-serial,chardev=line,index=1\n",
		shellWord(qemu), shellWord(optionValue(filepath.Join(dir, socketPrefix))))
	if err := os.WriteFile(l.program, []byte(script), 0o700); err != nil {
		return nil, err
	}
	if l.output, l.sink, err = os.Pipe(); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	l.stop = stop
	l.readers.Go(func() { l.call(ctx, dir) })
	return l, nil
}

// call connects once to each socket that appears. A QEMU takes far longer to get its guest running.
func (l *line) call(ctx context.Context, dir string) {
	called := map[string]bool{}
	for clock.Sleep(ctx, 5*time.Millisecond) == nil {
		files, _ := os.ReadDir(dir) // the next look makes up for a failure
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), socketPrefix) || called[file.Name()] {
				continue
			}
			if conn, err := net.Dial("unix", filepath.Join(dir, file.Name())); err == nil {
				process := len(called)
				called[file.Name()] = true
				l.readers.Go(func() { l.hear(conn, process) })
			}
		}
	}
}

func shellWord(text string) string   { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
func optionValue(text string) string { return strings.ReplaceAll(text, ",", ",,") }

func (l *line) hear(conn net.Conn, process int) {
	defer conn.Close()
	for buffer := make([]byte, 4096); ; {
		n, err := conn.Read(buffer)
		if err != nil {
			return
		}
		text := bytes.ReplaceAll(buffer[:n], []byte{office.Beat}, nil)
		l.mu.Lock()
		if l.speaker = conn; len(text) < n {
			l.beats = append(l.beats, beat{time.Now(), process})
		}
		l.mu.Unlock()
		if _, err := l.sink.Write(text); err != nil {
			return
		}
	}
}

// Write sends input to the guest, which must have spoken.
func (l *line) Write(p []byte) (int, error) {
	l.mu.Lock()
	speaker := l.speaker
	l.mu.Unlock()
	return speaker.Write(p)
}

// hangUp ends the output.
func (l *line) hangUp() { l.output.Close() }

// Close returns once every QEMU on the line has ended.
func (l *line) Close() error {
	l.stop()
	l.hangUp()
	l.readers.Wait()
	return l.sink.Close()
}

// since returns the pulse from its last beat before start, and waits until that reaches to end.
func (l *line) since(ctx context.Context, start, end time.Time) (pulse, error) {
	for clock.Sleep(ctx, max(time.Until(end), 10*time.Millisecond)) == nil {
		l.mu.Lock()
		all := l.beats
		l.mu.Unlock()
		if len(all) > 0 && all[len(all)-1].at.After(end) {
			first, _ := slices.BinarySearchFunc(all, start, func(b beat, t time.Time) int { return b.at.Compare(t) })
			return all[max(first-1, 0):], nil
		}
	}
	return nil, fmt.Errorf("wait for the guest's pulse: %w", context.Cause(ctx))
}

// silence returns the longest time between two beats.
func (p pulse) silence() (longest time.Duration) {
	for i := 1; i < len(p); i++ {
		longest = max(longest, p[i].at.Sub(p[i-1].at))
	}
	return longest
}

// arrival returns when the guest first ran in another process.
func (p pulse) arrival() (time.Time, error) {
	i := slices.IndexFunc(p, func(b beat) bool { return b.process != p[0].process })
	if i < 0 {
		return time.Time{}, errors.New("the guest still runs in the same process")
	}
	return p[i].at, nil
}
