package client

import (
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// scoutFor is the longest that a call waits to share another's connection.
const scoutFor = 500 * time.Millisecond

// roundTrip sends a request. While one call is getting a connection to a node, others wait for that. HTTP/2 would otherwise
// dial once for each, and a crowd of calls would cost both ends a handshake apiece.
func (t *Transport) roundTrip(request *http.Request) (*http.Response, error) {
	address, back := request.URL.Host, make(chan struct{})
	if scout, out := t.scouts.LoadOrStore(address, back); out {
		select {
		case <-scout.(chan struct{}):
		case <-time.After(scoutFor):
		case <-request.Context().Done():
		}
		return t.http.RoundTrip(request)
	}
	report := sync.OnceFunc(func() {
		t.scouts.Delete(address)
		close(back)
	})
	defer report()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { report() }}
	return t.http.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
}
