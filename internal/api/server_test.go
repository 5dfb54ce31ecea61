package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/lifetime"
)

func TestNoKindOfCallOutlastsItsServer(t *testing.T) {
	for kind, hold := range map[string]func(http.ResponseWriter, *http.Request, func()){
		"plain": func(_ http.ResponseWriter, r *http.Request, held func()) { held(); <-r.Context().Done() },
		"detached from its caller": func(_ http.ResponseWriter, r *http.Request, held func()) {
			ctx, end := lifetime.Outlast(r.Context())
			defer end()
			held()
			<-ctx.Done()
		},
		"a WebSocket": func(w http.ResponseWriter, r *http.Request, held func()) {
			if conn, _, err := http.NewResponseController(w).Hijack(); assert.NoError(t, err) {
				defer conn.Close()
			}
			held()
			<-r.Context().Done()
		},
	} {
		t.Run(kind, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			caller, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer caller.Close()
			_, err = io.WriteString(caller, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
			require.NoError(t, err)

			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			ended := false
			web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { hold(w, r, stop); ended = true })}
			require.NoError(t, serveCalls(ctx, web, func() error { return web.Serve(listener) }))
			require.True(t, ended)
			answer, _ := io.ReadAll(caller) // it may have been reset
			require.Empty(t, string(answer))
		})
	}
}
