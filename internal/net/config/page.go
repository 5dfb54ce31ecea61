package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// DefaultPageFiles is where the package puts the users' page.
const DefaultPageFiles = "/usr/share/driftdesk/page"

// A Page is a node's settings for the users' page.
type Page struct {
	Address     string `toml:"address"`         // that users open, the same on every node; once loaded, exactly a browser's Origin
	Certificate string `toml:"certificate"`     // a PEM file, with its chain
	Key         string `toml:"key"`             // likewise
	Files       string `toml:"files,omitempty"` // the folder that packaging/build-page.sh makes
}

func (p *Page) check() error {
	u, err := url.Parse(p.Address)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" || !strings.EqualFold(strings.TrimSuffix(p.Address, "/"), "https://"+u.Host) {
		return fmt.Errorf(`page.address is %.80q, and must be like "https://desk.example.com:7401", with no path`, p.Address)
	}
	if p.Certificate == "" || p.Key == "" {
		return errors.New("page.certificate and page.key are needed: give the PEM files of a certificate that users' browsers trust")
	}
	p.Address, p.Files = "https://"+strings.TrimSuffix(strings.ToLower(u.Host), ":443"), cmp.Or(p.Files, DefaultPageFiles)
	return nil
}
