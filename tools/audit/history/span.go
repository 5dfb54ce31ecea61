package history

import (
	"strings"
	"time"
)

// An Instant is the time since the Unix epoch.
type Instant = time.Duration

// Now returns the present Instant.
func Now() Instant { return At(time.Now()) }

// At converts a time that a node has reported.
func At(t time.Time) Instant { return Instant(t.UnixNano()) }

// Clock prints an Instant as the nodes' logs do.
func Clock(at Instant) string { return time.Unix(0, int64(at)).Format("15:04:05.000") }

// A Span is a stretch of time.
type Span struct{ From, To Instant }

// Since returns the Span that ends now.
func Since(from Instant) Span { return Span{from, Now()} }

// Length is negative for a Span that ends before it begins.
func (s Span) Length() time.Duration { return s.To - s.From }

// Common returns what two spans share. Its length is negative if they do not meet.
func (s Span) Common(t Span) Span { return Span{max(s.From, t.From), min(s.To, t.To)} }

// Meets reports whether two spans share an instant.
func (s Span) Meets(t Span) bool { return s.Common(t).Length() >= 0 }

// Holds reports whether an instant lies in the span.
func (s Span) Holds(at Instant) bool { return s.From <= at && at <= s.To }

// Widen adds a margin at both ends.
func (s Span) Widen(margin time.Duration) Span { return Span{s.From - margin, s.To + margin} }

// Site returns the site of a node that is named SITE/NAME, or of a site.
func Site(place string) string {
	site, _, _ := strings.Cut(place, "/")
	return site
}
