package directory

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	locateRepeat = 150 * time.Millisecond
	askAllAfter  = 6  // repeats in which no registrar has answered
	giveUpAfter  = 20 // repeats

	// With more searches than this under way, each is repeated less often, so that a node's repeats have a bound.
	fewSearches = 64
)

// The ways in which a search fails.
var (
	ErrNotFound    = errors.New("does not exist")
	ErrUnreachable = errors.New("cannot be reached")
	ErrKeptOut     = errors.New("lets no user in until it has heard from the other sites, unless an admin there runs 'driftdesk site recover --not-lost'")

	// ErrRecoverable is the ErrNotFound of a desktop that is lost, and may yet come back.
	ErrRecoverable = fmt.Errorf("%w unless it is recovered", ErrNotFound)
)

// A search's messages. Any node answers for its site.
type (
	// Locate asks a site to tell Seeker what it knows of a name. A site that has seen the desktop
	// elsewhere also passes the question on, so that the owner's answer takes one trip less.
	Locate struct {
		Search uint64
		Seeker cluster.Node
		Name   string
		Token  pki.TokenID `cbor:",omitzero"`

		// After is the epoch of the sighting that led here. Only a later one leads on, so no trail goes round.
		After cluster.Epoch `cbor:",omitempty"`

		// Copy, unless it is empty, is the ID of a desktop of the name of which the seeker's site has a leftover (N9).
		Copy string `cbor:",omitempty"`

		// Doubt asks for the sighting's handover, and for Copyless (R6).
		Doubt bool `cbor:",omitempty"`

		// Twin, unless it is zero, is the epoch in which the seeker's site has a desktop of the name itself (N6).
		Twin cluster.Epoch `cbor:",omitempty"`

		// Yielding means that the seeker's copy is held and may yet give way by itself, so that it need not be recorded.
		Yielding bool `cbor:",omitempty"`
	}

	// Located answers it. Node, and the token's Standing, are set by the site that owns the desktop.
	Located struct {
		Search uint64
		ledger.Sighting
		Exists   bool
		Node     cluster.Node    `cbor:",omitempty"`
		Standing ledger.Standing `cbor:",omitempty"`
		Hostless bool            `cbor:",omitempty"` // no node that is up has begun its epoch, so its disk may be lost

		// KeptOut means that the desktop lists the token, and that its site cannot tell whether others have ended it (R13, N7).
		KeptOut bool `cbor:",omitempty"`

		// Held means that its site may have been restored, so that it may have setbacks which it does not know of yet (N5).
		Held        bool               `cbor:",omitempty"`
		Descent     ledger.Descent     `cbor:",omitzero"`
		Resumptions ledger.Resumptions `cbor:",omitempty"`

		// Unproven means that a review there has yet to show that it is no stale copy, so that its epoch says nothing.
		Unproven bool `cbor:",omitempty"`

		// Registrar means that the site is told of the desktop's moves, and Final that it would know of any desktop of the name.
		Registrar, Final bool `cbor:",omitempty"`

		// View is that of the site's directory, and Unsettled means that the desktop may yet arrive from a lost site (R6).
		View      uint64 `cbor:",omitempty"`
		Unsettled bool   `cbor:",omitempty"`

		// Copyless means that the site is sure to have no standby.
		Copyless bool `cbor:",omitempty"`

		// Arriving means that it may yet come to the site from anywhere, by a cutover or a recovery (S5).
		Arriving bool `cbor:",omitempty"`

		// Grants means that the site has the last word on the name.
		Grants bool `cbor:",omitempty"`

		// Grave is the erasure of the question's Copy, if the name has had another desktop since.
		Grave ledger.Sighting `cbor:",omitzero"`

		// Stance answers the site of a twin. Contests has one in protocol version 5 stop its copy, since this may run.
		Stance   ledger.Stance `cbor:",omitzero"`
		Contests bool          `cbor:",omitempty"`
	}
)

func (d *Directory) locate(q Locate) Located {
	rec := d.node.State().Desktop(q.Name)
	l := Located{Search: q.Search, Sighting: rec.Sighting(), Exists: d.node.State().Exists(rec), View: d.node.State().Directory.View, Unsettled: d.node.State().ComingFromLost(rec)}
	l.Unproven = rec.Held
	l.Grants, l.Arriving = d.node.State().Grants(q.Name), rec.Attempt.Inbound() || rec.Recovery != nil
	if q.Doubt {
		l.HandedOver, l.Copyless = rec.HandedOver, !d.node.State().HadStandby(rec)
	}
	if rec.Presence != ledger.Resident {
		l.Registrar = d.node.State().Directory.Founded && slices.Contains(d.node.State().Registrars(q.Name), d.node.Site())
		l.Final = !l.Exists && d.node.State().Grants(q.Name)
		return l
	}
	if twin, ok := d.node.State().UsableTwin(rec); ok { // so that everybody finds the copy that can be used
		l.Sighting = twin
		return l
	}
	l.KeptOut = d.node.State().Suspends(rec, q.Token) || d.port.ShutsOut(rec, q.Token)
	if rec.Undecided(q.Token) || l.KeptOut { // so the search goes on, until a verdict or other sites' word has come
		return l
	}
	l.Standing, l.Hostless = rec.Standing(q.Token), !d.node.State().Live(rec.Host) || rec.Revoked || !rec.Started
	l.Held, l.Descent, l.Resumptions = d.node.State().Unsettled(rec), rec.Descent(), rec.Resumptions
	if l.Node = rec.Host.Node; !d.node.State().Live(rec.Host) {
		l.Node = d.node.Self.Node
	}
	return l
}

