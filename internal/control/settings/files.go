package settings

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// Each node tells the ledger what its file sets, and the leader carries over the value that most of those files have.
// A file that lacks a key has no say, and the value stays once no file has it. So a site keeps its settings while its nodes are replaced.

// settleFor is the time for all nodes to report, as they do together when their ledger is upgraded.
const settleFor = time.Second

func (k *Keeper) report() {
	state := k.node.State()
	same := maps.EqualFunc(state.Settings.Files[k.node.Self.Node], k.cfg.Stated, func(known ledger.Stated, text string) bool { return known.Value == text })
	if !same && !k.reporting && state.Version >= ledger.Version6 {
		k.reporting = true
		k.node.Propose(ledger.NoteNodeFile{Values: k.cfg.Stated}, func(error) { k.reporting = false })
	}
}

// carry runs at every node, and goes on looking for as long as there is something to carry, since the leader may change.
func (k *Keeper) carry() {
	state := k.node.State()
	if len(state.Settings.Files) == 0 {
		return
	}
	files, nodes := state.NodeFiles(), k.node.Roster.Nodes(k.node.Site())
	for _, s := range All {
		votes := map[string][]cluster.Node{}
		for node, file := range files {
			if stated, ok := file[s.Key]; ok {
				votes[stated.Value] = append(votes[stated.Value], node)
			}
		}
		text := s.elect(votes, state.Settings.Carried[s.Key])
		if text == state.Settings.Carried[s.Key] {
			continue
		}
		k.carrying.In(settleFor / 4)
		if k.node.Leading() && (len(votes[text]) >= len(nodes) || k.node.Now().Sub(k.changed) >= settleFor) {
			port.ProposeOnce(k.node, ledger.CarrySetting{Key: s.Key, Value: text, Detail: s.describe(text, votes, nodes)}, nil)
		}
	}
}

// elect returns the value of most files. Between equals it takes the one that loses least, then the present one, and then the first node's.
func (s Setting) elect(votes map[string][]cluster.Node, present string) string {
	if len(votes) == 0 {
		return present
	}
	safer := func(a, b string) int {
		if s.safer == nil {
			return 0
		}
		first, _ := s.With(config.Agreed{}, a) // each is a node's own Text
		second, _ := s.With(config.Agreed{}, b)
		return s.safer(first, second)
	}
	stays := map[string]int{present: 1}
	return slices.MaxFunc(slices.Collect(maps.Keys(votes)), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(votes[a]), len(votes[b])), safer(a, b), stays[a]-stays[b], cmp.Compare(slices.Min(votes[b]), slices.Min(votes[a])))
	})
}

// describe names the nodes whose files differ from the value that is carried over.
func (s Setting) describe(text string, votes map[string][]cluster.Node, nodes []cluster.Node) string {
	parts := []string{fmt.Sprintf("%s = %.200s", s.Key, text)}
	for _, other := range slices.Sorted(maps.Keys(votes)) {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return slices.Contains(votes[other], n) })
		if other != text {
			parts = append(parts, fmt.Sprintf("it is %.200s on %s", other, prose.Enumerate(slices.Sorted(slices.Values(votes[other])))))
		}
	}
	if len(nodes) > 0 {
		parts = append(parts, "it is not set on "+prose.Enumerate(nodes))
	}
	return strings.Join(parts, "; ")
}
