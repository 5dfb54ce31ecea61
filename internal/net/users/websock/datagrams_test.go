package websock

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestADeadlineInTheMiddleOfADatagramLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		d, buffer := Datagrams(near), make([]byte, 16)
		for _, part := range []string{"\x00", "\x03a"} {
			go far.Write([]byte(part)) //nolint:errcheck // the reads tell
			require.NoError(t, d.SetReadDeadline(time.Now().Add(time.Second)))
			_, err := d.Read(buffer)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
		go far.Write([]byte("bc\x00\x01d")) //nolint:errcheck // likewise
		require.NoError(t, d.SetReadDeadline(time.Time{}))
		for _, want := range []string{"abc", "d"} {
			n, err := d.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, want, string(buffer[:n]))
		}
	})
}

func TestAPeerThatReadsNothingCostsWholeDatagramsAndNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		from, to, buffer := Datagrams(near), Datagrams(far), make([]byte, access.MaxDatagram)
		for i := range 10_000 {
			_, err := from.Write(bytes.Repeat([]byte{byte(i)}, 1000))
			require.NoError(t, err)
		}
		require.NoError(t, to.SetReadDeadline(time.Now().Add(time.Second)))
		total := 0
		for n, err := to.Read(buffer); err == nil; n, err = to.Read(buffer) {
			require.Equal(t, bytes.Repeat(buffer[:1], 1000), buffer[:n])
			total += n
		}
		require.InDelta(t, 1.5*maxBacklog, total, 0.51*maxBacklog)
	})
}

func TestADatagramThatIsWrittenJustBeforeCloseArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		from := Datagrams(near)
		_, err := from.Write([]byte("farewell"))
		require.NoError(t, err)
		go from.Close()
		synctest.Wait()
		got, err := io.ReadAll(far)
		require.NoError(t, err)
		require.Equal(t, "\x00\x08farewell", string(got))
	})
}

func FuzzDatagrams(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x00\xff\xff"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		near, far := net.Pipe()
		defer near.Close()
		go func() { _, _ = far.Write(stream); far.Close() }()
		d, buffer, rest := Datagrams(near), make([]byte, 1<<16), stream
		for n, err := d.Read(buffer); err == nil; n, err = d.Read(buffer) {
			require.LessOrEqual(t, n, access.MaxDatagram)
			require.Equal(t, rest[2:2+n], buffer[:n])
			rest = rest[2+n:]
		}
	})
}
