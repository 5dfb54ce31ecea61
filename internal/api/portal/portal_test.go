package portal

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newPortal(t *testing.T, log *strings.Builder) *Portal {
	dir := t.TempDir()
	page := config.Page{Address: "https://desk.example.com", Certificate: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key"), Files: filepath.Join(dir, "page")}
	require.NoError(t, os.MkdirAll(filepath.Join(page.Files, "novnc"), 0o700))
	for _, name := range []string{"index.html", workerFile, clientFile + ".gz", "../key"} {
		require.NoError(t, os.WriteFile(filepath.Join(page.Files, name), []byte(name), 0o600))
	}
	return New(Config{Page: page, Host: "n1.example.com", Log: slog.New(slog.NewTextHandler(log, nil))})
}

func (p *Portal) ask(method, url, from string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, url, nil)
	r.RemoteAddr = from + ":1"
	p.Handler(Cluster{Sources: func() []string { return []string{"wss://*:7401"} }}).ServeHTTP(w, r)
	return w
}

func TestOnlyThePagesFilesAreServedAndAllAreConfined(t *testing.T) {
	p := newPortal(t, new(strings.Builder))
	get := func(path string) *httptest.ResponseRecorder { return p.ask("GET", p.cfg.Address+path, "192.0.2.1") }
	require.Equal(t, "index.html", get("/").Body.String())
	require.Equal(t, pagePolicy, get("/").Header().Get("Content-Security-Policy"))
	require.Equal(t, workerPolicy+"wss://*:7401", get("/page/worker.js").Header().Get("Content-Security-Policy"))
	require.Subset(t, get("/page/client.wasm").Header(), http.Header{"Content-Type": {"application/wasm"}, "Content-Encoding": {"gzip"}})
	for _, path := range []string{"/page/", "/page/novnc", "/page/..%2fkey", "/page/%2e%2e/key", "/console/main.js"} {
		require.Equal(t, http.StatusNotFound, get(path).Code, path)
	}
	require.Equal(t, p.cfg.Address, p.ask("GET", "https://n1.example.com/", "192.0.2.1").Header().Get("Location"))
}

func TestACallerThatFetchesTooMuchHoldsUpOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPortal(t, new(strings.Builder))
		require.NoError(t, os.Truncate(filepath.Join(p.cfg.Files, clientFile+".gz"), burstBytes*0.75))
		fetch := func(from string) int { return p.ask("HEAD", p.cfg.Address+"/page/client.wasm", from).Code }
		require.Equal(t, []int{200, 429, 200}, []int{fetch("192.0.2.1"), fetch("192.0.2.1"), fetch("192.0.2.2")})
		time.Sleep(burstBytes / bytesEachSecond * time.Second)
		require.Equal(t, 200, fetch("192.0.2.1"))
	})
}

func TestACertificateIsReplacedOnlyByAWholeAndGoodOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		p := newPortal(t, &log)
		require.Nil(t, p.Certificate())
		mark, early := "", time.Duration(0)
		save := func(path, kind string, der []byte) {
			require.NoError(t, os.WriteFile(path, append([]byte(mark), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...), 0o600))
			time.Sleep(rereadAfter)
		}
		install := func(life time.Duration, names ...string) (der []byte) {
			before := p.Certificate()
			public, key, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{DNSNames: names, NotBefore: time.Now().Add(early), NotAfter: time.Now().Add(life)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
			require.NoError(t, err)
			save(p.cfg.Certificate, "CERTIFICATE", der)
			require.Equal(t, before, p.Certificate(), "its key has yet to come")
			secret, _ := x509.MarshalPKCS8PrivateKey(key)
			save(p.cfg.Key, "PRIVATE KEY", secret)
			return der
		}
		var good []byte
		for _, mark = range []string{"", "\uFEFF"} { // as Notepad saves
			good = install(time.Hour, "*.example.com")
			require.Equal(t, good, p.Certificate().Leaf.Raw)
		}
		require.NoError(t, Check(p.cfg.Page, p.cfg.Host))
		require.ErrorContains(t, Check(p.cfg.Page, "192.0.2.1"), "must name both")
		bare := p.cfg.Page
		bare.Files = t.TempDir()
		require.ErrorIs(t, Check(bare, p.cfg.Host), os.ErrNotExist)
		install(-time.Hour, "*.example.com")
		install(time.Hour, "desk.example.com")
		early = time.Minute
		next := install(time.Hour, "*.example.com")
		require.Equal(t, good, p.Certificate().Leaf.Raw)
		require.Regexp(t, "(?s)it expired.*not n1.example.com.*not valid until", log.String())
		time.Sleep(early)
		require.Equal(t, next, p.Certificate().Leaf.Raw)
	})
}

func TestAChainIsWholeOnlyAtTheEndOfABlock(t *testing.T) {
	block := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: make([]byte, 100)})
	chain := slices.Repeat(block, 2)
	for n := 1; n <= len(chain); n++ {
		require.Equal(t, n%len(block) != 0 && (n+1)%len(block) != 0, isCut(chain[:n]), "%s", chain[:n])
	}
	require.False(t, isCut([]byte("subject=CN = desk\r\n"+strings.ReplaceAll(string(chain), "\n", "\r\n")+"# the end\r\n")))
	openbug.Shows(t, "half-written-chain-served", func(t openbug.T) { require.True(t, isCut(chain[:len(block)])) })
}
