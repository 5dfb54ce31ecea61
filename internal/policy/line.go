package policy

const (
	// fastLine is about what four cores put out with the quickest zstd, from a real desktop's pages.
	fastLine = 256 << 20

	// mostLANRate is the most that a forecast counts on inside a site. Beyond that, the work on each page is what takes the time.
	mostLANRate = 4 * LANRate

	// LeastTimed is the smallest write that says much of the rate.
	LeastTimed = 64 << 10

	linePart   = 8 // of the estimate, that each write replaces
	fastUnsent = 2 << 20
)

// A Line is what a flow's connection has really carried, whatever the link is said to. The zero value has seen nothing.
type Line struct {
	perByte float64 // seconds; an average of times errs on the slow side
}

// Delivers takes the rate at which the kernel last saw bytes delivered, after a write.
func (l *Line) Delivers(rate int64) {
	switch {
	case rate <= 0:
	case l.perByte == 0:
		l.perByte = 1 / float64(rate)
	default:
		l.perByte += (1/float64(rate) - l.perByte) / linePart
	}
}

// Rate returns the estimate, or zero if there is none.
func (l Line) Rate() int64 {
	if l.perByte == 0 {
		return 0
	}
	return int64(1 / l.perByte)
}

// Fast reports whether the line has shown that it outruns zstd.
func (l Line) Fast() bool { return l.Rate() >= fastLine }

// Slow reports whether it has shown that it does not.
func (l Line) Slow() bool { return l.perByte != 0 && !l.Fast() }

// Unsent returns how many bytes the kernel should hold for the line, or zero for as few as it can. A fast one would wait for each wake-up of its writer.
func (l Line) Unsent() int {
	if l.Fast() {
		return fastUnsent
	}
	return 0
}

// InsideSite returns the standing of a flow between two nodes of a site, which needs no grant.
func (l Line) InsideSite() Status {
	rate := min(max(l.Rate(), LANRate), mostLANRate)
	return Status{Known: true, Rate: rate, Capacity: rate, Ceiling: rate}
}

// MayOutrun reports whether a link could be faster than zstd. Inside a site any could, but for a port that is known to be slow.
func MayOutrun(capacity int64, insideSite bool) bool {
	return capacity >= fastLine || insideSite && capacity >= LANRate
}

// Outruns reports whether the line would have to wait for zstd, with so many encoded bytes waiting for it.
// Pages then go as they are stored, which takes more bytes and a small part of the time.
//
// A line that seems slow may only have been given too little. So it gets stored pages whenever it runs short, and shows more if it can.
func (l Line) Outruns(backlog int64) bool {
	return l.Fast() || backlog <= carried(l.Rate(), batchTime)
}
