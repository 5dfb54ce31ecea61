package save

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

type slowFile struct {
	file
	wait func(offset int64)
}

func (f slowFile) read(p []byte, offset int64) error {
	f.wait(offset)
	return f.file.read(p, offset)
}

func TestADiskThatHangsHoldsUpNoReadOfASaveThatAnotherNodeHas(t *testing.T) {
	const hang, slow, opening = time.Hour, 3 * time.Second, -1
	for name, c := range map[string]struct {
		at    int64 // the offset that waits
		wait  time.Duration
		alone bool
		takes time.Duration
	}{
		"its open":                 {at: opening, wait: hang, takes: localWithin},
		"its head":                 {at: 0, wait: hang, takes: localWithin},
		"its pages":                {at: page.Size, wait: hang, takes: localWithin},
		"slow, and the other down": {at: 0, wait: slow, alone: true, takes: localWithin + slow},
	} {
		r := newRig(t, 3)
		m := r.guest()
		require.NoError(t, m.Memory().Write(noise, contentOf(noise)))
		k, err := r.stores[a].WriteMachine(t.Context(), m)
		require.NoError(t, err)
		require.NoError(t, r.stores[a].Secure(t.Context(), k, b, everyNode[:1]))
		if c.alone {
			r.down.Store(b, true)
		}
		synctest.Test(t, func(t *testing.T) {
			s := r.stores[a]
			wait := func(offset int64) {
				if offset == c.at {
					time.Sleep(c.wait)
				}
			}
			s.local = func(k Key) (file, error) {
				wait(opening)
				f, err := s.openLocal(k)
				return slowFile{f, wait}, err
			}
			if !c.alone {
				s.cfg.Dial = dialWith(t, r.stores[b])
			}
			began, content := time.Now(), make([]byte, page.Size)
			pages, end, err := s.Read(t.Context(), k, []cluster.Node{a, b})
			require.NoError(t, err, name)
			pages.Read([]page.Number{noise}, func(int) []byte { return content })
			require.Equal(t, contentOf(noise), content, name)
			require.Equal(t, c.takes, time.Since(began), name)
			end()
			time.Sleep(hang)
		})
	}
}

// dialWith reaches a store from within a bubble.
func dialWith(t *testing.T, s *Store) func(context.Context, cluster.Node) (net.Conn, error) {
	return func(context.Context, cluster.Node) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go s.Serve(t.Context(), a, theirs)
		return ours, nil
	}
}
