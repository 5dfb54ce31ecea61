package doctor

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

func kernel(_ context.Context, node config.Node) []Finding {
	err := memory.CanTrack()
	if err == nil {
		return []Finding{fine("kernel", "it tracks a desktop's writes")}
	}
	f := Finding{"kernel", Warn, fmt.Sprintf("desktops will take twice the RAM and freeze for longer: %v", err), "run Linux 6.7 or later, with userfaultfd allowed"}
	if node.Tracker == "kernel" {
		f.Level, f.Detail = Fail, fmt.Sprintf("no desktop can start with tracker = \"kernel\": %v", err)
	}
	return []Finding{f}
}

func sockets(context.Context, config.Node) []Finding {
	lacks, err := wan.Lacks()
	if err != nil {
		return []Finding{{wan.LackBBR, Fail, err.Error(), "bring the loopback interface up"}}
	}
	bbr, buffers := fine(wan.LackBBR, "TCP BBR is allowed"), fine(wan.LackBuffers, "UDP buffers are large enough")
	for _, lack := range lacks {
		if lack.Name == wan.LackBBR {
			bbr = Finding{lack.Name, Fail, lack.Harm, lack.Remedy}
		} else {
			buffers = Finding{lack.Name, Warn, lack.Harm, lack.Remedy}
		}
	}
	return []Finding{bbr, buffers}
}

func timekeeping(context.Context, config.Node) []Finding {
	if state, err := unix.Adjtimex(new(unix.Timex)); err != nil || state == unix.TIME_ERROR {
		return []Finding{{"clocks", Warn, "nothing keeps this machine's clock in step", syncClocks}}
	}
	return []Finding{fine("clocks", "this machine's is kept in step")}
}
