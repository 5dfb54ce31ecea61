package policy

import "slices"

// A share is what users may take of one direction of an uplink.
type share struct {
	uses    []int64 // of each user, ascending
	wanted  int64
	reserve int64 // for cutovers and moves
}

// newShare takes the flows that someone waits for, in order of rank, and an empty slice to fill.
//
// Moves keep half of the link if they can use it. Otherwise users who wait would slow the moves that
// end their waiting, and so make more of themselves. The first keeps more if its desktop needs that to converge.
func newShare(flows []*entry, total int64, room []int64) share {
	s := share{uses: room}
	var moves, guaranteed int64
	for _, e := range flows {
		switch e.Class {
		case UserClass:
			s.uses, s.wanted = append(s.uses, e.use()), s.wanted+e.use()
		default:
			if guaranteed == 0 {
				guaranteed = max(total/2, 2*e.Floor)
			}
			// Not its use, or two crowded uplinks could each wait for the other to make room.
			moves = min(moves+e.appetite(), total)
		}
	}
	slices.Sort(s.uses)
	s.reserve = min(moves, guaranteed, total-total/usersPart)
	return s
}

// kept returns what even cutovers leave to users.
func (s share) kept(total int64) int64 { return min(s.wanted, total/usersPart) }

// level returns the rate that no user may pass, for all to fit in room. Those who want less than an equal part leave the rest to the others.
func (s share) level(room int64) (level int64) {
	for i, use := range s.uses {
		if level = room / int64(len(s.uses)-i); use > level {
			break
		}
		room -= use
	}
	return level
}
