package api

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/census"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const sam = "sam"

var stories = flag.Uint64("stories", 200, "how many random sequences of orders to try on one name")

// A town is four sites' real ledgers. Each has heard all that it is owed before the next order, unless it is the silent one.
type town struct {
	loop.Loop
	t       *testing.T
	now     time.Time
	ledgers map[cluster.Site]*ledger.Ledger
	silent  cluster.Site
	lost    []string
	homes   map[string]cluster.Site
}

var townSites = []cluster.Site{"a", "b", "c", "d"}

func (*town) Now() clock.Time             { return 1 }
func (*town) After(time.Duration, func()) {}
func (w *town) Wall() time.Time           { return w.now }

func newTown(t *testing.T) *town {
	w := &town{t: t, now: time.Now(), ledgers: map[cluster.Site]*ledger.Ledger{}, homes: map[string]cluster.Site{}}
	for _, site := range townSites {
		state := ledger.NewState(site)
		for i := range uint64(cluster.MinNodes) {
			var l *ledger.Ledger
			l = ledger.New(ledger.Config{
				Self: cluster.Member{Node: cluster.Node(fmt.Sprint(site, "/", i)), Incarnation: 1}, Daemon: i + 1, Memory: 1 << 40, Sites: townSites, Loop: w,
				Alike: func() bool { return true }, Changed: func([]string) {},
				Submit: func(entry []byte) { require.NoError(t, l.Apply(l.Index+1, 1, entry)) },
			})
			l.State, w.ledgers[site] = state, l
			l.Join(0)
		}
	}
	return w
}

func (w *town) do(site cluster.Site, c ledger.Command) {
	w.ledgers[site].Propose(c, func(err error) { require.NoError(w.t, err, "%#v", c) })
	w.ledgers[site].Resubmit()
}

func (w *town) sites() []cluster.Site { return field.Without(townSites, w.lost) }

func (w *town) record(name string) *ledger.Desktop { return w.ledgers[w.homes[name]].Desktop(name) }

func (w *town) deliver() {
	for _, from := range field.Without(w.sites(), []string{string(w.silent)}) {
		for _, to := range field.Without(w.sites(), []string{string(w.silent)}) {
			l := w.ledgers[from]
			if owed := slices.Clone(l.Revoked.Owed[to]); len(owed) > 0 {
				w.do(to, ledger.Revoke{Revocations: owed})
				w.do(from, ledger.Delivered{Site: to, Revocations: owed})
			}
			if len(l.OwedUsers[to]) > 0 {
				w.do(to, ledger.LearnUsers{From: from, Users: l.Users})
				w.do(from, ledger.UsersDelivered{Site: to, Users: []string{sam}, Index: l.Index})
			}
			for _, name := range l.Names() {
				d := l.Desktop(name)
				if w.homes[name] == from && w.ledgers[to].Desktop(name).Epoch < d.Epoch && slices.Contains(l.Registrars(name), to) {
					w.do(to, ledger.Learn{Sighting: d.Sighting()})
				}
				if slices.Contains(l.ToAsk(d), to) {
					w.do(from, ledger.Inherit{Name: name, User: sam, Epoch: d.Epoch, From: to, Tokens: w.ledgers[to].TokensOf(sam, w.now), Unkept: true})
				}
			}
		}
	}
}

func (w *town) namesakes() namesakes {
	found := new(apiv1.ListDesktopsResponse)
	for _, site := range w.sites() {
		l := w.ledgers[site]
		if site == w.silent {
			found.UnreachableSites = []string{string(site)}
			continue
		}
		for _, name := range l.Names() {
			if d := l.Desktop(name); d.InUse() && d.User == sam {
				found.Desktops = append(found.Desktops, describe.View{Desktop: d}.Describe(send.Progress{}))
			}
		}
		for _, token := range l.Users[sam] {
			found.Tokens = append(found.Tokens, describe.Token(sam, token, l.MayHaveForgotten()))
		}
		census.AddTraces(found, census.TracesIn(l.State, sam))
	}
	return namesakesIn(found, sam, w.lost, w.now)
}

// A story gives a town orders, and knows which person each was meant for by the words of the manual. People count from 1.
type story struct {
	*town
	rng    *rand.Rand
	told   []string
	person int // the last to have the name
	lapses int // how often their tokens have been left behind
	desks  map[string]*desk
	tokens map[pki.TokenID]pass
}

type desk struct {
	person               int // its last
	taken, deleted, kept bool
}

type pass struct{ person, lapses int }

func newStory(t *testing.T, seed uint64) *story {
	return &story{town: newTown(t), rng: rand.New(rand.NewPCG(seed, 0)), desks: map[string]*desk{}, tokens: map[pki.TokenID]pass{}}
}

func (s *story) create(name string, site cluster.Site) {
	s.desks[name], s.homes[name] = &desk{person: -1}, site
	s.do(site, ledger.Create{Name: name, Spec: ledger.Spec{ID: name, MemoryBytes: 1}})
	s.do(site, ledger.Grant{Name: name, ID: name, Epoch: 1})
}

