package client

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// RemovalsHeader has, in a request, how many removed nodes the client knows of. A node that knows of more answers
// with one value for each: the roster's signed entry, in base64.
const RemovalsHeader = "Driftdesk-Removals"

// removals are the nodes that a client shows no token. Their certificates stay good for months, so they are kept
// in the user's cache folder, an entry to a line. A client that cannot write there remembers them while it runs.
type removals struct {
	trust *pki.Trust
	path  string

	mu    sync.Mutex // guards nodes
	nodes map[cluster.Node]bool
}

func loadRemovals(trust *pki.Trust) *removals {
	r := &removals{trust: trust, path: CachePath(trust, "removed"), nodes: map[cluster.Node]bool{}}
	r.reload()
	return r
}

// reload takes what the user's other commands have heard.
func (r *removals) reload() {
	kept, _ := os.ReadFile(r.path) // there is none until a node has been removed
	r.take(strings.Fields(string(kept)))
}

// take returns the entries that are true and new.
func (r *removals) take(entries []string) (news []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, text := range entries {
		signed, _ := base64.StdEncoding.DecodeString(text) // what is malformed proves nothing
		if node, proved := roster.ProvesRemoved(r.trust, signed); proved && !r.nodes[node] {
			r.nodes[node], news = true, append(news, text)
		}
	}
	return news
}

func (r *removals) ask(request http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	request.Set(RemovalsHeader, strconv.Itoa(len(r.nodes)))
}

// hear reports whether an answer had news.
func (r *removals) hear(response http.Header) bool {
	news := r.take(response.Values(RemovalsHeader))
	if len(news) > 0 && os.MkdirAll(filepath.Dir(r.path), 0o700) == nil {
		if f, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
			fmt.Fprintf(f, "\n%s\n", strings.Join(news, "\n"))
			f.Close()
		}
	}
	return len(news) > 0
}

func (r *removals) refuse(node cluster.Node) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes[node] {
		return fmt.Errorf("the node there is %s, which has been removed from the cluster", node)
	}
	return nil
}
