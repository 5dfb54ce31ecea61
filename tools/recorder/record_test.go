package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

func TestReplayingARecordingGivesTheLastMemoryAndDisk(t *testing.T) {
	dir, ram := t.TempDir(), make([]byte, 10*page.Size)
	ram[0] = 1
	o, err := parseOptions([]string{"-z", "-length", "40ms", "-ticks", "10ms,20ms", dir, "idle"})
	require.NoError(t, err)
	image := bytes.Repeat([]byte{1}, 4*page.Size)
	require.NoError(t, os.WriteFile(filepath.Join(dir, trace.BaseFile), image, 0o600))
	disk, err := openDisk(filepath.Join(dir, trace.BaseFile))
	require.NoError(t, err)
	defer disk.image.Close()
	require.NoError(t, disk.WriteAt(t.Context(), []byte("at boot"), page.Size-3))
	require.NoError(t, record(ram, disk, func(age time.Duration) (time.Duration, error) {
		require.NoError(t, disk.Zero(t.Context(), 3*page.Size, page.Size))
		pageOf(ram, 9)[5]++
		pageOf(ram, page.Number(age/(10*time.Millisecond)))[0] = 7
		return 0, nil
	}, func() ([]byte, error) { return []byte{0, byte(trace.Program)}, nil }, o, dir))

	recorded, err := trace.Open(dir)
	require.NoError(t, err)
	replayed := make([]byte, len(ram))
	for s, err := range recorded.Memory() {
		require.NoError(t, err)
		copy(pageOf(replayed, s.Page), s.Content)
	}
	var times []int64
	for s, err := range recorded.Steps(0) {
		require.NoError(t, err)
		copy(pageOf(replayed, s.Page), s.Content)
		times = append(times, s.At.Milliseconds())
	}
	require.Equal(t, []int64{10, 10, 30, 30, 40, 40}, times)
	require.True(t, bytes.Equal(ram, replayed))

	var uses []byte
	for s, err := range recorded.UseMapSteps() {
		require.NoError(t, err)
		uses = append(uses, s.Content[:3]...)
	}
	require.Equal(t, []byte{0, byte(trace.Program), 0}, uses)

	times = nil
	for s, err := range recorded.DiskSteps() {
		require.NoError(t, err)
		copy(pageOf(image, s.Page), s.Content)
		times = append(times, s.At.Milliseconds())
	}
	require.Equal(t, []int64{0, 0, 10}, times)
	last := make([]byte, len(image))
	require.NoError(t, disk.ReadAt(t.Context(), last, 0))
	require.True(t, bytes.Equal(image, last))
	require.Equal(t, "\x01at boot\x01", string(last[page.Size-4:][:9]))
}

func TestBadOptionsAreRefused(t *testing.T) {
	for args, want := range map[string]string{
		"work":                    "usage",
		"work gaming":             "usage",
		"-length 0s work idle":    "-length",
		"-ticks 1s,1us work idle": `"1us"`,
	} {
		_, err := parseOptions(strings.Fields(args))
		require.ErrorContains(t, err, want)
	}
}

func TestTheGuestsAgeComesFromQEMUsEvents(t *testing.T) {
	m := newMonitor(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(`{"return": {}} {"return": {}}
		{"event": "RESUME", "timestamp": {"seconds": 5, "microseconds": 0}} {"return": {}}
		{"event": "STOP", "timestamp": {"seconds": 5, "microseconds": 103000}} {"return": {}}
		{"error": {"desc": "no"}}`), io.Discard})
	require.NoError(t, m.freeze())
	late, err := m.runUntil(100 * time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, 3*time.Millisecond, late)
	require.ErrorContains(t, m.resume(), "QMP cont: refused: no")
}
