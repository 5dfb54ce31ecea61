package ledger

// keptFor returns the name that the desktop keeps, as far as the site has heard.
func (d *Desktop) keptFor() string {
	switch h := &d.HandedOver.Handover; {
	case d.InUse() && !d.Lapsed:
		return d.User
	case d.Presence == Away && !h.Lapsed && h.ID == d.Spec.ID && d.Trashed < d.Epoch:
		return h.User
	}
	return ""
}

// followKeeping keeps LostBeforeLapse, which only nodes of protocol version 5 read.
func (t *txn) followKeeping(old, d *Desktop) {
	moved := old.Presence != d.Presence && d.Presence != Deleted
	if t.Version != Version5 || len(t.LostSites) == 0 || moved || t.LostSites[old.Site] {
		return
	}
	if user := old.keptFor(); user != "" && d.keptFor() != user {
		t.LostBeforeLapse = with(t.LostBeforeLapse, user, t.Lost())
	}
}
