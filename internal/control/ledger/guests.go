package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// GuestsSince is the version from which nodes say which kinds of guest they cannot run. Until one has, it counts as able to run all.
const GuestsSince = 2

// ErrCannotRun refuses a desktop that no node of the site could boot.
var ErrCannotRun = errors.New("has no node that can run the desktop")

// SetUnable is a node's word on which kinds of guest it cannot run, and why. Since Version6, "KIND KEY" stands for those of a kind whose Args set a key.
type SetUnable struct{ Guests map[string]string }

func (SetUnable) needs() int { return GuestsSince }

func (c SetUnable) apply(t *txn) error {
	n := t.Nodes[t.by.Node]
	n.Unable = c.Guests
	t.Nodes[t.by.Node] = n
	t.touch(t.by.Node, func(*Desktop) {}) // for their heirs, and for those that wait for a node
	return nil
}

// CanRun reports whether a node can run a desktop's kind of guest, and store its layers.
func (s *State) CanRun(node cluster.Node, spec Spec) bool {
	_, unable := s.unable(node, spec)
	return !unable && s.CanStore(node, spec)
}

func (s *State) unable(node cluster.Node, spec Spec) (why string, unable bool) {
	reasons := s.Nodes[node].Unable
	if why, unable = reasons[spec.Guest]; unable || len(reasons) == 0 || s.Version < Version6 {
		return why, unable
	}
	for line := range strings.Lines(spec.Args) {
		if s.Version >= Version7 && line == "firmware = 'bios'\n" { // which 9656ac03 wrote for its clones, and is the same as no key
			continue
		}
		key, _, _ := strings.Cut(line, "=")
		if why, unable = reasons[spec.Guest+" "+strings.TrimSpace(key)]; unable {
			break
		}
	}
	return why, unable
}

// Inability says why a node cannot run a desktop.
func (s *State) Inability(node cluster.Node, spec Spec) string {
	if !s.CanStore(node, spec) {
		return "the disk has no room for the image's layers, or fails to write them"
	}
	why, _ := s.unable(node, spec)
	return why
}

// CanBoot reports whether a node could boot the desktop now, with the memory that it keeps for failovers if need be.
// One that has failed to counts only if no other could.
func (s *State) CanBoot(node cluster.Node, d *Desktop) bool {
	return s.hasMeans(node, d) && (!slices.Contains(d.Unbootable, node) || !s.BootsElsewhere(d, d.Unbootable...))
}

func (s *State) hasMeans(node cluster.Node, d *Desktop) bool {
	if d.memory() == 0 {
		return s.Free(node) >= 0 && s.CanStore(node, d.Spec)
	}
	return s.Free(node) >= d.memory() && s.CanRun(node, d.Spec)
}

// Able returns the nodes that are up and can run a desktop.
func (s *State) Able(spec Spec) []cluster.Node { return s.able(s.upNodes(s.byMemory), spec) }

func (s *State) able(nodes []cluster.Node, spec Spec) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !s.CanRun(n, spec) })
}

// ableIfAny is able, but returns all the nodes if none is. A site can still store a desktop that it cannot run.
func (s *State) ableIfAny(nodes []cluster.Node, spec Spec) []cluster.Node {
	if able := s.able(nodes, spec); len(able) > 0 {
		return able
	}
	return nodes
}

func (s *State) errCannotRun(node cluster.Node, spec Spec) error {
	return fmt.Errorf("site %s %w: at %s, %s", s.Site, ErrCannotRun, node, s.Inability(node, spec))
}
