package snapshots

// SetSchedule changes the one that the node goes by, from the present period on.
func (s *Shelf) SetSchedule(schedule Schedule) {
	if schedule == s.cfg.Schedule {
		return
	}
	s.cfg.Schedule = schedule
	state := s.node.State()
	for _, name := range state.Names() {
		if c := s.curators[name]; c != nil {
			c.slot, _ = schedule.slot(c.ID, s.node.Loop.Wall())
			c.slot--
			c.stir(s.spread())
		}
		s.FollowDesktop(state.Desktop(name))
	}
}