// sought says that there is no such desktop only from a fresh ledger, since the seeker may just have been told of it.
func (d *Directory) sought(q Locate) {
	switch {
	case !d.node.Current():
	case d.locate(q).denies(q):
		d.port.Refresh(func(fresh bool) {
			if fresh {
				d.answer(q)
			}
		})
	default:
		d.answer(q)
	}
}

// denies reports whether the answer ends a search with a no, which a ledger that lags must not give.
func (l Located) denies(q Locate) bool {
	return l.Final || q.Twin != 0 || l.Node != "" && !q.Token.IsOperator() && l.Standing == ledger.Stranger
}

func (d *Directory) answer(q Locate) {
	l := d.locate(q)
	if q.Twin != 0 && !d.answerTwin(q, &l) {
		return
	}
	l.Grave = d.node.State().Desktop(q.Name).Grave(q.Copy)
	if d.node.Send(q.Seeker, l); l.Exists && l.Site != d.node.Site() && l.Epoch > q.After {
		q.After = l.Epoch
		d.node.SendSite(l.Site, d.node.Rand.IntN(1<<16), q)
	}
}

// A search follows the sightings of a desktop, the highest epoch first, to the site that owns it.
type search struct {
	node       *port.Node
	directory  *Directory
	query      Locate
	done       func(Located, error)
	registrars []cluster.Site
	latest     Located
	informed   bool // by a registrar
	turn       int
}

// Find calls done with the node that answers for a desktop: its host, or while that is down, another node of its site.
// It asks the name's registrars and the site that this one last heard of, all at once.
func (d *Directory) Find(name string, done func(cluster.Node, error)) {
	d.Vouch(name, pki.TokenID{}, func(l Located, err error) { done(l.Node, err) })
}

// Vouch is Find, and also learns what the desktop's record says of a user's token.
func (d *Directory) Vouch(name string, token pki.TokenID, done func(Located, error)) {
	query := Locate{Search: d.node.Rand.Uint64(), Seeker: d.node.Self.Node, Name: name, Token: token}
	latest := d.locate(query)
	if latest.Node != "" && d.node.Current() && !latest.denies(query) {
		done(latest, nil)
		return
	}
	s := &search{node: d.node, directory: d, query: query, done: done, latest: latest, registrars: d.node.State().Registrars(name)}
	d.searches[query.Search] = s
	s.repeat()
}

func (s *search) repeat() {
	sites := s.registrars
	switch s.turn++; {
	case s.directory.searches[s.query.Search] != s:
		return
	case s.turn > giveUpAfter && s.latest.KeptOut:
		s.end(Located{}, fmt.Errorf("desktop %s %w, since its site, %s, %w", s.query.Name, ErrUnreachable, s.latest.Site, ErrKeptOut))
		return
	case s.turn > giveUpAfter && s.latest.Exists:
		s.end(Located{}, fmt.Errorf("desktop %s was last seen at site %s, which %w", s.query.Name, s.latest.Site, ErrUnreachable))
		return
	case s.turn > giveUpAfter:
		s.end(Located{}, fmt.Errorf("no site that answered has desktop %s, and site %s, which would know of it, %w", s.query.Name, s.node.State().Registrar(s.query.Name), ErrUnreachable))
		return
	case s.turn%askAllAfter == 0 && !s.informed:
		sites = s.node.Roster.Sites()
	case s.latest.Exists && !slices.Contains(sites, s.latest.Site):
		sites = append(slices.Clip(sites), s.latest.Site)
	}
	for _, site := range sites {
		s.node.SendSite(site, s.turn+int(s.query.Search>>48), s.query)
	}
	s.node.Loop.After(locateRepeat*time.Duration(1+len(s.directory.searches)/fewSearches), s.repeat)
}

// An ErasedError is the ErrNotFound of a name whose last desktop has been erased.
type ErasedError struct{ Name, ID string }

func (e *ErasedError) Error() string { return fmt.Sprint("desktop ", e.Name, " ", ErrNotFound) }
func (e *ErasedError) Unwrap() error { return ErrNotFound }

func (s *search) answered(l Located) {
	s.informed = s.informed || l.Registrar
	switch {
	case l.Epoch < s.latest.Epoch:
		s.directory.correct(l.Node, l.Sighting, s.latest.Sighting)
	case l.Node != "":
		s.end(l, nil)
	case l.Final && !l.Deleted && l.Site == ledger.Nowhere:
		s.end(Located{}, fmt.Errorf("desktop %s %w, since its site has forgotten it or lost its replicas: see 'driftdesk desktop recover'", s.query.Name, ErrRecoverable))
	case l.Final && !l.Deleted && s.node.State().LostSites[l.Site]:
		s.end(Located{}, fmt.Errorf("desktop %s %w, since its site %s was %w: see 'driftdesk desktop recover'", s.query.Name, ErrRecoverable, l.Site, ledger.ErrLost))
	case l.Final && l.Deleted:
		s.end(Located{}, &ErasedError{s.query.Name, l.ID})
	case l.Final:
		s.end(Located{}, fmt.Errorf("desktop %s %w", s.query.Name, ErrNotFound))
	case l.Epoch > s.latest.Epoch || l.Epoch > 0 && !s.latest.KeptOut:
		s.latest = l
	}
}

func (s *search) end(l Located, err error) {
	delete(s.directory.searches, s.query.Search)
	s.done(l, err)
}

// Eviction returns the command that gives up a standby of the desktop that was found, unless that may be its last copy (R2).
func (l Located) Eviction(standby *ledger.Desktop) (_ ledger.Discard, may bool) {
	c := ledger.Discard{Name: standby.Name, Term: standby.Term, Descent: l.Descent, Setbacks: l.Setbacks, Resumptions: l.Resumptions}
	return c, l.ID == standby.Spec.ID && !l.Hostless && !l.Held
}
