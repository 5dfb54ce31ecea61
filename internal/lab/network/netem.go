package network

import (
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/network/shaper"
)

// timerSlack is how late the kernel's timer may be before a link loses some of its rate.
const timerSlack = 500 * time.Microsecond

// netem shapes in the kernel, through the tc program. It is coarser than package
// shaper: its draws ignore the seed, its loss bursts end only by count, a lost packet
// takes no room on the link, and other tenants just lower the rate.
type netem struct{ network *Network }

func (netem) name() string { return "netem" }

func (k netem) available() bool {
	return k.tc("qdisc add dev lo root netem\nqdisc del dev lo root\n") == nil
}

func (k netem) apply(links []Conditions) error {
	return k.onUplinks(func(up, down string, site int) string {
		return qdiscs(up, links[site]) + qdiscs(down, links[site].Down())
	})
}

func (k netem) lift() error {
	return k.onUplinks(func(up, down string, _ int) string {
		return "qdisc del dev " + up + " root\nqdisc del dev " + down + " root\n"
	})
}

// qdiscs returns the commands that shape what a device sends, with three qdiscs in a row. The first
// only splits offloaded segments, which netem would lose whole. Netem loses and delays, and has a
// rate only so that jitter does not reorder. The last is the link's rate and queue: netem's own limit
// counts packets, its delay line's too, and so would drop small ones on a link that is far from full.
func qdiscs(device string, l Conditions) string {
	const frame = shaper.MTU + ethernetHeader
	rate := (l.Mbit - l.OtherMbit) * 1e6 / 8 * frame / shaper.MTU // bytes a second
	burst := frame + rate*timerSlack.Seconds()
	loss := fmt.Sprintf("random %f%%", l.LossPercent)
	if l.LossBurst > 1 && l.LossPercent > 0 {
		recovery := 100 / l.LossBurst
		loss = fmt.Sprintf("gemodel %f%% %f%%", min(100, recovery*l.LossPercent/(100-l.LossPercent)), recovery)
	}
	replace := "qdisc replace dev " + device
	return replace + " root handle 1: tbf rate 40gbit burst 3000 limit 3000\n" +
		replace + fmt.Sprintf(" parent 1:1 handle 2: netem limit 1000000 rate 40gbit delay %dus %dus loss %s\n", l.Delay.Microseconds(), l.Jitter.Microseconds(), loss) +
		replace + fmt.Sprintf(" parent 2:1 handle 3: tbf rate %.0fbps burst %.0f limit %.0f\n", rate, burst, frame+rate*l.Queue.Seconds())
}

func (k netem) onUplinks(commands func(up, down string, site int) string) error {
	var script strings.Builder
	for i, s := range k.network.sites {
		script.WriteString(commands(s.device("up"), s.device("down"), i))
	}
	return k.tc(script.String())
}

func (k netem) tc(script string) error {
	return k.network.fabric.do(func() error {
		cmd := exec.Command("tc", "-batch", "-")
		cmd.Stdin = strings.NewReader(script)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("tc: %w: %s", err, output)
		}
		return nil
	})
}

func (k netem) stats() (shaper.Stats, error) {
	traffic, err := k.network.forwarded()
	return shaper.Stats{Traffic: traffic}, err
}

func (netem) close() error { return nil }
