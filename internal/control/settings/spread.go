package settings

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
)

// No site records what it owes to which other, since a restore there would undo that. Its leader compares notes with each instead,
// after every change and then now and again. A cluster that has had no order sends nothing.

const (
	subject = "settings"

	// compareEvery is how long a site is taken to keep what it was found to have. One that restarts is asked at once.
	compareEvery = time.Minute

	// tellAtOnce bounds the orders that one answer leads to.
	tellAtOnce = 32
)

// The messages by which sites pass orders on. Any node answers for its site.
type (
	// Compare asks a site which orders it has.
	Compare struct{ Digest uint64 }

	// Known answers it. If the digests are the same, it says only that.
	Known struct {
		Digest uint64                // of the question
		Same   bool                  `cbor:",omitempty"`
		Stamps []ledger.SettingStamp `cbor:",omitempty"`
	}

	// Tell gives a site an order that it lacks.
	Tell struct{ Order ledger.SettingOrder }
)

// A telling says that a site has had all the orders of a digest.
type telling struct {
	digest uint64
	until  clock.Time
}

func stampsOf(orders []ledger.SettingOrder) (stamps []ledger.SettingStamp) {
	for _, o := range orders {
		stamps = append(stamps, o.Stamp())
	}
	return stamps
}

func digestOf(orders []ledger.SettingOrder) uint64 {
	h := fnv.New64a()
	h.Write(wire.Append(nil, stampsOf(orders)))
	return h.Sum64()
}

func (k *Keeper) spread() { k.cfg.Outbox.Post(subject, k.letters) }

func (k *Keeper) letters() (letters []outbox.Letter) {
	state := k.node.State()
	k.renewal.In(compareEvery / 4)
	for _, site := range ledger.Except(state.Directory.Sites, state.Site) {
		if t := k.told[site]; t.digest != k.digest || k.node.Now() >= t.until {
			letters = append(letters, outbox.Letter{To: site, About: k.digest, Message: Compare{k.digest}})
		}
	}
	return letters
}

// Receive picks out the messages that concern the settings.
func (k *Keeper) Receive(from cluster.Node, msg any) {
	state := k.node.State()
	if !k.node.Current() || state.Version < ledger.Version6 {
		return
	}
	switch msg := msg.(type) {
	case directory.ListNames: // its site has just been founded or has restarted, and so may lack any order
		if len(state.Settings.Orders) > 0 {
			k.node.Send(from, Compare{k.digest})
		}
	case Compare:
		known := Known{Digest: msg.Digest, Same: msg.Digest == k.digest}
		if !known.Same {
			known.Stamps = stampsOf(state.Settings.Orders)
		}
		k.node.Send(from, known)
	case Known:
		k.tell(from, msg)
	case Tell:
		k.learn(from, msg.Order)
	}
}

func (k *Keeper) tell(to cluster.Node, known Known) {
	lacked := 0
	for _, o := range k.node.State().Settings.Orders {
		if !known.Same && lacked < tellAtOnce && !slices.ContainsFunc(known.Stamps, o.Stamp().GivesWayTo) {
			lacked++
			k.node.Send(to, Tell{o})
		}
	}
	if lacked == 0 {
		k.told[to.Site()] = telling{known.Digest, k.node.Now().Add(compareEvery)}
	}
}

// learn takes no node's word for an order.
func (k *Keeper) learn(from cluster.Node, o ledger.SettingOrder) {
	stamp := o.Stamp()
	if k.learning[stamp] || stamp.GivesWayTo(k.node.State().Settings.Order(o.Key, o.Site).Stamp()) {
		return
	}
	if CheckOrder(o.Key, o.Site, o.Value) != nil || !o.Warranted(k.node.Roster, k.node.Loop.Wall()) {
		k.node.Log.Debug("another site has a setting that no operator is known to have ordered", "from", from, "setting", o.Key)
		return
	}
	k.learning[stamp] = true
	k.node.Propose(ledger.Order{Command: ledger.SetSetting{Order: o}, Event: o.Event()}, func(error) { delete(k.learning, stamp) })
}
