package session

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputThatIsInLineGoesBeforeALaterConnections(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		wake func(r *rig, later *Pipe)
	}{
		"that is ready at the desktop": {1, func(r *rig, later *Pipe) {
			r.desktop.paused = true
			frame{kind: creditFrame, conn: later.id}.write(later.client.stream)
		}},
		"that is ready at the client": {1, func(_ *rig, later *Pipe) { later.enqueue() }},
		"that needs no credit":        {3 * turn, func(*rig, *Pipe) {}},
	} {
		for _, closes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/closes=%v", name, closes), func(t *testing.T) {
				r := newRig(t, 1, mib)
				client := r.client()
				later, early := r.mustDial(client, "count"), r.mustDial(client, "count")
				c.wake(r, later)
				_, err := early.Write(bytes.Repeat([]byte("a"), c.size))
				require.NoError(t, err)
				early.CloseWrite()
				r.until("the input is in line", early.InLine)
				if r.write(later, []byte("b")); closes {
					later.Close()
				}
				r.run(10 * time.Millisecond)
				r.desktop.paused = false
				r.until("all is taken", func() bool { return r.total == c.size+1 })
				require.EqualValues(t, 'b', r.last)
			})
		}
	}
}
