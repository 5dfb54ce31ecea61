package resolve

import (
	"encoding/json"
	"fmt"
	"net/netip"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A file is the last good addresses in JSON, which a daemon keeps so that it can restart while the name server is away.
type file struct {
	Version int
	Hosts   map[string][]netip.Addr
}

const fileVersion = 1

// Load takes the addresses that Save wrote, for the names that have none. Each is looked up again at its first use.
func (r *Resolver) Load(fs vfs.FS, path string) error {
	text, err := vfs.ReadFile(fs, path)
	if err != nil {
		return err
	}
	var f file
	if err := json.Unmarshal(text, &f); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if f.Version != fileVersion {
		return fmt.Errorf("%s has version %d, not %d", path, f.Version, fileVersion)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for host, ips := range f.Hosts {
		if n := r.name(host); len(n.ips) == 0 {
			n.ips = missing(ips, []netip.Addr{{}})
		}
	}
	return nil
}

// Save writes every name's addresses, if any have changed since it last did.
func (r *Resolver) Save(fs vfs.FS, path string) error {
	text, err := r.takeChanged()
	if text == nil {
		return err
	}
	if err = vfs.WriteFile(fs, path, text); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.changed = true
	}
	return err
}

func (r *Resolver) takeChanged() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.changed {
		return nil, nil
	}
	r.changed = false
	f := file{fileVersion, map[string][]netip.Addr{}}
	for host, n := range r.names {
		f.Hosts[host] = n.ips
	}
	return json.Marshal(f)
}

// Learn starts lookups for the names, among some HOST:PORTs, that have no address yet. They are then known before an outage, though not yet used.
func (r *Resolver) Learn(addresses ...string) {
	const atOnce = 64
	r.mu.Lock()
	defer r.mu.Unlock()
	pending := 0
	for _, address := range addresses {
		if host := hostName(address); host != "" && len(r.name(host).ips) == 0 && r.refresh(host, refreshEvery) != nil {
			if pending++; pending == atOnce {
				return
			}
		}
	}
}
