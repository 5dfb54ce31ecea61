package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const (
	memoryPort, diskPort = "4444", "10809"
	waitsForDisk         = "pause-before-switchover"
	pollInterval         = time.Millisecond

	// sinceArrival is the layer that a visited site puts over the overlay that it was sent.
	// Home keeps its own overlay, so that layer is all of the disk that a return must send.
	sinceArrival = "since-arrival"
)

// prepare starts the destination's process and connects to its disk, so neither counts against QEMU.
func (m *migrator) prepare(ctx context.Context, to cluster.Site) (move, error) {
	if to != home {
		if err := errors.Join(
			office.CreateOverlay(ctx, m.overlay(to), m.disk, "raw"),
			office.CreateOverlay(ctx, m.overlay(sinceArrival), m.overlay(to), "qcow2"),
		); err != nil {
			return nil, err
		}
	}
	uri, err := m.startTarget(ctx, machineAt(to))
	if err != nil {
		return nil, err
	}
	source, target, host := m.source, m.target, m.links.Addr(machineAt(to)).String()
	target.do("nbd-server-start", m.secure(tlsServer, qmp.Args{"addr": qmp.Args{"type": "inet", "data": qmp.Args{"host": host, "port": diskPort}}}))
	target.do("block-export-add", qmp.Args{"type": "nbd", "id": "export", "node-name": target.top, "writable": true})
	source.do("blockdev-add", m.secure(tlsClient, qmp.Args{"driver": "nbd", "node-name": "far", "export": target.top, "server": qmp.Args{"type": "inet", "host": host, "port": diskPort}}))

	return func(ctx context.Context) (slog.Value, error) { return m.migrate(ctx, uri) }, errors.Join(source.err, target.err)
}

// startTarget starts the process that the guest is to go to, and returns where that listens.
func (m *migrator) startTarget(ctx context.Context, node cluster.Node) (uri qmp.Args, err error) {
	if m.target, err = m.start(ctx, node, "-incoming", "defer", "-S"); err != nil {
		return nil, err
	}
	for end, p := range map[string]*process{tlsClient: m.source, tlsServer: m.target} {
		for _, name := range slices.Concat(m.Capabilities, []string{waitsForDisk}) {
			p.do("migrate-set-capabilities", qmp.Args{"capabilities": []qmp.Args{{"capability": name, "state": name != waitsForDisk || node.Site() != m.source.node.Site()}}})
		}
		p.do("migrate-set-parameters", m.Parameters)
		p.do("migrate-set-parameters", m.secure(end, qmp.Args{}))
	}
	uri = qmp.Args{"uri": "tcp:" + m.links.Addr(node).String() + ":" + memoryPort}
	m.target.do("migrate-incoming", uri)
	return uri, nil
}

type progress struct {
	Status   string
	Cause    string `json:"error-desc"`
	Downtime int64
	RAM      struct {
		Transferred uint64
		Rounds      int `json:"dirty-sync-count"`
	}
}

// migrate sends memory and disk at once. Its orders reach both ends with no delay, which a real manager's would not.
func (m *migrator) migrate(ctx context.Context, uri qmp.Args) (slog.Value, error) {
	source, start := m.source, time.Now()
	m.converge(ctx, uri)
	diskBytes := source.endMirror(ctx)
	source.do("migrate-continue", qmp.Args{"state": "pre-switchover"})
	if source.err != nil {
		return slog.Value{}, source.err
	}
	m.takeOver(ctx)
	return m.conclude(ctx, slog.Uint64("disk_bytes", diskBytes), slog.Duration("disk_ready", source.qmp.Last("BLOCK_JOB_READY").At.Sub(start)))
}

// conclude waits until both ends have finished, and adds to QEMU's own account.
func (m *migrator) conclude(ctx context.Context, account ...slog.Attr) (slog.Value, error) {
	source, target := m.source, m.target
	completed := func(p progress) bool { return p.Status == "completed" }
	own := source.await(ctx, completed)
	if source.err == nil {
		target.await(ctx, completed)
	}
	if err := errors.Join(source.err, target.err); err != nil {
		return slog.Value{}, err
	}
	source.kill()
	m.source, m.target = target, nil
	return slog.GroupValue(append(account,
		slog.Duration("freeze", time.Duration(own.Downtime)*time.Millisecond), slog.Uint64("memory_bytes", own.RAM.Transferred), slog.Int("rounds", own.RAM.Rounds),
	)...), nil
}

// converge returns once the source has stopped the guest.
func (m *migrator) converge(ctx context.Context, uri qmp.Args) {
	source, mirror := m.source, qmp.Args{"job-id": "mirror", "device": m.source.top, "target": "far", "sync": "top"}
	maps.Copy(mirror, m.Mirror)
	source.do("blockdev-mirror", mirror)
	source.do("migrate-set-parameters", qmp.Args{"downtime-limit": 1}) // no pause while the disk is far behind; 0 would pause after one round
	source.do("migrate", uri)
	source.awaitEvent(ctx, "BLOCK_JOB_READY")
	source.do("migrate-set-parameters", qmp.Args{"downtime-limit": m.DowntimeLimit})
	if slices.Contains(m.Capabilities, "postcopy-ram") {
		source.do("migrate-start-postcopy", nil)
	}
	source.await(ctx, func(p progress) bool { return p.Status == "pre-switchover" })
}

// endMirror brings the destination's disk level with the stopped guest's, and returns how much was mirrored in all.
func (p *process) endMirror(ctx context.Context) uint64 {
	p.do("block-job-cancel", qmp.Args{"device": "mirror"})
	var job struct {
		Len   uint64
		Error string
	}
	ended := p.awaitEvent(ctx, "BLOCK_JOB_COMPLETED")
	if p.err == nil && (json.Unmarshal(ended.Data, &job) != nil || job.Error != "") {
		p.err = fmt.Errorf("the disk's mirror ended with %s", ended.Data)
	}
	return job.Len
}

// takeOver runs the guest at the destination as soon as that has loaded it.
func (m *migrator) takeOver(ctx context.Context) {
	target := m.target
	target.await(ctx, func(progress) bool {
		var guest struct{ Status string }
		target.query("query-status", nil, &guest)
		return guest.Status == "paused"
	})
	target.do("nbd-server-stop", nil)
	if target.node.Site() != home {
		target.do("blockdev-snapshot-sync", qmp.Args{"node-name": target.top, "snapshot-node-name": sinceArrival, "snapshot-file": m.overlay(sinceArrival), "mode": "existing"})
		target.top = sinceArrival
	}
	target.do("cont", nil)
}

func (p *process) awaitEvent(ctx context.Context, name string) qmp.Event {
	p.await(ctx, func(progress) bool { return p.qmp.Last(name).Name != "" })
	return p.qmp.Last(name)
}

// await polls the migration until it is as wanted, or it or the mirror has failed.
func (p *process) await(ctx context.Context, wanted func(progress) bool) (now progress) {
	for p.err == nil {
		p.query("query-migrate", nil, &now)
		switch trouble := p.qmp.Last("BLOCK_JOB_ERROR").Data; {
		case p.err != nil:
		case trouble != nil:
			p.err = fmt.Errorf("the disk's mirror failed: %s", trouble)
		case now.Status == "failed":
			p.err = fmt.Errorf("the migration failed: %s", now.Cause)
		case wanted(now):
			return now
		default:
			p.err = errors.Join(p.err, clock.Sleep(ctx, pollInterval))
		}
	}
	return now
}
