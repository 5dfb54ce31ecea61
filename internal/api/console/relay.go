package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// procedures are those that the page calls. A browser's key is good for no other, so it cannot make a credential or read a disk.
var procedures = []string{
	apiv1.DriftdeskServiceWatchSitesProcedure,
	apiv1.DriftdeskServiceSearchDesktopsProcedure,
	apiv1.DriftdeskServiceGetDesktopProcedure,
	apiv1.DriftdeskServiceListStandbysProcedure,
	apiv1.DriftdeskServiceListLostDesktopsProcedure,
	apiv1.DriftdeskServiceListSnapshotsProcedure,
	apiv1.DriftdeskServiceTakeSnapshotProcedure,
	apiv1.DriftdeskServiceRollBackDesktopProcedure,
	apiv1.DriftdeskServiceGetImageSkewProcedure,
	apiv1.DriftdeskServiceListEventsProcedure,
	apiv1.DriftdeskServiceListMovesProcedure,
	apiv1.DriftdeskServiceReportRushProcedure,
	apiv1.DriftdeskServiceForecastMoveProcedure,
	apiv1.DriftdeskServiceRequestMoveProcedure,
	apiv1.DriftdeskServicePrepareMoveProcedure,
	apiv1.DriftdeskServiceCancelMoveProcedure,
	apiv1.DriftdeskServiceStartDesktopProcedure,
	apiv1.DriftdeskServiceStopDesktopProcedure,
	apiv1.DriftdeskServiceRestartDesktopProcedure,
	apiv1.DriftdeskServiceSleepDesktopProcedure,
	apiv1.DriftdeskServiceListDrainsProcedure,
	apiv1.DriftdeskServiceGetRevisionProcedure,
	apiv1.DriftdeskServiceStartDrainProcedure,
	apiv1.DriftdeskServiceEndDrainProcedure,
}

const maxForecastRequest = 64 << 10

// A secret is held as its hash, so that the time of a comparison tells nothing.
type secret [sha256.Size]byte

func secretOf(text string) secret { return sha256.Sum256([]byte(text)) }

func bearer(r *http.Request) secret {
	return secretOf(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
}

// A door lets browsers in. A code is good once, for a key that lasts until it is given up or the relay ends.
type door struct {
	invite func(code string)

	mu   sync.Mutex // guards what follows, and the calls of invite
	code secret
	keys map[secret]bool
}

// Relay serves the console on a local listener until ctx ends, which is no error. Requests go on through cluster, which
// checks the node's certificate and adds the operator's token, so the browser needs neither. Only forecasts are answered here.
// invite is given a link that signs one browser in, and another whenever that has been used.
func Relay(ctx context.Context, listener net.Listener, cluster http.RoundTripper, forecasts apiv1.ForecastServiceHandler, invite func(link string)) error {
	d := &door{keys: map[secret]bool{}, invite: func(code string) { invite(fmt.Sprintf("http://%s/#code=%s", listener.Addr(), code)) }}
	quiet := slog.NewLogLogger(slog.DiscardHandler, slog.LevelError) // the page reports what fails
	node := &httputil.ReverseProxy{
		Transport: cluster, FlushInterval: -1, ErrorLog: quiet, ErrorHandler: refuse,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.RawQuery, r.Out.Header = "https", "", http.Header{"Content-Type": r.In.Header["Content-Type"]}
		},
		ModifyResponse: func(r *http.Response) error {
			confine(r.Header)
			return nil
		},
	}
	mux := http.NewServeMux()
	mux.Handle(pageRoute, node)
	mux.Handle(assetsRoute, node)
	mux.HandleFunc("POST /session", d.signIn)
	mux.HandleFunc("DELETE /session", d.signOut)
	for _, procedure := range procedures {
		mux.Handle("POST "+procedure, d.guard(node))
	}
	_, forecaster := apiv1.NewForecastServiceHandler(forecasts, connect.WithReadMaxBytes(maxForecastRequest))
	mux.Handle("POST "+apiv1.ForecastServiceForecastRushProcedure, d.guard(forecaster))
	web := &http.Server{Handler: http.NewCrossOriginProtection().Handler(mux), ReadHeaderTimeout: 10 * time.Second, ErrorLog: quiet}
	defer web.Close()
	defer context.AfterFunc(ctx, func() { web.Close() })()
	d.renew()
	if err := web.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve the console: %w", err)
	}
	return nil
}

func refuse(w http.ResponseWriter, r *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(w, r, err)
}

func signedOut(reason string) error {
	return connect.NewError(connect.CodeUnauthenticated, errors.New(reason+"; open the latest link that 'driftdesk console' has printed"))
}

func (d *door) renew() {
	code := rand.Text()
	d.code = secretOf(code)
	d.invite(code)
}

func (d *door) signIn(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bearer(r) != d.code {
		refuse(w, r, signedOut("that link has been used, or is from another run"))
		return
	}
	key := rand.Text()
	d.keys[secretOf(key)] = true
	d.renew()
	confine(w.Header())
	_, _ = io.WriteString(w, key)
}

func (d *door) signOut(_ http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.keys, bearer(r))
}

func (d *door) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.mu.Lock()
		known := d.keys[bearer(r)]
		d.mu.Unlock()
		if !known {
			refuse(w, r, signedOut("this browser is not signed in"))
			return
		}
		// Or an answer that begins before the request's end has been read would cut the request off.
		_ = http.NewResponseController(w).EnableFullDuplex()
		next.ServeHTTP(w, r)
	})
}
