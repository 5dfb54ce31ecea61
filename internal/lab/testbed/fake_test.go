package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// TestMain lets the test binary also be a fake node, a fake desktop, and a lab that can be killed.
func TestMain(m *testing.M) {
	fakes := map[string]func(arg string) error{"node": fakeNode, "desktop": fakeDesktop, "lab": fakeLab}
	if len(os.Args) > 2 && fakes[os.Args[1]] != nil {
		fmt.Fprintln(os.Stderr, fakes[os.Args[1]](os.Args[len(os.Args)-1]))
		os.Exit(3)
	}
	goleak.VerifyTestMain(m)
}

// fakeDesktop echoes on a unix socket.
func fakeDesktop(socket string) error {
	listener, err := net.Listen("unix", socket)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}
	return err
}

// fakeLab starts a cluster, prints its first node's run_dir, and waits to be killed.
func fakeLab(dir string) error {
	c, err := Start(context.Background(), Options{Dir: dir, Sites: oneSite, Loopback: os.Args[2] == "loopback", OwnDisks: os.Args[2] != "loopback"})
	if err != nil {
		return err
	}
	fmt.Println(c.nodes[0].runDir)
	_, err = os.Stdin.Read(make([]byte, 1))
	return err
}

type fake struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	settings config.Node
}

func fakeNode(path string) error {
	settings, err := config.Load(path)
	if err != nil {
		return err
	}
	if os.Getenv("FAKE_BROKEN") == os.Getenv("DRIFTDESK_NODE") {
		return errors.New("broken on request")
	}
	identity, err := pki.LoadIdentity(settings.Identity)
	if err != nil {
		return err
	}
	socket := filepath.Join(settings.RunDir, "desktop")
	if _, err := os.Stat(socket); err != nil {
		desktop := exec.Command("/proc/self/exe", "desktop", socket)
		desktop.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if err := desktop.Start(); err != nil {
			return err
		}
	}
	_, handler := apiv1.NewDriftdeskServiceHandler(fake{settings: settings})
	server := http.Server{Addr: settings.APIListen, Handler: handler, TLSConfig: identity.APIServerTLS()}
	return errors.Join(os.MkdirAll(settings.DataDir, 0o700), server.ListenAndServeTLS("", ""))
}

func (f fake) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	name := string(f.settings.Name)
	_, err := os.Stat(filepath.Join(f.settings.RunDir, "desktop"))
	return &apiv1.StatusResponse{Node: name, Sites: []*apiv1.Site{{Leader: name, Nodes: []*apiv1.Node{{Name: name, Up: err == nil}}}}}, nil
}

// GetDesktop takes a command for its name, and returns the result as one.
func (f fake) GetDesktop(_ context.Context, r *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	verb, arg, _ := strings.Cut(r.GetName(), " ")
	path := filepath.Join(f.settings.DataDir, arg)
	var result []string
	var err error
	switch verb {
	case "exit":
		os.Exit(7)
	case "write":
		err = os.WriteFile(path, make([]byte, 8192), 0o600)
	case "sync":
		for _, p := range []string{path, filepath.Dir(path)} {
			file, errOpen := os.Open(p)
			err = errors.Join(err, errOpen, file.Sync(), file.Close())
		}
	case "list":
		entries, _ := os.ReadDir(path)
		for _, entry := range entries {
			if data, _ := os.ReadFile(filepath.Join(path, entry.Name())); len(data) > 0 {
				result = append(result, entry.Name())
			}
		}
	case "dial":
		_, err = net.DialTimeout("tcp", arg, 200*time.Millisecond)
	}
	if err != nil {
		result = []string{err.Error()}
	}
	return &apiv1.GetDesktopResponse{Desktop: &apiv1.Desktop{Name: strings.Join(result, " ")}}, nil
}

// tell has a fake node run a command.
func tell(t testing.TB, c *Cluster, node cluster.Node, command string) string {
	require.NoError(t, c.WaitReady(t.Context()))
	response, err := c.Client(node).GetDesktop(t.Context(), &apiv1.GetDesktopRequest{Name: command})
	require.NoError(t, err)
	return response.GetDesktop().GetName()
}

// desktop connects to the fake desktop under a run_dir.
func desktop(t testing.TB, runDir string) net.Conn {
	conn, err := net.Dial("unix", filepath.Join(runDir, "desktop"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, ping(conn, time.Minute))
	return conn
}

func ping(conn net.Conn, patience time.Duration) error {
	_, err := conn.Write([]byte{0})
	if err = errors.Join(err, conn.SetReadDeadline(time.Now().Add(patience))); err == nil {
		_, err = conn.Read(make([]byte, 16))
	}
	return err
}
