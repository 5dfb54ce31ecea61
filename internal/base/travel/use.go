package travel

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// KeptUses is four or five weeks of a commuter's.
const KeptUses = 48

// A Use is a stretch in which a desktop's user was at a site and wanted it, wherever the desktop was.
// A connection is one from its start to its end, and a request for a move is one of no length, whether or not it arrives.
type Use struct {
	_           struct{} `cbor:",toarray"`
	Site        cluster.Site
	From, Until Millis
}

// Millis is a time in milliseconds since the Unix epoch. It is stored in under a third of the room that a time.Time takes.
type Millis int64

// Time converts it.
func (m Millis) Time() time.Time { return time.UnixMilli(int64(m)) }

// UseOf returns the use of a site between two times.
func UseOf(site cluster.Site, from, until time.Time) Use {
	return Use{Site: site, From: Millis(from.UnixMilli()), Until: Millis(max(from.UnixMilli(), until.UnixMilli()))}
}

// WithUse returns the latest uses, in the order in which they began. It does not change the given ones.
//
// A use is joined to its neighbours at the same site, if they are at most gap apart. So a connection is noted as it starts
// and again as it ends, and one that keeps breaking does not push the weeks before it out.
func WithUse(uses []Use, u Use, gap time.Duration) []Use {
	i := len(uses)
	for i > 0 && uses[i-1].From > u.From {
		i--
	}
	joined := make([]Use, 0, len(uses)+1)
	for _, next := range slices.Concat(uses[:i], []Use{u}, uses[i:]) {
		if last := len(joined) - 1; last >= 0 && joined[last].Site == next.Site && next.From-joined[last].Until <= Millis(gap.Milliseconds()) {
			joined[last].Until = max(joined[last].Until, next.Until)
		} else {
			joined = append(joined, next)
		}
	}
	return joined[max(len(joined)-KeptUses, 0):]
}
