package outbound

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// The node's name servers know the site's own names. A guest is told only of those that lead somewhere it may go.

// inside are the ranges in which a site numbers its own machines.
var inside = prefixes("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "169.254.0.0/16", "198.18.0.0/15", "fc00::/7", "fe80::/10")

// hides reports whether an address is such a one, with no port that a guest may reach.
func (s server) hides(ctx context.Context, a netip.Addr) bool {
	if a = a.Unmap(); !within(inside, a) {
		return false
	}
	nodes, err := s.Nodes(ctx)
	return err != nil || !slices.ContainsFunc(s.Allow, func(t config.Target) bool {
		return permit(s.Allow, nodes, netip.AddrPortFrom(a, max(t.Port, 1))) == nil
	})
}

// The layout of a DNS message, from RFC 1035.
const (
	codeAt, questionsAt, answersAt, headerSize = 3, 4, 6, 12

	questionSize, recordSize = 4, 10 // after the name, and before any data

	typeA, typeAAAA, typeForPrivateUse = 1, 28, 0xff00
	noSuchName                         = 3
)

// censor edits an answer. A name that has only hidden addresses does not exist, and nor does the name of one.
// Otherwise each such record becomes a blank one of a type that means nothing. Taking it out would move the names that later ones point to.
func (s server) censor(ctx context.Context, m []byte) []byte {
	if len(m) < headerSize {
		return m
	}
	word := func(at int) int { return int(binary.BigEndian.Uint16(m[at:])) }
	at, hidden, shown := headerSize, false, false
	for range word(questionsAt) {
		labels, end := readName(m, at)
		if at = end + questionSize; at > len(m) {
			return m
		}
		hidden = hidden || s.hides(ctx, reversed(labels))
	}
	records := at
	for i := 0; ; i++ {
		if _, at = readName(m, at); at+recordSize > len(m) {
			break
		}
		kind, data := word(at), m[at+recordSize:min(at+recordSize+word(at+recordSize-2), len(m))]
		if a, ok := netip.AddrFromSlice(data); ok && (kind == typeA || kind == typeAAAA) {
			if answers := i < word(answersAt); s.hides(ctx, a) {
				binary.BigEndian.PutUint16(m[at:], typeForPrivateUse)
				clear(data)
				hidden = hidden || answers && kind == typeA // a name may have an IPv4 address to show besides
			} else {
				shown = shown || answers
			}
		}
		at += recordSize + len(data)
	}
	if !hidden || shown || asksForZone(m) || word(questionsAt) == 0 { // as in a zone's later messages
		return m
	}
	m[codeAt] = m[codeAt]&0xf0 | noSuchName
	clear(m[answersAt:headerSize])
	return m[:records]
}

// readName returns a name's labels up to any pointer, and where it ends, which may be beyond the message.
func readName(m []byte, at int) (labels []string, end int) {
	const pointer = 0xc0
	for ; at < len(m) && m[at] != 0; at += 1 + int(m[at]) {
		if m[at] >= pointer {
			return labels, at + 2
		}
		labels = append(labels, string(m[at+1:min(at+1+int(m[at]), len(m))]))
	}
	return labels, at + 1
}

// reversed returns the address whose name is asked for, if any is.
func reversed(labels []string) (a netip.Addr) {
	slices.Reverse(labels)
	name := strings.ToLower(strings.Join(labels, "."))
	if text, ok := strings.CutPrefix(name, "arpa.in-addr."); ok {
		a, _ = netip.ParseAddr(text)
	} else if text, ok := strings.CutPrefix(name, "arpa.ip6."); ok {
		raw, _ := hex.DecodeString(strings.ReplaceAll(text, ".", ""))
		a, _ = netip.AddrFromSlice(raw)
	}
	return a
}
