package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/portal"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// withPage gives the users' page, if the node has one, to each caller that does not ask for the cluster's own certificate.
func (s *server) withPage(settings *tls.Config, next http.Handler) http.Handler {
	if s.Page == nil {
		return next
	}
	own, _ := s.Roster.Contact(s.self)
	host, _, _ := net.SplitHostPort(own.API)
	p := portal.New(portal.Config{Page: *s.Page, Host: host, Log: s.Log})
	page := p.Handler(portal.Cluster{
		Settings: func() config.Client {
			return config.Client{API: s.fleet.Contacts(), Authority: s.Identity.Trust()}
		},
		Sources: s.pageSources,
	})
	clusters := settings.GetCertificate
	settings.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName != pki.ServerName {
			if operators := p.Certificate(); operators != nil {
				return operators, nil
			}
		}
		return clusters(hello)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS.ServerName != pki.ServerName && (r.URL.Path == "/" || strings.HasPrefix(r.URL.Path, "/page/")) {
			page.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (s *server) pageAddress() string {
	if s.Page == nil {
		return ""
	}
	return s.Page.Address
}

// pageSources names nodes by their ports alone, since there may be a thousand, and more join while a page is open.
func (s *server) pageSources() (sources []string) {
	for _, site := range s.Roster.Sites() {
		for _, node := range s.Roster.Nodes(site) {
			contact, _ := s.Roster.Contact(node)
			_, port, _ := net.SplitHostPort(contact.API)
			sources = append(sources, "wss://*:"+port)
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}
