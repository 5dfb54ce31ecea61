package resolve

import (
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
)

// Settings are how a machine looks names up.
type Settings struct {
	Servers []netip.AddrPort // in the order in which they are tried
	Search  []string         // domains, for short names
}

// SystemSettings returns this machine's settings as they are now, or none if it has no /etc/resolv.conf.
func SystemSettings() Settings {
	text, _ := os.ReadFile("/etc/resolv.conf")
	return parseSettings(string(text))
}

var domain = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]{1,63}$`)

func parseSettings(resolvConf string) (s Settings) {
	const port, mostDomains = 53, 6
	for line := range strings.Lines(resolvConf) {
		if comment := strings.IndexAny(line, "#;"); comment >= 0 {
			line = line[:comment]
		}
		switch words := strings.Fields(line); {
		case len(words) < 2:
		case words[0] == "nameserver":
			if address, err := netip.ParseAddr(words[1]); err == nil {
				s.Servers = append(s.Servers, netip.AddrPortFrom(address, port))
			}
		case words[0] == "search" || words[0] == "domain": // of which the last counts
			for i := range words {
				words[i] = strings.TrimSuffix(words[i], ".")
			}
			s.Search = slices.DeleteFunc(words[1:], func(word string) bool { return !domain.MatchString(word) })
			s.Search = s.Search[:min(len(s.Search), mostDomains)]
		}
	}
	return s
}
