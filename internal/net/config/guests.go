package config

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

const publicTarget = "public"

// A Target is one entry of guest_allow: "public", an IPv4 address or a range, with or without ":PORT" after it.
type Target struct {
	Public bool
	Range  netip.Prefix // unless it is Public
	Port   uint16       // zero for every port
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) (err error) {
	*t = Target{}
	where, port, hasPort := strings.Cut(strings.TrimSpace(string(text)), ":")
	number, _ := strconv.ParseUint(port, 10, 32)
	if t.Public = where == publicTarget; !t.Public {
		if !strings.Contains(where, "/") {
			where += "/32"
		}
		t.Range, err = netip.ParsePrefix(where)
	}
	if t.Port = uint16(number); err != nil || hasPort && (t.Port == 0 || uint64(t.Port) != number) {
		return fmt.Errorf(`%.60q is none of "public", an IPv4 address and a range, each with or without a port, as in "10.4.0.0/16:443"`, text)
	}
	if t.Range != t.Range.Masked() {
		return fmt.Errorf("%.60q has bits beyond its length: the range is %v, and one address needs no length", text, t.Range.Masked())
	}
	return nil
}

func (t Target) String() string {
	text := publicTarget
	if !t.Public {
		text = t.Range.String()
	}
	if t.Port != 0 {
		text += fmt.Sprint(":", t.Port)
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// NameServers are written as one IP address or a list of them, each with a port unless that is 53.
type NameServers []netip.AddrPort

// UnmarshalTOML implements the decoder's Unmarshaler.
func (n *NameServers) UnmarshalTOML(raw []byte) error {
	var setting struct{ Value any }
	if err := toml.Unmarshal(append([]byte("Value = "), raw...), &setting); err != nil {
		return err
	}
	list, isList := setting.Value.([]any)
	if !isList && setting.Value != "" {
		list = []any{setting.Value}
	}
	*n = nil
	for _, entry := range list {
		server, err := ParseNameServer(fmt.Sprint(entry))
		if err != nil {
			return unstable.NewParserError(raw, "%v", err)
		}
		*n = append(*n, server)
	}
	return nil
}

// ParseNameServer reads one of them.
func ParseNameServer(text string) (netip.AddrPort, error) {
	const usualPort = 53
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(address, usualPort), nil
	}
	server, err := netip.ParseAddrPort(text)
	if err != nil {
		return server, fmt.Errorf("%.60q is not a name server's IP address, with or without a port", text)
	}
	return server, nil
}
