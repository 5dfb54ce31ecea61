package follow

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/user/local"
)

const (
	// webService is the one whose clients are browsers.
	webService = "web"

	// A browser sends its request at once, so that has long been there when it is looked for.
	requestWithin = 100 * time.Millisecond
	maxRequest    = 16 << 10

	// askHeader marks the waiting page's requests, which want a reason more than they want to wait.
	askHeader = "Driftdesk-Ask"

	// farewellFor is long enough for an open page to ask twice.
	farewellFor = 1200 * time.Millisecond
)

//go:embed waiting.html
var waitingPage string

// dialForBrowser is Dial, but a browser that opens a page while the desktop is silent is told why, and would otherwise show nothing.
// It has then been answered, and the error is net.ErrClosed. All other requests wait, as the page's own rely on.
func (s *Session) dialForBrowser(ctx context.Context, local armed) (net.Conn, error) {
	s.browsed.Store(true)
	brief, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	remote, err := s.Dial(brief, webService)
	if err == nil || brief.Err() == nil || ctx.Err() != nil {
		return remote, err
	}
	var head bytes.Buffer
	if request := readRequest(local, &head); opensPage(request) || request.Get(askHeader) != "" {
		why := errUnexplained
		if told := s.silent.Load(); told != nil {
			why = *told
		}
		s.answerBrowser(local, request, http.StatusServiceUnavailable, fmt.Sprintf("The desktop does not answer: %v.", why))
		local.complete()
		return nil, net.ErrClosed
	}
	if remote, err = s.Dial(ctx, webService); err == nil {
		_, _ = head.WriteTo(remote) // the relay meets any error
	}
	return remote, err
}

// Farewell listens once more at an address that Serve has closed, if a browser has used it, and tells open pages why their connection has ended.
// A page that misses it says only that, so no failure matters.
func (s *Session) Farewell(ctx context.Context, address net.Addr, why string) {
	if !s.browsed.Load() {
		return
	}
	listener, err := local.Listen(context.WithoutCancel(ctx), address.String(), func(error) {})
	if err != nil {
		return
	}
	var answering sync.WaitGroup
	defer answering.Wait()
	defer listener.Close()
	defer time.AfterFunc(farewellFor, func() { listener.Close() }).Stop()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		answering.Go(func() {
			defer conn.Close()
			if request := readRequest(conn, io.Discard); request != nil {
				s.answerBrowser(conn, request, http.StatusGone, "The connection has ended: "+why+".")
			}
		})
	}
}

// readRequest returns the headers of a request, or nil if none comes at once. All that it reads is copied to head.
func readRequest(conn net.Conn, head io.Writer) http.Header {
	_ = conn.SetReadDeadline(time.Now().Add(requestWithin)) // the read meets any error
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(io.LimitReader(conn, maxRequest), head)))
	if _ = conn.SetReadDeadline(time.Time{}); err != nil {
		return nil
	}
	return request.Header
}

func opensPage(request http.Header) bool { return request.Get("Sec-Fetch-Dest") == "document" }

func (s *Session) answerBrowser(w io.Writer, request http.Header, status int, why string) {
	kind, body := "plain", why
	if opensPage(request) {
		kind, body = "html", strings.NewReplacer("DESKTOP", html.EscapeString(s.cfg.Desktop), "WHY", html.EscapeString(why)).Replace(waitingPage)
	}
	fmt.Fprintf(w, "HTTP/1.1 %d %s\r\nContent-Type: text/%s; charset=utf-8\r\nContent-Length: %d\r\nCache-Control: no-store\r\nX-Frame-Options: DENY\r\nConnection: close\r\n\r\n%s",
		status, http.StatusText(status), kind, len(body), body)
}