func (s *story) kept() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.desks)), func(d *desk) bool { return d.kept })
}

func (s *story) assign(name string, same bool) {
	d := s.desks[name]
	if !s.kept() && !same && d.person != s.person {
		s.person++
	}
	*d = desk{person: s.person, kept: true}
	c, err := s.namesakes().assign(s.record(name), same)
	require.NoError(s.t, err)
	s.do(s.homes[name], c)
}

// asks reports whether the operator is asked who is meant.
func (s *story) asks(name string) bool {
	_, err := s.namesakes().assign(s.record(name), false)
	return errors.Is(err, fault.ErrWhichUser)
}

// give is assign by an operator who answers that question either way.
func (s *story) give(name string, same bool) {
	if !same && s.asks(name) {
		require.NotEmpty(s.t, s.silent)
		if same = s.rng.IntN(2) == 0; !same {
			s.remove(s.homes[name])
			s.deliver()
		}
	}
	s.assign(name, same)
}

// remove is 'user remove' as far as --new-user does it.
func (s *story) remove(at cluster.Site) {
	s.person++
	for _, d := range s.desks {
		d.kept = false
	}
	s.do(at, ledger.Revoke{Revocations: []ledger.Revocation{{User: sam, Before: s.now, Successor: s.namesakes().next}}, Tell: townSites})
}

func (s *story) issue() {
	_, id := pki.NewBearerToken(s.now.Add(24 * time.Hour))
	theirs := s.namesakes().theirs()
	if len(theirs) > 0 && !s.kept() {
		s.lapses++
	}
	for _, found := range theirs {
		d, c := s.record(found.GetName()), ledger.AddToken{Name: found.GetName(), User: sam, ID: id, Missed: s.silent != ""}
		if d.Lapsed {
			var err error
			c.Reopen, err = s.namesakes().reopen(d)
			require.NoError(s.t, err, s.told)
		}
		s.do(d.Site, c)
		s.tokens[id], s.desks[d.Name].kept = pass{s.person, s.lapses}, true
	}
}

// step gives a random order that can be carried out, and returns its words.
func (s *story) step() string {
	name, site, same := fmt.Sprint("d", s.rng.IntN(4)), townSites[s.rng.IntN(len(townSites))], s.rng.IntN(4) == 0
	d := s.desks[name]
	switch dice := s.rng.IntN(24); {
	case dice < 3:
		s.silent = map[bool]cluster.Site{true: site}[s.silent == ""]
		return fmt.Sprintf("silent %q", s.silent)
	case dice < 7 && len(s.tokens) < ledger.MaxTokens:
		s.issue()
		return "issue"
	case site == s.silent || d != nil && s.homes[name] == s.silent:
	case dice == 7:
		s.remove(site)
		return "remove"
	case d == nil:
		s.create(name, site)
		s.give(name, same)
		return fmt.Sprint("create ", name, " at ", site, " same ", same)
	case d.deleted:
		s.do(s.homes[name], ledger.Undelete{Name: name})
		if !d.taken {
			c, err := s.namesakes().restore(s.record(name))
			require.NoError(s.t, err)
			s.do(s.homes[name], c)
		}
		d.deleted, d.taken = false, d.taken || d.person != s.person
		d.kept = !d.taken && s.kept()
		return "restore " + name
	case dice < 16:
		d.deleted, d.kept = true, false
		s.do(s.homes[name], ledger.Trash{Name: name, For: time.Hour})
		return "delete " + name
	case dice < 20:
		d.taken, d.kept = true, false
		s.do(s.homes[name], ledger.SetUser{Name: name})
		return "take " + name
	default:
		same = same && !d.kept // which would make two people one
		s.give(name, same)
		return fmt.Sprint("assign ", name, " same ", same)
	}
	return s.step()
}

// fault says what is wrong with a desktop.
func (s *story) fault(name string) string {
	d, record := s.desks[name], s.record(name)
	if d.taken != (record.User == "") {
		return fmt.Sprintf("belongs to %q", record.User)
	}
	for id, token := range s.tokens {
		switch opens := record.Standing(id) == ledger.Welcome; {
		case opens && token.person != d.person:
			return "is opened by another person's token"
		case s.homes[name] == s.silent:
		case opens && token.lapses != s.lapses:
			return "is opened by a token that had been left behind"
		case !opens && d.kept && token == pass{d.person, s.lapses}:
			return "is not opened by its user's token"
		}
	}
	return ""
}

func TestPeopleOfOneNameShareNothingAndLoseNothing(t *testing.T) {
	for seed := range *stories {
		s := newStory(t, seed)
		for range 40 {
			s.now = s.now.Add(time.Minute)
			s.told = append(s.told, s.step())
			s.deliver()
			s.deliver()
			for name := range s.desks {
				if fault := s.fault(name); fault != "" {
					t.Fatalf("seed %d: %s %s after: %s", seed, name, fault, strings.Join(s.told, "; "))
				}
			}
		}
	}
}

