package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/cli"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

// briskVariable makes daemons scrub and collect after briskly, which is sooner than a settings file may ask.
const (
	briskVariable = "DRIFTDESK_TEST_BRISK"
	briskly       = 500 * time.Millisecond
)

// idleVariable makes daemons take their machine for idle, whatever other tests are doing on it.
const idleVariable = "DRIFTDESK_TEST_IDLE"

// TestMain is also the driftdesk command, so that the race detector covers every process.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		os.Setenv("GORACE", "atexit_sleep_ms=0") // for children
		if signal.Ignored(syscall.SIGHUP) {
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // under nohup, children would inherit that it is ignored
		}
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	steps := os.Getenv(stepsVariable)
	if os.Args[1] != "node" || steps == "" {
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
	}
	if err := runHookedNode(ctx, os.Args[len(os.Args)-1], steps); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runHookedNode(ctx context.Context, settings, steps string) error {
	cfg, err := config.Load(settings)
	if err != nil {
		return err
	}
	if os.Getenv(briskVariable) != "" {
		cfg.ScrubEvery, cfg.CollectAfter = config.Duration(briskly), config.Duration(briskly)
	}
	if os.Getenv(idleVariable) != "" {
		parallel.Idle = func() bool { return true }
	}
	hook, err := dialSteps(steps, cfg.Name)
	if err != nil {
		return err
	}
	insides := filepath.Join(cfg.RunDir, insidesSocket)
	_ = os.Remove(insides) // an earlier daemon's
	listener, err := socket.Listen(insides)
	if err != nil {
		return err
	}
	go showInsides(listener)
	vfs.OS = moodyFS{vfs.OS, filepath.Join(cfg.RunDir, moodFile)}
	return node.Run(ctx, cfg, cfg.Logger(os.Stderr), hook)
}

// insidesSocket is where, under its run_dir, a daemon under test lists its goroutines and its open files.
const insidesSocket = "insides"

func showInsides(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		_ = pprof.Lookup("goroutine").WriteTo(conn, 1) // the test finds the list cut short
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		for _, path := range descriptors {
			file, _ := os.Readlink(path)
			fmt.Fprintln(conn, file)
		}
		conn.Close()
	}
}
