package load

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// selfcheck logs in on the console of a new boot, starts the guest's own check, and logs each line that it prints.
func (d *desktop) selfcheck(ctx context.Context, c *conversation) {
	var shell *smallguest.Shell
	alive := c.exchange(func(*history.Exchange) (err error) {
		if shell, err = smallguest.Login(c); err != nil {
			return err
		}
		return shell.Type("selfcheck")
	})
	for alive && ctx.Err() == nil {
		alive = c.exchange(func(*history.Exchange) error {
			text, err := shell.Line()
			if err == nil {
				d.Log.Add(history.Line{At: history.Now(), Desktop: d.Name, Text: text})
			}
			return err
		})
	}
}