func TestANewcomerCanTurnOutToBeTheUserBefore(t *testing.T) {
	_, first := pki.NewBearerToken(time.Now().Add(time.Hour))
	_, second := pki.NewBearerToken(time.Now().Add(time.Hour))
	found := namesakes{
		user: sam, latest: 9, desktops: []*apiv1.Desktop{{Name: "desk", UserGeneration: 9}},
		recorded: []*apiv1.Token{describe.Token(sam, ledger.Token{ID: first, Generation: 1}, false), describe.Token(sam, ledger.Token{ID: second, Generation: 2}, false)},
	}
	d := &ledger.Desktop{Name: "desk"}
	d.Access = ledger.Access{User: sam, Tenancy: ledger.Tenancy{Generation: 9, Earlier: 2}}
	for same, want := range map[bool][]pki.TokenID{false: nil, true: {second}} {
		c, err := found.assign(d, same)
		require.NoError(t, err)
		require.ElementsMatch(t, want, field.Each(c.Tokens, func(t ledger.Token) pki.TokenID { return t.ID }))
	}
}

func TestAUserFromBeforeGenerationsHasOnlyTheTokensThatTheirDesktopsList(t *testing.T) {
	_, leavers := pki.NewBearerToken(time.Now().Add(time.Hour))
	_, own := pki.NewBearerToken(time.Now().Add(time.Hour))
	found := namesakes{
		user: sam, recorded: []*apiv1.Token{describe.Token(sam, ledger.Token{ID: leavers}, false)},
		desktops: []*apiv1.Desktop{{Name: "first", Tokens: []*apiv1.Token{describe.Token(sam, ledger.Token{ID: own}, false)}}},
	}
	c, err := found.assign(&ledger.Desktop{Name: "second"}, false)
	require.NoError(t, err)
	require.Len(t, c.Tokens, 1)
	require.Equal(t, own, c.Tokens[0].ID)
}

func TestADesktopGetsATokenThatWasIssuedAsItWasAssigned(t *testing.T) {
	s := newStory(t, 0)
	s.create("own", "a")
	s.assign("own", false)
	s.create("lent", "b")
	held, err := s.namesakes().assign(s.record("lent"), false)
	require.NoError(t, err)
	s.issue()
	s.do("b", held)
	s.deliver()
	require.Len(t, s.record("lent").Unrevoked(), 1)
}

func TestAUserWhoWasTakenForANewcomerGetsTheirDeletedDesktopsBack(t *testing.T) {
	s := newStory(t, 0)
	for i, name := range []string{"leavers", "first", "second", "third"} {
		s.create(name, townSites[i])
		if s.assign(name, false); i > 1 {
			s.assign(name, true)
		}
		s.do(townSites[i], ledger.Trash{Name: name, For: time.Hour})
		s.deliver()
	}
	for name, want := range map[string]string{"leavers": "", "first": sam, "second": sam} {
		c, err := s.namesakes().restore(s.record(name))
		require.NoError(t, err)
		require.Equal(t, want, c.User, name)
	}
}

func TestADesktopHasItsUserFromItsFirstEntry(t *testing.T) {
	s := newStory(t, 0)
	s.create("own", "a")
	s.assign("own", false)
	s.issue()
	for _, name := range []string{"new", "late"} {
		c, err := s.namesakes().assign(&ledger.Desktop{Name: name}, false)
		require.NoError(t, err)
		s.homes[name] = "b"
		s.do("b", ledger.Create{Name: name, Spec: ledger.Spec{ID: name, MemoryBytes: 1}, User: sam, Assign: &c})
	}
	s.do("b", ledger.Grant{Name: "new", ID: "new", Epoch: 1})
	require.Equal(t, sam, s.record("new").User)
	require.Len(t, s.record("new").Unrevoked(), 1)

	s.do("b", ledger.Revoke{Revocations: []ledger.Revocation{{User: sam, Before: s.now, Successor: s.namesakes().next}}})
	s.do("b", ledger.Grant{Name: "late", ID: "late", Epoch: 1})
	require.Empty(t, s.record("late").User, "who was removed while it waited for its name")
}

func TestADeletedDesktopIsNotListedInALaterEpoch(t *testing.T) {
	s := newStory(t, 0)
	s.create("desk", "a")
	registrar := s.ledgers[field.Without(s.ledgers["a"].Registrars("desk"), []string{"a"})[0]]
	listedAfter := func(c ledger.Command) bool {
		s.do("a", c)
		s.deliver()
		return len(census.Candidates(registrar.State, &apiv1.SearchDesktopsRequest{SilentSites: []string{"a"}})) > 0
	}
	require.False(t, listedAfter(ledger.Trash{Name: "desk", For: time.Hour}))
	require.False(t, listedAfter(ledger.Trash{Name: "desk", For: time.Hour, Renew: true}))
	require.True(t, listedAfter(ledger.Undelete{Name: "desk"}))
}
