package node

import (
	"fmt"
	"net"
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// bystander is a process that has the environment, and no socket.
func bystander(t *testing.T, environment ...string) procfs.Proc {
	cmd := exec.CommandContext(t.Context(), "cat")
	cmd.Env = environment
	in, err := cmd.StdinPipe()
	require.NoError(t, err)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	_, err = in.Write([]byte{1})
	require.NoError(t, err)
	_, err = out.Read(make([]byte, 1)) // so it runs
	require.NoError(t, err)
	proc, err := procfs.NewProc(cmd.Process.Pid)
	require.NoError(t, err)
	return proc
}

func TestASuccessorTakesOnlyPortsThatAreFreeOrItsPredecessors(t *testing.T) {
	stream, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer stream.Close()
	packets, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer packets.Close()
	holder, err := procfs.Self()
	require.NoError(t, err)
	other := bystander(t)

	for _, bound := range []net.Addr{stream.Addr(), packets.LocalAddr()} {
		at := func(key, address string) listen { return listen{key, &address, []string{bound.Network()}} }
		exact, port := at("listen", bound.String()), bound.String()[len("127.0.0.1"):]
		require.NoError(t, errIfTaken([]listen{exact, at("metrics_listen", "")}, holder))
		require.ErrorContains(t, errIfTaken([]listen{exact}, other), "listen: listen "+bound.Network())
		require.ErrorContains(t, errIfTaken([]listen{at("api_listen", port)}, other), "in use")
		require.ErrorContains(t, errIfTaken([]listen{exact, at("api_listen", port)}, holder), "api_listen: the node's file gives port")
		require.ErrorContains(t, errIfTaken([]listen{at("listen", "192.0.2.1"+port)}, holder), "cannot assign")
	}
}

func TestEveryAddressOfANodesFileIsTried(t *testing.T) {
	n, tried := new(node), map[*string]string{}
	for _, l := range n.listens() {
		tried[l.address] = l.key
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[config.Node]()) {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.HasSuffix(key, "listen") {
			require.Equal(t, key, tried[reflect.ValueOf(&n.cfg).Elem().FieldByIndex(field.Index).Addr().Interface().(*string)])
		}
	}
}

func TestADaemonOfSystemdsIsReloadedOnlyBySystemd(t *testing.T) {
	const socket = "/run/systemd/notify"
	managed := bystander(t, fmt.Sprint("NOTIFY_SOCKET=", socket))
	t.Setenv("NOTIFY_SOCKET", "")
	require.ErrorContains(t, errIfOutsideUnit(managed), "systemctl reload")
	require.NoError(t, errIfOutsideUnit(bystander(t, "HOME=/")))
	t.Setenv("NOTIFY_SOCKET", socket)
	require.NoError(t, errIfOutsideUnit(managed))
}
