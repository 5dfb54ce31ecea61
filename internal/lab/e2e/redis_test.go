//go:build external

package e2e

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

// redis returns one of Redis's own clients, aimed at the connector.
func (c *connector) redis(ctx context.Context, program string, args ...string) *exec.Cmd {
	host, port, err := net.SplitHostPort(c.address)
	require.NoError(c.t, err)
	return exec.CommandContext(ctx, program, append([]string{"-h", host, "-p", port}, args...)...)
}

// succeeds returns the output of a client that has nothing to complain of.
func (c *connector) succeeds(program string, args ...string) string {
	c.t.Helper()
	o := finish(c.t, c.redis(c.soon(), program, args...), c.start)
	require.Equal(c.t, outcome{stdout: o.stdout}, o)
	return o.stdout
}

// A pinger is a running redis-cli in its latency mode, made to print every sample.
type pinger struct {
	*world
	mu      sync.Mutex
	samples []time.Duration
}

var latencySample = regexp.MustCompile(`^\x1b\[0G\x1b\[2Kmin: (\d+), .*\(1 samples\) -- [\d.]+ seconds range$`)

// ping fails the test if redis-cli prints anything but samples, as it does when it reconnects.
func (c *connector) ping() *pinger {
	p := &pinger{world: c.world}
	cmd := c.redis(c.t.Context(), "redis-cli", "--latency", "--latency-history", "-i", "0.001", "--no-raw")
	output, err := cmd.StdoutPipe()
	require.NoError(c.t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(c.t, c.start(cmd))
	var reader sync.WaitGroup
	c.t.Cleanup(reader.Wait)
	reader.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan() && c.t.Context().Err() == nil; {
			if match := latencySample.FindStringSubmatch(lines.Text()); assert.NotNil(c.t, match, "redis-cli said %q", lines.Text()) {
				ms, _ := strconv.Atoi(match[1])
				p.mu.Lock()
				p.samples = append(p.samples, time.Duration(ms)*time.Millisecond)
				p.mu.Unlock()
			}
		}
		assert.ErrorContains(c.t, cmd.Wait(), "killed")
	})
	return p
}

// take returns the samples since the last call, after waiting for some more.
func (p *pinger) take(more int) (samples []time.Duration) {
	p.t.Helper()
	drain := func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		samples, p.samples = append(samples, p.samples...), nil
	}
	drain()
	enough := len(samples) + more
	require.Eventually(p.t, func() bool { drain(); return len(samples) >= enough }, patience, poll)
	return samples
}

func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

// Before each move the user has reached its destination, so their path crosses the WAN.
func TestRedisClientsRunThroughTwentyMoves(t *testing.T) {
	const (
		moves   = 20
		between = 80 * time.Millisecond
		// increments outlast the moves several times over. The links are lifted for the rest.
		increments = 150_000
	)
	options := shaped(100)
	for i := range options.Sites {
		options.Sites[i].Link.Delay, options.Sites[i].Link.LossPercent = between/4, 0.5
	}
	options.Roamers = []network.Roamer{laptop}
	w := newWorld(t, options)
	profile := light()
	profile.MemoryMiB = 32
	d := w.boot("alice", profile)
	w.must("desktop", "assign", d.name, "--user", "alice")
	user, _ := w.issue("alice", laptop.Node())
	standAt := func(site cluster.Site) {
		trips := map[cluster.Site]time.Duration{north: between, south: between, west: between}
		trips[site] = 0
		require.NoError(t, w.links().Place(laptop, trips))
	}
	standAt(south)
	c := user.connect(d.name, "--service", "kv", "--follow=false")
	pings := c.ping()
	var benchmark outcome
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx, cancel := context.WithTimeout(t.Context(), 10*patience)
	defer cancel()
	cmd := c.redis(ctx, "redis-benchmark", "-n", fmt.Sprint(increments), "--csv", "INCR", "counter")
	running.Go(func() { benchmark = finish(t, cmd, c.start) })

	var added []time.Duration
	for i := range moves {
		to := []cluster.Site{south, north}[i%2]
		standAt(to)
		pings.take(3)
		usual := median(pings.take(7))
		require.GreaterOrEqual(t, usual, between-5*time.Millisecond, "the client's path crosses the WAN")
		move(d, to)
		added = append(added, slices.Max(pings.take(2))-usual)
	}
	t.Logf("a move adds a median of %v and at most %v to the round trip: %v", median(added), slices.Max(added), added)
	assert.LessOrEqual(t, slices.Max(added), 500*time.Millisecond)

	counter := func() int {
		n, err := strconv.Atoi(strings.TrimSpace(c.succeeds("redis-cli", "GET", "counter")))
		require.NoError(t, err)
		return n
	}
	soFar := counter()
	t.Log("increments during the moves:", soFar)
	require.Less(t, soFar, increments, "the benchmark ended before the moves did")
	require.NoError(t, w.links().SetShaped(false))
	running.Wait()
	require.Equal(t, outcome{stdout: benchmark.stdout}, benchmark)
	require.Equal(t, increments, counter())
	require.NotContains(t, c.said(), "failed")
	require.Equal(t, moves, d.judge().CutoversCompared)

	results := c.succeeds("redis-benchmark", "-t", "ping,set,get,incr,mset", "-n", "2000", "-r", "1000", "-d", "100", "-P", "16", "--csv")
	require.Equal(t, 7, strings.Count(results, "\n"), results)
}
