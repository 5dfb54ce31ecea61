package ledger

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Bookmark is the place of an acknowledged write in its disk's lineage. An outside client keeps the latest that it has made or read past,
// since it may be all that remembers the write once a whole site has been put back. The zero Bookmark names none.
type Bookmark struct {
	Branch lineage.ID
	At     store.Position
}

const bookmarkFormat = "%x.%d.%d.%d"

func (b Bookmark) String() string {
	return fmt.Sprintf(bookmarkFormat, b.Branch, uint64(b.At.Term.Epoch), b.At.Term.Index, b.At.Seq)
}

// ParseBookmark reads what String wrote, or takes "" for the zero Bookmark.
func ParseBookmark(text string) (b Bookmark, _ error) {
	if text == "" {
		return b, nil
	}
	if _, err := fmt.Sscanf(text, bookmarkFormat, &b.Branch, &b.At.Term.Epoch, &b.At.Term.Index, &b.At.Seq); err != nil || b.String() != text {
		return Bookmark{}, fmt.Errorf("%.80q is no bookmark that a node has given", text)
	}
	return b, nil
}

// Lacks reports whether a resident's disk is known to have gone on without the write.
func (d *Desktop) Lacks(b Bookmark) bool {
	return b.Branch != 0 && d.Lineage.Judge(b.Branch, b.At) == lineage.Stray
}
