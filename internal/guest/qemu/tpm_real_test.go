//go:build external

package qemu

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A tpmRig takes QEMU's place before a supervisor's TPM, which has no disk.
type tpmRig struct {
	*testing.T
	dir               string
	control, commands net.Conn
}

func newTPMRig(t *testing.T) *tpmRig {
	runtime.LockOSThread() // so that swtpm ends with the test
	r := &tpmRig{T: t, dir: t.TempDir()}
	s := spec{Options: Options{Dir: r.dir}, Config: guest.Config{DiskBytes: 4 * mib}, Settings: Settings{Board: Board{Firmware: UEFI}}}
	u, err := startUEFI(t.Context(), s, new(disk), func() {})
	require.NoError(t, err)
	r.control, err = net.FileConn(u.theirs[1])
	require.NoError(t, err)
	commands, theirs, err := socket.Pair()
	require.NoError(t, err)
	r.commands = commands
	t.Cleanup(func() { r.control.Close(); commands.Close(); theirs.Close() })
	const setDataFD = "\x00\x00\x00\x10"
	_, _, err = r.control.(*net.UnixConn).WriteMsgUnix([]byte(setDataFD), unix.UnixRights(int(theirs.Fd())), nil)
	require.NoError(t, err)
	require.Equal(t, "00000000", r.read(r.control, 4))
	r.powerOn()
	return r
}

func (r *tpmRig) read(from net.Conn, n uint32) string {
	answer := make([]byte, n)
	_, err := io.ReadFull(from, answer)
	require.NoError(r, err)
	return hex.EncodeToString(answer)
}

// ask returns a command's result, in hexadecimal as the command is.
func (r *tpmRig) ask(tag, command string) string {
	body, err := hex.DecodeString(strings.ReplaceAll(command, " ", ""))
	require.NoError(r, err)
	_, err = r.commands.Write(append(binary.BigEndian.AppendUint32([]byte(tag), uint32(len(body)+6)), body...))
	require.NoError(r, err)
	var length uint32
	_, err = fmt.Sscanf(r.read(r.commands, 6)[4:], "%x", &length)
	require.NoError(r, err)
	return r.read(r.commands, length-6)[:8]
}

// powerOn comes with no shutdown before it, as after a power cut.
func (r *tpmRig) powerOn() {
	_, err := r.control.Write([]byte("\x00\x00\x00\x02\x00\x00\x00\x00"))
	require.NoError(r, err)
	require.Equal(r, "00000000", r.read(r.control, 4))
	require.Equal(r, "00000000", r.ask("\x80\x01", "00000144 0000"))
}

// defineIndex makes one whose PIN is "pin", and writeIndex uses that.
func (r *tpmRig) defineIndex() {
	require.Equal(r, "00000000", r.ask("\x80\x02", "0000012a 40000001 00000009 40000009 0000 00 0000 0003 70696e 000e 01500001 000b 00040004 0000 0004"))
}

func (r *tpmRig) writeIndex() string {
	const command, onceMore = "00000137 01500001 01500001 0000000c 40000009 0000 00 0003 70696e 0004 01020304 0000", "00000922"
	if result := r.ask("\x80\x02", command); result != onceMore { // which a TPM says of the first PIN since it started
		return result
	}
	return r.ask("\x80\x02", command)
}

func TestPowerCutsDoNotLockTheTPMOut(t *testing.T) {
	r := newTPMRig(t)
	r.defineIndex()
	for cuts := range 32 {
		require.Equal(t, "00000000", r.writeIndex(), "after %d", cuts)
		r.powerOn()
	}
	require.Equal(t, "00000921", r.writeIndex(), "there is still a limit")
}

func TestTheTPMNeedsNoLinkAndOutlastsItsFolder(t *testing.T) {
	program, err := exec.LookPath(tpmProgram)
	require.NoError(t, err)
	wrapper := script(t, `for a; do case $a in backend-uri=file://*) [ ! -L "${a#*file://}" ] || exit 1 ;; esac; done; exec `+program+` "$@"`)
	require.NoError(t, os.Rename(wrapper, filepath.Join(filepath.Dir(wrapper), tpmProgram)))
	t.Setenv("PATH", filepath.Dir(wrapper)+":"+os.Getenv("PATH"))
	r := newTPMRig(t)
	require.NoError(t, os.RemoveAll(r.dir))
	r.defineIndex()
	r.powerOn()
	require.Equal(t, "00000000", r.writeIndex())
}

func TestTheTPMsFileKeepsAllTheRoomThatItCanNeed(t *testing.T) {
	r := newTPMRig(t)
	r.defineIndex()
	var file unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Join(r.dir, tpmFolder, tpmFile), &file))
	require.EqualValues(t, 2*mib, file.Size)
	require.GreaterOrEqual(t, file.Blocks*512, file.Size)
}

func TestQEMUIsToldOfTheEndOfItsTPM(t *testing.T) {
	r := newTPMRig(t)
	const shutDown = "\x00\x00\x00\x03"
	_, err := r.control.Write([]byte(shutDown))
	require.NoError(t, err)
	require.NoError(t, r.control.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(r.control)
	require.NoError(t, err)
}
