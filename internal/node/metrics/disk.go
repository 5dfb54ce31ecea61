package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A Disk is a file system whose files' syncs are timed. They are what a desktop's writes and the ledger wait for.
type Disk struct {
	vfs.FS
	syncs    prometheus.Histogram
	failures prometheus.Counter
}

// NewDisk wraps a file system.
func NewDisk(fs vfs.FS) *Disk {
	return &Disk{
		FS: fs,
		syncs: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "driftdesk_disk_sync_seconds", Help: "Time that a sync of a replica or of the ledger takes.",
			Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 5},
		}),
		failures: prometheus.NewCounter(prometheus.CounterOpts{Name: "driftdesk_disk_sync_failures_total", Help: "Syncs that failed."}),
	}
}

// Create implements vfs.FS.
func (d *Disk) Create(path string) (vfs.File, error) { return d.timed(d.FS.Create(path)) }

// Open implements vfs.FS.
func (d *Disk) Open(path string) (vfs.File, error) { return d.timed(d.FS.Open(path)) }

func (d *Disk) timed(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{f, d}, nil
}

type timedFile struct {
	vfs.File
	disk *Disk
}

func (f timedFile) Sync() error {
	began := time.Now()
	err := f.File.Sync()
	pace.Syncs.Waited(time.Since(began))
	f.disk.syncs.Observe(time.Since(began).Seconds())
	if err != nil {
		f.disk.failures.Inc()
	}
	return err
}
