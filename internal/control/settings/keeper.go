package settings

import (
	"reflect"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// Config says what a Keeper works with.
type Config struct {
	// Own has the node's file, over the defaults. Stated has what that file sets, by key.
	Own    config.Agreed
	Stated map[string]string

	Outbox *outbox.Outbox

	// Changed is called once the daemon has joined its site, and whenever the settings in force have changed.
	Changed func(config.Agreed)
}

// InForce are the settings that a node goes by, for a time. They are never changed.
type InForce struct {
	config.Agreed

	// Provisional means that they are only the node's own, since it has yet to join its site.
	Provisional bool

	// Replaced is closed once others are in force.
	Replaced chan struct{}
}

// A Keeper is a node's part in the settings. Its methods are called on the loop.
type Keeper struct {
	node    *port.Node
	cfg     Config
	inForce atomic.Pointer[InForce]

	followed  uint64     // the ledger's Settings.Changed
	changed   clock.Time // when that was
	carrying  *loop.Alarm
	reporting bool

	digest   uint64                   // of the ledger's orders
	told     map[cluster.Site]telling // what each other site was last found to have
	learning map[ledger.SettingStamp]bool
	renewal  *loop.Alarm
}

// NewKeeper returns one that goes by the node's own settings until it is first told to Follow.
func NewKeeper(node *port.Node, cfg Config) *Keeper {
	k := &Keeper{node: node, cfg: cfg, told: map[cluster.Site]telling{}, learning: map[ledger.SettingStamp]bool{}}
	k.carrying, k.renewal = loop.NewAlarm(node.Loop, k.carry), loop.NewAlarm(node.Loop, k.spread)
	k.inForce.Store(&InForce{cfg.Own, true, make(chan struct{})})
	return k
}

// InForce returns the settings that the node now goes by. Any goroutine may call it.
func (k *Keeper) InForce() *InForce { return k.inForce.Load() }

// Follow is called after each change to the ledger, from the time that the daemon has joined its site.
func (k *Keeper) Follow() {
	state, was := k.node.State(), k.InForce()
	if was.Provisional || state.Settings.Changed != k.followed {
		k.followed, k.changed, k.digest = state.Settings.Changed, k.node.Now(), digestOf(state.Settings.Orders)
		if now := resolve(state, k.cfg.Own); was.Provisional || !reflect.DeepEqual(now, was.Agreed) {
			k.log(was, now)
			k.inForce.Store(&InForce{now, false, make(chan struct{})})
			close(was.Replaced)
			k.cfg.Changed(now)
		}
	}
	k.report()
	k.carry()
	if len(state.Settings.Orders) > 0 {
		k.cfg.Outbox.PostSoon(subject, k.letters)
	}
}

func (k *Keeper) log(was *InForce, now config.Agreed) {
	for _, s := range All {
		switch text, stated := s.Text(now), k.cfg.Stated[s.Key]; {
		case text == s.Text(was.Agreed):
		case stated != "" && stated != text:
			k.node.Log.Warn("this node's file has another value than its site goes by, and is ignored", "setting", s.Key, "value", text, "file", stated)
		default:
			k.node.Log.Info("a setting has changed", "setting", s.Key, "value", text)
		}
	}
}
