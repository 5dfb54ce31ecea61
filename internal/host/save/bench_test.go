package save

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// BenchmarkAtTrueSize saves and loads 8 GiB. Three quarters of it hold the machine code and tables of this program, which S2 shrinks by a third.
func BenchmarkAtTrueSize(t *testing.B) {
	r := newRig(t, 8<<30/page.Size)
	program, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	for t.Loop() {
		m := r.guest()
		require.NoError(t, parallel.Chunks(r.pages, stretchPages, func(from, to int) (err error) {
			for n := from; n < to && from/stretchPages/64%4 != 3 && err == nil; n++ {
				err = m.Memory().Write(page.Number(n), program[rand.IntN(len(program)*2/3):][:page.Size])
			}
			return err
		}))
		timed := func(what string, do func() error) {
			began, used := time.Now(), processorTime()
			require.NoError(t, do())
			t.ReportMetric(time.Since(began).Seconds(), "s/"+what)
			t.ReportMetric((processorTime() - used).Seconds(), "core-s/"+what)
		}
		var k Key
		timed("write", func() (err error) { k, err = r.stores[a].WriteMachine(t.Context(), m); return err })
		m.Kill()
		info, err := os.Stat(filepath.Join(r.stores[a].cfg.Dir, k.file()))
		require.NoError(t, err)
		t.ReportMetric(float64(info.Size())/1e9, "GB")
		timed("verify", func() error { return r.stores[a].Secure(t.Context(), k, a, nil) })
		m = r.guest()
		timed("load", func() error { return r.stores[a].Load(t.Context(), k, nil, m) })
		m.Kill()
		require.NoError(t, r.stores[a].Remove(k))
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
