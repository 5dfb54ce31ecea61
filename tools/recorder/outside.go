package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// hostInGuest is where QEMU's user network has this machine's loopback address.
const hostInGuest = "10.0.2.2"

// serveOutside serves what the desktop downloads during a day, and returns the URL at which the guest finds that.
func serveOutside(work string) (url string, stop func() error, err error) {
	dir := filepath.Join(work, "outside")
	if _, err := os.Stat(dir); err != nil {
		return "", nil, fmt.Errorf("%w: delete base.raw from the work folder, so that both are built again", err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	server := &http.Server{Handler: http.FileServer(http.Dir(dir)), ReadHeaderTimeout: time.Hour} // the guest is stopped at each tick
	go func() { _ = server.Serve(listener) }()                                                    // until stop
	return fmt.Sprintf("http://%s:%d", hostInGuest, listener.Addr().(*net.TCPAddr).Port), server.Close, nil
}
