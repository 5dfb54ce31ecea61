package portal

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"os"
	"sync"
	"time"
)

// rereadAfter is how soon a handshake meets files that have been replaced.
const rereadAfter = time.Second

// A certificate is the latest good one that the operator's files have held. So they may be replaced one after the other.
type certificate struct {
	cfg   Config
	hosts []string // that it must name

	mu      sync.Mutex // guards the rest
	read    time.Time
	inUse   *tls.Certificate
	sound   bool   // is that one
	trouble string // as last logged
}

// Certificate returns the one for browsers, or nil if the files have never held any.
func (p *Portal) Certificate() *tls.Certificate { return p.certificate.current(time.Now()) }

func (c *certificate) current(now time.Time) *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.read) < rereadAfter {
		return c.inUse
	}
	c.read = now
	found, err := c.load()
	if err == nil {
		if err = c.judge(&found, now); err == nil || !c.sound { // a browser's complaint about it says more than a failed handshake
			c.inUse, c.sound = &found, err == nil
		}
	}
	if trouble := fmt.Sprint(err); trouble != c.trouble {
		if c.trouble = trouble; err != nil {
			c.cfg.Log.Error("the certificate of the users' page will not do", "file", c.cfg.Certificate, "error", err, "using_earlier", c.sound)
		}
	}
	return c.inUse
}

func (c *certificate) load() (tls.Certificate, error) {
	var texts [2][]byte
	for i, path := range []string{c.cfg.Certificate, c.cfg.Key} {
		text, err := os.ReadFile(path)
		if err != nil {
			return tls.Certificate{}, err
		}
		texts[i] = bytes.ReplaceAll(text, []byte("\uFEFF"), nil) // a chain may be several files joined, each with its mark
		if isCut(texts[i]) {
			return tls.Certificate{}, fmt.Errorf("%s has a block that is cut short or damaged", path)
		}
	}
	return tls.X509KeyPair(texts[0], texts[1])
}

func (c *certificate) judge(found *tls.Certificate, now time.Time) error {
	if now.After(found.Leaf.NotAfter) {
		return fmt.Errorf("it expired on %s", found.Leaf.NotAfter.Format(time.DateOnly))
	}
	if now.Before(found.Leaf.NotBefore) {
		return fmt.Errorf("it is not valid until %s", found.Leaf.NotBefore.Format(time.RFC3339))
	}
	for _, host := range c.hosts {
		if err := found.Leaf.VerifyHostname(host); err != nil {
			return fmt.Errorf("it must name both the page's host and this node's: %w", err)
		}
	}
	return nil
}

// isCut reports whether a PEM file begins a block that cannot be read. The standard library passes over those, and so over the rest of a chain.
func isCut(text []byte) bool {
	begin := []byte("-----BEGIN")
	unread := bytes.Count(text, begin)
	block, rest := pem.Decode(text)
	for ; block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	rest = bytes.TrimSpace(rest)
	return unread > 0 || len(rest) > 0 && bytes.HasPrefix(begin, rest)
}
