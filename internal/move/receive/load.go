package receive

import (
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

func (in *intake) load() {
	if in.loader != nil || in.hello.Stopped {
		return
	}
	in.standby.Hurry(true)
	in.counted = true
	in.inbound.Add(1)
	if in.loader = in.preloads.Take(in.name, in.hello.Spec); in.loader == nil {
		in.loader = preload.NewLoader(in.Config, in.name, in.hello.Spec, in.standby)
	}
}

// finishLoad runs between steps, so the standby is still.
func (in *intake) finishLoad() error {
	if err := in.loader.Finish(in.standby); err != nil {
		return err
	}
	return in.write(protocol.Loaded{})
}
