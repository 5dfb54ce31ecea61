package source

import (
	"bytes"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// sectors is how many parts of a page are compared, to tell a rewrite from a few small writes.
const sectors = 64

// NoteAhead adds to the pages' history that those of a parcel have been copied ahead.
func (s *Source) NoteAhead(p *Parcel) {
	var whole []page.Number
	for i := range p.pages {
		if GoesWhole(&p.pages[i]) {
			whole = append(whole, p.pages[i].Number)
		}
	}
	s.heating.Lock()
	defer s.heating.Unlock()
	for _, n := range whole {
		s.heat[p.volume].SentWhole(n)
	}
}

// GoesWhole reports whether a page is sent with no older version, or differs from that in more than an eighth of its sectors.
func GoesWhole(p *codec.Page) bool {
	if !p.HasContent() || p.Old == nil {
		return p.HasContent()
	}
	const size = page.Size / sectors
	var changed int
	for at := 0; at < page.Size; at += size {
		if !bytes.Equal(p.Content[at:at+size], p.Old[at:at+size]) {
			changed++
		}
	}
	return changed > sectors/8
}
