package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Privacy reports whether the site knows a layer as one user's imported disk, and whether as part of an image for all. One file may be both.
func (s *State) Privacy(layer page.Hash) (private, public bool) {
	weigh := func(layers []page.Hash, privateTop bool) {
		if i := slices.Index(layers, layer); i >= 0 && privateTop && i == len(layers)-1 {
			private = true
		} else if i >= 0 {
			public = true
		}
	}
	for _, image := range s.Images {
		weigh(image.Layers, image.Private)
	}
	for _, w := range s.Withdrawals {
		weigh(w.Image.Layers, w.Image.Private)
	}
	for _, d := range s.Desktops {
		weigh(d.Spec.Layers, d.Spec.Private)
	}
	for _, claim := range s.Claims {
		weigh(claim.Layers, claim.Private)
	}
	uploaded := slices.ContainsFunc(s.Uploads, func(u Upload) bool { return u.Layer == layer })
	return private || uploaded || slices.Contains(s.ErasedLayers, layer), public || slices.Contains(s.ReplacedLayers, layer)
}
