package node

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// serveProfiles answers Go's profiling requests on a socket that only the node's user can open.
func serveProfiles(ctx context.Context, path string) error {
	listener, err := socket.Keep(path)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return serveHTTP(ctx, listener, mux)
}
