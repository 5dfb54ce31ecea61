package ledger

import "time"

// Certainty says how sure a failover is to have found every acknowledged write.
type Certainty uint8

// The certainties.
const (
	Sure Certainty = iota // its quorum was of listed replicas

	// Trusting means that every replica's machine had restarted, as after a power cut, and that nothing spoke against two of their disks.
	Trusting

	// Doubtful means that two replicas were unlisted for some other reason.
	Doubtful

	// Attested means that two replicas' machines had restarted, and that their disks ended where other nodes last heard of them (D11).
	Attested
)

// noteCertainty records a failover whose quorum was of unlisted replicas (Q1).
func (t *txn) noteCertainty(d *Desktop, c Certainty) {
	switch {
	case !t.Guarded():
	case c == Trusting:
		t.note(Event{Action: "disk.trusted", Subject: d.Name, Detail: "all its replicas' machines had restarted; it has lost writes only if two of their disks were put back"})
	case c == Doubtful:
		d.Doubted = t.now
		t.note(Event{Action: "disk.doubted", Subject: d.Name, Detail: "two of its replicas were damaged, lost, restored or restarted at once, so it may lack acknowledged writes"})
	}
}

// DoubtedSince reports whether the desktop has booted from a disk that may lack writes since it was seen. A date that has yet to come counts for nothing.
func (d *Desktop) DoubtedSince(seen *Seen, now time.Time) bool {
	return seen != nil && !seen.At.IsZero() && d.Doubted.After(seen.At) && d.Doubted.Before(now.Add(dateSlack))
}
