// Package settings keeps the settings that must agree. They are in each site's ledger, so every node has the same, also one that joins later.
//
// A site goes by the first of these that has a value:
//
//  1. the latest order for that site;
//  2. the latest order for the cluster;
//  3. what it has carried over from its nodes' files (files.go);
//  4. the default.
//
// Every site keeps every order, with its operator's warrant, and tells those that lack one (spread.go). The latest is the same
// whichever way they come, so a site that is new, was cut off or has been restored ends up with what the others have.
package settings

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A Source says where a value comes from.
type Source string

// The sources, from the one that counts most.
const (
	SiteOrder    Source = "site"
	ClusterOrder Source = "cluster"
	Files        Source = "files"
	Default      Source = "default"
)

// A Choice is the value that a site's ledger has for a setting.
type Choice struct {
	Source Source
	Text   string              // empty for the Default
	Order  ledger.SettingOrder // if it is one's
}

// Choose returns the one that counts.
func (s Setting) Choose(state *ledger.State) Choice {
	if o := state.Settings.Order(s.Key, state.Site); o.Value != "" {
		return Choice{SiteOrder, s.tidy(o.Value), o}
	}
	if o := state.Settings.Order(s.Key, ""); o.Value != "" {
		return Choice{ClusterOrder, s.tidy(o.Value), o}
	}
	if text := state.Settings.Carried[s.Key]; text != "" {
		return Choice{Source: Files, Text: text}
	}
	return Choice{Source: Default}
}

// tidy returns an operator's text in the form that Text gives. An order keeps it as it was signed.
func (s Setting) tidy(text string) string {
	if a, err := s.With(config.Agreed{}, text); err == nil {
		return s.Text(a)
	}
	return text
}

// resolve returns the settings that a node goes by. Its own count until the ledger has carried them over, and for as long as that is too old to.
func resolve(state *ledger.State, own config.Agreed) config.Agreed {
	for _, s := range All {
		if c := s.Choose(state); c.Source != Default {
			own, _ = s.With(own, c.Text) // which was checked before it was proposed
		}
	}
	return own
}

// A Dissent is a node's file that has another value than its site goes by.
type Dissent struct {
	Node cluster.Node
	Text string

	// Overruled means that the file was already so when an order was given, which its operator therefore meant to replace it.
	Overruled bool
}

// Dissents returns those for a setting, by their nodes' names.
func (s Setting) Dissents(state *ledger.State) (dissents []Dissent) {
	c, files := s.Choose(state), state.NodeFiles()
	for _, node := range slices.Sorted(maps.Keys(files)) {
		if stated, ok := files[node][s.Key]; ok && stated.Value != cmp.Or(c.Text, stated.Value) {
			dissents = append(dissents, Dissent{node, stated.Value, stated.Since < c.Order.Index})
		}
	}
	return dissents
}
