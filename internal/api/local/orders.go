package local

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// Order wraps a command with the event that says who asked for it. A user's subject is always their desktop.
func (l *Ledger) Order(ctx context.Context, c ledger.Command, subject string) ledger.Order {
	e := describeOrder(c)
	by := auth.CallerOf(ctx)
	if e.Subject, e.By.Name = subject, by.Name; by.IsUser() {
		e.By = ledger.Actor{Name: l.Site.Record(subject).User, User: true}
		e.Detail += ", with token " + by.ID.String()
	}
	return ledger.Order{Command: c, Event: e}
}

var camelWord = regexp.MustCompile(`[A-Z][^A-Z]*`)

// describeOrder names any command. The ledger takes two orders with the same words for repeats.
// One that has no words of its own here goes by its type: ScrubLayer is layer.scrub.
func describeOrder(c ledger.Command) ledger.Event {
	event := func(action, detail string) ledger.Event { return ledger.Event{Action: action, Detail: detail} }
	switch c := c.(type) {
	case ledger.Create:
		return event("desktop.create", "from image "+c.Spec.Image)
	case ledger.SetPower:
		return event(prose.Either(c.On, "desktop.start", "desktop.stop"), "")
	case ledger.SetHardware:
		return event("desktop.set", describeHardware(c))
	case ledger.Wake:
		return event("desktop.start", "after it had powered off")
	case ledger.PowerCycle:
		return event("desktop.restart", "")
	case ledger.Rouse:
		return event("desktop.start", "to wake it")
	case ledger.Sleep:
		return event("desktop.sleep", "")
	case ledger.StayAwake:
		return event("desktop.stay-awake", prose.Either(c.For == 0, "no longer", fmt.Sprint("for ", c.For)))
	case ledger.SetSleepAfter:
		return event("desktop.set", prose.Either(c.After == 0, "never to sleep by itself", fmt.Sprint("to sleep after ", c.After)))
	case ledger.RollBack:
		return event("desktop.rollback", "to "+c.ToName)
	case ledger.MarkTake:
		return event("snapshot.take", c.Snapshot)
	case ledger.MarkDiscard:
		return event("snapshot.delete", c.Snapshot)
	case ledger.MarkAwake:
		return event("desktop.start", "")
	case ledger.Trash:
		return event("desktop.delete", fmt.Sprint("to be kept for ", c.For))
	case ledger.Undelete:
		return event("desktop.restore", "")
	case ledger.Delete:
		return event("desktop.erase", "")
	case ledger.Confirm:
		return event("site.confirm", prose.Either(c.Restored, "it was restored", "it was not restored"))
	case ledger.Choose:
		return event("desktop.choose", "the copy at site "+string(c.Site))
	case ledger.SetUser:
		return event("desktop.assign", "to "+cmp.Or(c.User, "nobody"))
	case ledger.SetPin:
		return event(prose.Either(c.Pinned, "desktop.pin", "desktop.unpin"), c.Reason)
	case ledger.SetCommute:
		return event("commute.set", fmt.Sprintf("between %s and %s", c.Commute.Home, c.Commute.Work))
	case ledger.Book:
		var dates []string
		for _, b := range c.Made {
			dates = append(dates, b.Date+" at "+cmp.Or(string(b.Site), "home"))
		}
		for _, b := range c.Cancelled {
			dates = append(dates, b.Date+" cancelled")
		}
		return event("booking.set", strings.Join(dates, ", "))
	case ledger.ExpectReboot:
		from, until := c.Reboot.From.UTC().Format(time.RFC3339), c.Reboot.Until.UTC().Format(time.RFC3339)
		return event("reboot.expect", prose.Either(c.Reboot.From.IsZero(), "no longer", "between "+from+" and "+until))
	case ledger.RequestMove:
		return ledger.Event{Action: ledger.ActionRequest, Detail: "to " + cmp.Or(string(c.ToNode), string(c.To)), Move: c.ID}
	case ledger.EndMove:
		return ledger.Event{Action: "move.cancel", Move: c.ID}
	case ledger.Prepare:
		return event("move.prepare", "to "+string(c.Site))
	case ledger.SetPause:
		return c.Pause.Event()
	case ledger.SetSetting:
		return c.Order.Event()
	case ledger.AddToken:
		return event("token.issue", fmt.Sprintf("%v, for %s", c.ID, c.User))
	case ledger.Revoke:
		return event("token.revoke", "")
	case ledger.BarCredentials:
		return event("operator.revoke", "at this site only: "+prose.Enumerate(slices.Sorted(maps.Keys(c.Credentials))))
	case ledger.StartDrain:
		if len(c.To) > 0 {
			return event("drain.start", "to "+strings.Join(field.Texts(c.To), ", "))
		}
		return event("drain.start", prose.Either(c.Removing, "to remove it", ""))
	case ledger.SetUplink:
		var settings []string
		if c.Mbit != nil {
			settings = append(settings, fmt.Sprint("mbit=", *c.Mbit))
		}
		if c.DownMbit != nil {
			settings = append(settings, fmt.Sprint("downlink-mbit=", *c.DownMbit))
		}
		if c.CopyAhead != nil {
			settings = append(settings, fmt.Sprint("copy-ahead=", *c.CopyAhead))
		}
		if c.MoveAhead != nil {
			settings = append(settings, fmt.Sprint("move-ahead=", *c.MoveAhead))
		}
		return event("site.uplink", strings.Join(settings, " "))
	case ledger.NameImage:
		return event(prose.Either(c.Image.Pushed, "image.push", "image.name"), fmt.Sprintf("with top layer %.12s", c.Image.Layers[len(c.Image.Layers)-1]))
	case ledger.ForgetImage:
		return event("image.remove", "")
	case ledger.Forfeit:
		return event("site.recover", fmt.Sprintf("block %d of the disk is given up", c.Rot.Number))
	case ledger.Recover:
		return event(prose.Either(c.Recovery.Discard, "desktop.discard", "desktop.recover"), "lost with site "+string(c.Site))
	case ledger.LoseSilentNode:
		return event("node.lose", "")
	case ledger.LoseSilentSite:
		return event(ledger.ActionSiteLost, "")
	case ledger.SwitchedOff:
		return event("site.off", "said that the lost site is switched off")
	case ledger.Dismiss:
		return event("site.recover", "went on without its witnesses")
	case ledger.Vouch:
		return event("site.recover", "said that the site was not restored from a backup")
	case ledger.WaiveSiteLease:
		return event("site.recover", "said that the site has not been declared lost, so desktops run without word from the other sites")
	case ledger.StartRebalance:
		return event("site.rebalance", "")
	case ledger.Salvage, ledger.Permit:
		return event("site.recover", "stuck failovers may use any disk")
	}
	words := camelWord.FindAllString(reflect.TypeOf(c).Name(), -1)
	return event(strings.ToLower(cmp.Or(strings.Join(words[1:], "-"), "desktop")+"."+words[0]), "")
}

func describeHardware(c ledger.SetHardware) string {
	return fmt.Sprintf("to %d bytes of memory and %d of disk, with settings %.8s", c.MemoryBytes, c.DiskBytes, guest.ArgsDigest(c.Args))
}
