package policy

// SnapshotNeed returns what a snapshot that lacks so many bytes at its second site bids against copying ahead.
// It is worth as much as the renewal of an off-site copy: an overdue one if somebody asked for the snapshot.
func SnapshotNeed(bytes int64, asked bool) Need {
	trips := offsiteTrips
	if bytes = max(bytes, InquiryBytes); asked {
		trips = offsiteMostTrips
	}
	return Need{Class: AheadClass, Bytes: bytes, Worth: trips * worthUnit / float64(bytes)}
}
