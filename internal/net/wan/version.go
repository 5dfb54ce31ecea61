package wan

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Version is the version of the protocol between nodes. A release also speaks the version before its own,
// so two nodes work together if theirs differ by at most one. What a version adds may be sent only
// where [Conn.Version] or [Transport.Agreed] has reached it.
const Version = 7

const (
	// A connection's ALPN name is "driftdesk/VERSION/PURPOSE", so agreeing on both takes no round trip beyond TLS's own.
	protocolPrefix = "driftdesk/"

	// noAgreement is every node's last choice. On it each end sends its version in one byte, so both can say what is wrong.
	noAgreement = protocolPrefix + "no-agreement"

	// refusalMemory is how long a node counts as incompatible without being heard again.
	refusalMemory = time.Minute
)

// ErrVersion means that two nodes' releases are too far apart.
var ErrVersion = errors.New("nodes work together only if their protocol versions differ by at most one, so upgrade the older, a release at a time")

func (t *Transport) oldest() int { return max(t.version-1, 1) }

// protocols returns the ALPN names for some purposes, best first.
func (t *Transport) protocols(purposes ...string) (names []string) {
	for version := t.version; version >= t.oldest(); version-- {
		for _, purpose := range purposes {
			names = append(names, fmt.Sprintf("%s%d/%s", protocolPrefix, version, purpose))
		}
	}
	return append(names, noAgreement)
}

// agree returns the purpose of a connection that has shaken hands, or closes it and says why it has none.
func (t *Transport) agree(ctx context.Context, conn *Conn, state tls.ConnectionState) (purpose string, err error) {
	if version, purpose, ok := strings.Cut(strings.TrimPrefix(state.NegotiatedProtocol, protocolPrefix), "/"); ok {
		conn.version, err = strconv.Atoi(version) // one of this node's own names
		return purpose, err
	}
	defer conn.Close()
	if state.NegotiatedProtocol != noAgreement {
		return "", errors.New("the other end named no protocol")
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	theirs := make([]byte, 1)
	if _, err = conn.Write([]byte{byte(t.version)}); err == nil {
		_, err = io.ReadFull(conn, theirs)
	}
	if err != nil {
		return "", fmt.Errorf("the two ends have no protocol in common: %w", err)
	}
	p, err := t.peer(pki.Peer(state))
	if err == nil {
		err = t.heard(p, int(theirs[0]))
	}
	if err == nil {
		err = errors.New("the node that was dialled has no such service")
	}
	return "", err
}

// heard records the version that a peer has proved to speak, and says whether that is too far off.
func (t *Transport) heard(p *peer, version int) error {
	if p.version.Store(int32(version)); Compatible(t.version, version) {
		return nil
	}
	p.refused.Store(int64(clock.Now()))
	return fmt.Errorf("%s speaks protocol version %d, and %s speaks %d: %w", p.Node, version, t.self, t.version, ErrVersion)
}

// Compatible reports whether nodes of two versions work together.
func Compatible(a, b int) bool { return min(a, b) >= 1 && max(a-b, b-a) <= 1 }

// Version returns the newest version that both ends speak.
func (c *Conn) Version() int { return c.version }

// Speaks returns the version that a node was last heard to speak, or zero.
func (t *Transport) Speaks(node cluster.Node) int {
	if node == t.self {
		return t.version
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[node]; p != nil {
		return int(p.version.Load())
	}
	return 0
}

// Agreed returns the version in which to send a node messages. Until it has been heard, that is the oldest that this node speaks.
func (t *Transport) Agreed(node cluster.Node) int {
	return min(max(t.Speaks(node), t.oldest()), t.version)
}

// Incompatible returns the nodes that have lately been refused for their version, sorted.
func (t *Transport) Incompatible() (nodes []cluster.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for node, p := range t.peers {
		if at := clock.Time(p.refused.Load()); at != 0 && clock.Now().Sub(at) < refusalMemory && !Compatible(t.version, int(p.version.Load())) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
