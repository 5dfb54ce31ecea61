// Package portal serves the users' page: its files, under the operator's certificate.
//
// It knows no user. The page runs a client of its own, which shows its credential inside the WebSockets that it opens.
// No cookie is used, so there is nothing that a browser would add to another site's request.
package portal

import (
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	// The page itself connects to nothing, and parses no string as markup. noVNC makes the pointer's picture a data URL.
	pagePolicy = "default-src 'none'; script-src 'self'; worker-src 'self'; style-src 'self'; img-src 'self' data:; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker"

	// Its worker has no document. What it may connect to is added.
	workerPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' "

	workerFile, clientFile = "worker.js", "client.wasm"

	// One address may fetch the page some twenty times at once, and then so many bytes a second. A request counts as leastBytes at least.
	burstBytes, bytesEachSecond, leastBytes = 128 << 20, 1 << 20, 4 << 10
	callersKept                             = 16 << 10
)

// Config is what a Portal needs.
type Config struct {
	config.Page
	Log *slog.Logger

	// Host is the name or IP address at which clients reach this node itself.
	Host string
}

// A Cluster tells the page about itself.
type Cluster struct {
	Settings func() config.Client // with no token
	Sources  func() []string      // that the worker connects to, as in a content policy
}

// A Portal is one node's. It is safe for concurrent use.
type Portal struct {
	cfg         Config
	files       fs.FS
	certificate certificate

	mu      sync.Mutex // makes a look at callers and an addition one step
	callers *lru.Cache[string, *rate.Limiter]
}

// New logs what keeps the page from working. None of that stops a node, and all can be mended while it runs.
func New(cfg Config) *Portal {
	p := prepare(cfg)
	p.certificate.current(time.Now())
	if err := p.checkFiles(); err != nil {
		cfg.Log.Error("the users' page lacks its files: install the package, or run packaging/build-page.sh", "error", err)
	}
	return p
}

// Check says what would keep the page from working at the node with this API host, if anything would.
func Check(page config.Page, host string) error {
	p := prepare(Config{Page: page, Host: host})
	found, err := p.certificate.load()
	if err == nil {
		err = p.certificate.judge(&found, time.Now())
	}
	if err != nil {
		return fmt.Errorf("the certificate will not do: %w", err)
	}
	return p.checkFiles()
}

func (p *Portal) checkFiles() error {
	if _, err := fs.Stat(p.files, clientFile+".gz"); err != nil {
		return fmt.Errorf("look for the page in %s: %w", p.cfg.Files, err)
	}
	return nil
}

func prepare(cfg Config) *Portal {
	address, _ := url.Parse(cfg.Address) // the settings have been checked
	p := &Portal{cfg: cfg, files: os.DirFS(cfg.Files)}
	p.certificate = certificate{cfg: cfg, hosts: []string{address.Hostname(), cfg.Host}}
	p.callers, _ = lru.New[string, *rate.Limiter](callersKept) // fails only for a size below one
	return p
}

// Handler serves the page at / and its files under /page/.
func (p *Portal) Handler(c Cluster) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		if !strings.EqualFold("https://"+r.Host, p.cfg.Address) {
			http.Redirect(w, r, p.cfg.Address, http.StatusFound)
			return
		}
		p.serveFile(w, r, "index.html")
	})
	mux.HandleFunc("GET /page/cluster.toml", func(w http.ResponseWriter, _ *http.Request) {
		_ = toml.NewEncoder(w).Encode(c.Settings()) // fails only if the caller has gone
	})
	mux.HandleFunc("GET /page/"+workerFile, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", workerPolicy+strings.Join(c.Sources(), " "))
		w.Header().Set("Cache-Control", "no-store") // or a browser would keep the policy too
		p.serveFile(w, r, workerFile)
	})
	mux.HandleFunc("GET /page/{file...}", func(w http.ResponseWriter, r *http.Request) { p.serveFile(w, r, r.PathValue("file")) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if confine(w.Header()); p.charge(w, r, leastBytes) {
			mux.ServeHTTP(w, r)
		}
	})
}

func (p *Portal) serveFile(w http.ResponseWriter, r *http.Request, name string) {
	stored := name
	if name == clientFile {
		stored += ".gz"
	}
	info, err := fs.Stat(p.files, stored)
	var file fs.File
	if err == nil && info.Mode().IsRegular() {
		file, _ = p.files.Open(stored) // one that cannot be read is missing
	}
	if file == nil {
		http.Error(w, "This node lacks that file of the users' page.", http.StatusNotFound)
		return
	}
	defer file.Close()
	version := fmt.Sprintf(`"%x-%x"`, info.ModTime().Unix(), info.Size())
	if r.Header.Get("If-None-Match") != version && !p.charge(w, r, int(info.Size())) {
		return
	}
	if w.Header().Set("ETag", version); stored != name {
		w.Header().Set("Content-Encoding", "gzip") // which every browser takes
	}
	http.ServeContent(w, r, path.Base(name), time.Time{}, file.(io.ReadSeeker))
}

// charge reports whether the caller may be sent so much more, and otherwise answers it. The site's uplink pays for the page.
func (p *Portal) charge(w http.ResponseWriter, r *http.Request, bytes int) bool {
	caller := places.Neighbourhood(r.RemoteAddr)
	p.mu.Lock()
	allowance, known := p.callers.Get(caller)
	if !known {
		allowance = rate.NewLimiter(bytesEachSecond, burstBytes)
		p.callers.Add(caller, allowance)
	}
	p.mu.Unlock()
	if allowance.AllowN(time.Now(), bytes) {
		return true
	}
	w.Header().Set("Retry-After", "10")
	http.Error(w, "Your network has loaded this page too often. Try again in ten seconds.", http.StatusTooManyRequests)
	return false
}

func confine(h http.Header) {
	h.Set("Content-Security-Policy", pagePolicy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Embedder-Policy", "require-corp") // which also gives the client a finer clock
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Strict-Transport-Security", "max-age=15552000")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-cache")
}
