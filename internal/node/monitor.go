package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/driftdesk/driftdesk/internal/api"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/node/metrics"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// answerWithin is how long the site's loop may be busy before the daemon counts as stuck.
const answerWithin = 5 * time.Second

// bindEvery is how often metrics_listen is tried while it cannot be bound.
const bindEvery = 10 * time.Second

// monitor returns the handler of the node's metrics and health. It checks nobody's right to them.
func (n *node) monitor(alarms func(context.Context) []alarm.Alarm) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+api.MetricsPath, metrics.Handler(metrics.Node{
		Alarms: alarms, Started: n.started, Identity: n.identity, DataDir: n.cfg.DataDir, Disk: n.disk, DueWithin: n.dueWithin,
		Site: n.site, Link: n.mail.link, Shelf: n.shelf, Gateway: n.mail.gateway, Roster: n.roster, Scale: policy.Scale(n.cfg.TimeScale),
	}))
	mux.Handle("GET "+api.LivePath, n.probe(func() error { return nil }))
	mux.Handle("GET "+api.ReadyPath, n.probe(n.unready))
	return mux
}

// probe answers with what check says on the site's loop, or says that the loop is stuck.
func (n *node) probe(check func() error) http.Handler {
	return http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		err := errors.New("the daemon is stopping")
		if n.site.Do(func() { err = check() }); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}), answerWithin, "the daemon is stuck\n")
}

// unready says why this node cannot answer calls or run desktops. Anyone may ask, so the reason holds no name or path.
func (n *node) unready() error {
	switch agent := n.site.Agent; {
	case len(n.roster.Founders(n.cfg.Name.Site())) == 0:
		return errors.New("its site does not have three nodes yet")
	case !time.Now().Before(n.identity.Expires()):
		return errors.New("its certificate has ended")
	case agent.DiskError() != nil:
		return errors.New("it cannot write to its disk")
	case agent.Dormant():
		return errors.New("its site's ledger waits to be upgraded")
	case !agent.Current() && len(agent.Awaited()) > 0:
		return errors.New("it has restarted, and waits to hear from its site's other nodes")
	case !agent.Current():
		return errors.New("it is not in touch with a majority of its site")
	case agent.State().Nodes[n.cfg.Name].Health != ledger.Up:
		return errors.New("its site does not count it as up")
	}
	return nil
}

// serveMonitor serves plain HTTP at metrics_listen until ctx ends. It waits for an address that is taken, which is worth no desktop's reboot.
func (n *node) serveMonitor(ctx context.Context, monitor http.Handler) error {
	for {
		listener, err := net.Listen("tcp", n.cfg.MetricsListen)
		if err == nil {
			return serveHTTP(ctx, listener, monitor)
		}
		n.log.Error("cannot serve metrics at metrics_listen, and will try again", "error", err)
		select {
		case <-time.After(bindEvery):
		case <-ctx.Done():
			return nil
		}
	}
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: answerWithin, IdleTimeout: 2 * time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
