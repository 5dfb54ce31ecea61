package day

import (
	"fmt"
	"os"
	"slices"

	"github.com/driftdesk/driftdesk/internal/policy"
)

var diag = policy.Knob("DIAG", 0) > 0

var nowhere = &site{}

type diagRow struct {
	n                                  int
	early, floor, ahead, move, lacked, sessions float64
}

var diagRows = map[string]*diagRow{}

func (d *desktop) diagFloor() float64 {
	d.state.advance(d.world.now)
	b, _ := d.state.lack(d.state.copyAt(nowhere, d.whole), nil)
	return b
}

func (d *desktop) diagReset() {
	d.state.copies = slices.DeleteFunc(d.state.copies, func(r *replica) bool { return r.site == nowhere })
	d.state.copyAt(nowhere, 0)
	d.sessions = 0
}

func diagPrint() {
	var keys []string
	for k := range diagRows {
		keys = append(keys, k)
	}
	slices.Sort(keys)
	for _, k := range keys {
		r := diagRows[k]
		fmt.Fprintf(os.Stderr, "%-28s n %4d floor %7.0f ahead %7.0f lacked %7.0f waste %6.0f move %7.0f sessions each %.0f early %.0f\n", k, r.n, r.floor/1e6, r.ahead/1e6, r.lacked/1e6, (r.ahead+r.lacked-r.floor)/1e6, r.move/1e6, r.sessions/float64(r.n), r.early/1e6)
	}
}
