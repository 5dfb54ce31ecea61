package api

import (
	"net/http"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// The paths of Config.Monitor.
const (
	MetricsPath = auth.MetricsPath
	LivePath    = client.LivePath
	ReadyPath   = client.ReadyPath
)

// monitored adds the node's metrics, which need a viewer's token, and its health, which a load balancer may ask with none.
func (s *server) monitored(rest http.Handler) http.Handler {
	monitor := s.Monitor(s.meteredAlarms)
	metrics := s.guard.Handler(monitor)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case MetricsPath:
			metrics.ServeHTTP(w, r)
		case LivePath, ReadyPath:
			s.guard.TellRemovals(w, r)
			monitor.ServeHTTP(w, r)
		default:
			rest.ServeHTTP(w, r)
		}
	})
}
