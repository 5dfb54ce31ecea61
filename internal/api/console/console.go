// Package console is the operators' web page, and the relay through which a browser reaches it.
//
// The page holds no data and no rights: it calls the public API with a bearer token. No cookie
// is used anywhere, so there is nothing that a browser would add to another site's request.
package console

import (
	"embed"
	"errors"
	"io/fs"
	"net/http"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

const (
	pageRoute   = "GET /{$}"
	assetsRoute = "GET /console/{file}"

	// policy allows only this origin's own files and calls, and makes the browser refuse to parse a string as markup.
	policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var files embed.FS

// Handler serves the page at / and its files under /console/, to anyone, and leaves all else to next.
func Handler(next http.Handler) http.Handler {
	serve := func(w http.ResponseWriter, r *http.Request, name string) {
		confine(w.Header())
		if _, err := fs.Stat(files, "page/"+name); err != nil {
			http.NotFound(w, r)
			return
		}
		http.ServeFileFS(w, r, files, "page/"+name)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(pageRoute, func(w http.ResponseWriter, r *http.Request) { serve(w, r, "index.html") })
	mux.HandleFunc(assetsRoute, func(w http.ResponseWriter, r *http.Request) { serve(w, r, r.PathValue("file")) })
	mux.HandleFunc("POST "+apiv1.ForecastServiceForecastRushProcedure, func(w http.ResponseWriter, r *http.Request) {
		refuse(w, r, connect.NewError(connect.CodeUnimplemented, errors.New("nodes make no forecasts; run 'driftdesk console' or 'driftdesk rush forecast' on your own machine")))
	})
	mux.Handle("/", next)
	return mux
}

func confine(h http.Header) {
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store")
}
