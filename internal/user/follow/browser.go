package follow

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// webService is the one whose clients are browsers.
	webService = "web"

	// A browser sends its request at once, so that has long been there when it is looked for.
	requestWithin = 100 * time.Millisecond
	maxRequest    = 16 << 10
)

const waitingPage = `<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1"><meta name="color-scheme" content="dark">
<title>Driftdesk</title>
<body style="max-width: 36em; margin: 20vh auto; padding: 0 1em; font: 17px/1.5 system-ui, sans-serif">
<h1>Waiting for %s</h1><p>The desktop does not answer: %s.<p>This page tries again by itself.
`

// dialForBrowser is Dial, but a browser that opens a page while the desktop is silent is told why, and would otherwise show nothing.
// It has then been answered, and the error is net.ErrClosed. All other requests wait, as the page's own rely on.
func (s *Session) dialForBrowser(ctx context.Context, local armed) (net.Conn, error) {
	brief, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	remote, err := s.Dial(brief, webService)
	if err == nil || brief.Err() == nil || ctx.Err() != nil {
		return remote, err
	}
	var head bytes.Buffer
	_ = local.SetReadDeadline(time.Now().Add(requestWithin)) // the read meets any error
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(io.LimitReader(local, maxRequest), &head)))
	_ = local.SetReadDeadline(time.Time{})
	if err == nil && request.Header.Get("Sec-Fetch-Dest") == "document" {
		why := errUnexplained
		if told := s.silent.Load(); told != nil {
			why = *told
		}
		fmt.Fprintf(local, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: text/html\r\nCache-Control: no-store\r\nConnection: close\r\nRefresh: 1\r\n\r\n"+waitingPage,
			html.EscapeString(s.cfg.Desktop), html.EscapeString(why.Error()))
		local.complete()
		return nil, net.ErrClosed
	}
	if remote, err = s.Dial(ctx, webService); err == nil {
		_, _ = head.WriteTo(remote) // the relay meets any error
	}
	return remote, err
}
