package policy

// RolloutRepays reports whether a published layer should go before the copies ahead, at a site with so many desktops of its image that come and go.
// Each that installs it would otherwise send the same bytes again, and the layer must be there before they do.
func RolloutRepays(travellers int) bool { return travellers >= repayingTravellers }

// RolloutNeed returns what a layer asks of the link, if nobody waits for it.
func RolloutNeed(bytes int64, repays bool) Need {
	if !repays {
		return Need{Class: AheadClass, Bytes: bytes, Spare: true}
	}
	return Need{Class: AheadClass, Bytes: bytes, Worth: rolloutWorth}
}
