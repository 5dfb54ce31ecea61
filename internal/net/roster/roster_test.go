package roster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A rig is a cluster that starts as the nodes given, of which the first holds the key.
type rig struct {
	testing.TB
	authority  *pki.Authority
	admin      pki.Operator
	first      [][]byte
	identities map[cluster.Node]*pki.Identity
	ports      int
}

func newRig(tb testing.TB, nodes ...cluster.Node) *rig {
	authority, err := pki.NewAuthority()
	require.NoError(tb, err)
	r := &rig{TB: tb, authority: authority, identities: map[cluster.Node]*pki.Identity{}}
	r.admin = pki.Operator{Name: "admin", Role: pki.Admin, Expires: time.Now().Add(time.Hour), Secret: "first"}
	var applicants []Applicant
	for _, node := range nodes {
		applicants = append(applicants, r.applicant(node))
	}
	r.first = Found(authority, applicants, nodes[0], r.admin)
	return r
}

func (r *rig) applicant(node cluster.Node) Applicant {
	id, err := r.authority.Issue(node)
	require.NoError(r, err)
	r.identities[node], r.ports = id, r.ports+1
	return Applicant{cluster.Contact{Node: node, Address: fmt.Sprint("peer:", r.ports), API: fmt.Sprint("api:", r.ports), DatagramKey: id.DatagramKey()}, id.TLSKey()}
}

func (r *rig) book(entries [][]byte) *Book {
	dir := r.TempDir()
	require.NoError(r, Write(dir, entries))
	b, err := Open(dir, r.authority.Trust())
	require.NoError(r, err)
	return b
}

func (r *rig) signer(node cluster.Node) Signer {
	return Signer{r.authority, r.book(r.first), node, new(sync.Mutex)}
}

func (r *rig) invite(s Signer, node cluster.Node) string {
	token, err := s.Invite(node, r.admin, time.Now().Add(time.Hour))
	require.NoError(r, err)
	return token
}

func (r *rig) enrol(s Signer, nodes ...cluster.Node) {
	for _, node := range nodes {
		_, err := s.Enrol(r.invite(s, node), r.applicant(node))
		require.NoError(r, err)
	}
}

func TestASiteFormsWithItsThirdNodeAndKeepsItsFounders(t *testing.T) {
	r := newRig(t, "a/5")
	s := r.signer("a/5")
	roster := s.book.Roster()
	r.enrol(s, "a/typo")
	require.NoError(t, s.Expel("a/typo", "ana"))
	r.enrol(s, "a/4")
	require.Empty(t, roster.Sites())
	require.Equal(t, []cluster.Site{"a"}, s.book.View().Forming())

	r.enrol(s, "a/3", "a/2")
	require.NoError(t, s.Expel("a/4", "ana"))
	require.Equal(t, []cluster.Node{"a/3", "a/4", "a/5"}, roster.Founders("a"))
	require.Equal(t, []cluster.Node{"a/2", "a/3", "a/5"}, roster.Nodes("a"))
	require.Equal(t, []cluster.Node{"a/4", "a/typo"}, roster.Former("a"))
	require.ErrorIs(t, s.Expel("a/9", "ana"), ErrUnknown)
}

func TestATokenWorksOnce(t *testing.T) {
	r := newRig(t, "a/1", "a/2", "a/3")
	s := r.signer("a/1")
	token := r.invite(s, "b/1")
	_, err := r.signer("a/2").Enrol(token, r.applicant("b/1"))
	require.ErrorIs(t, err, ErrBadToken, "another signer could not know that it has been used")

	var rivals sync.WaitGroup
	var winner atomic.Pointer[Applicant]
	var wins atomic.Int32
	for range 8 {
		a := r.applicant("b/1")
		rivals.Go(func() {
			if _, err := s.Enrol(token, a); err == nil {
				winner.Store(&a)
				wins.Add(1)
			}
		})
	}
	rivals.Wait()
	require.EqualValues(t, 1, wins.Load())

	s.book, err = Open(filepath.Dir(s.book.path), r.authority.Trust())
	require.NoError(t, err)
	_, err = s.Enrol(token, r.applicant("b/1"))
	require.ErrorIs(t, err, ErrBadToken, "after a restart")
	before := s.book.View()
	_, err = s.Enrol(token, *winner.Load())
	require.NoError(t, err, "the same request may be repeated")
	require.Same(t, before, s.book.View())
	require.NoError(t, s.Expel("b/1", "ana"))
	_, err = s.Enrol(token, *winner.Load())
	require.ErrorIs(t, err, ErrBadToken)
}

func TestBadApplicantsAreRefused(t *testing.T) {
	r := newRig(t, "a/1")
	s := r.signer("a/1")
	first := s.book.View().Members["a/1"]
	for want, spoil := range map[string]func(*Applicant){
		"not of the form HOST:PORT": func(a *Applicant) { a.Address = "nowhere" },
		"must name the host":        func(a *Applicant) { a.API = "0.0.0.0:1" },
		"need a port each":          func(a *Applicant) { a.API = a.Address },
		"not a P-256":               func(a *Applicant) { a.TLSKey = nil },
		"a/1 has it":                func(a *Applicant) { a.Address = first.API },
		"it is that of a/1":         func(a *Applicant) { a.DatagramKey = first.DatagramKey },
	} {
		a := r.applicant("a/2")
		spoil(&a)
		_, err := s.Enrol(r.invite(s, "a/2"), a)
		require.ErrorContains(t, err, want)
	}
	late, err := s.Invite("a/2", r.admin, time.Now())
	require.NoError(t, err)
	_, err = s.Enrol(late, r.applicant("a/2"))
	require.ErrorContains(t, err, "it expired")
	require.Len(t, s.book.View().Members, 1)
}

func TestAJoinTokenDiesWithTheCredentialThatMadeIt(t *testing.T) {
	r := newRig(t, "a/1")
	s := r.signer("a/1")
	token := r.invite(s, "a/2")
	_, err := s.Revoke(r.admin.Name, "", "bo", s.Now())
	require.NoError(t, err)
	_, err = s.Enrol(token, r.applicant("a/2"))
	require.ErrorContains(t, err, "has been revoked")
	require.Len(t, s.book.View().Members, 1)
}

func TestOnlyALiveAdminsTokenOpensAGateway(t *testing.T) {
	r := newRig(t, "a/1")
	s := r.signer("a/1")
	second, viewer, unlisted := r.admin, r.admin, r.admin
	second.Secret, viewer.Role, unlisted.Secret = "second", pki.Viewer, "guessed"
	for _, o := range []pki.Operator{second, second, viewer} {
		_, _, err := s.Issue(o, "ana", s.Now())
		require.NoError(t, err)
	}
	require.Len(t, s.book.View().Credentials, 3)
	_, err := s.Revoke("admin", r.admin.TokenID().Credential(), "ana", s.Now())
	require.NoError(t, err)
	_, err = s.Revoke("other", second.TokenID().Credential(), "ana", s.Now())
	require.ErrorIs(t, err, ErrUnknown)

	v := s.book.View()
	require.ErrorIs(t, v.CheckAdmin(r.admin.TokenID()), pki.ErrRevoked)
	require.NoError(t, v.CheckAdmin(second.TokenID()))
	require.ErrorContains(t, v.CheckAdmin(viewer.TokenID()), "lists no admin's credential")
	for _, id := range []pki.TokenID{unlisted.TokenID(), {}} {
		require.ErrorIs(t, v.CheckAdmin(id), ErrUnknown)
	}
}

// Two signers that cannot hear each other give away the same names, and found the same site.
func TestBooksAgreeWhateverOrderTheyHearIn(t *testing.T) {
	r := newRig(t, "a/1", "a/2", "a/3")
	one, other := r.signer("a/1"), r.signer("a/2")
	r.enrol(one, "b/1", "b/2", "b/3")
	r.enrol(other, "b/3", "b/4", "b/5")
	require.NoError(t, other.Expel("b/4", "ana"))
	later := r.authority.Sign([]byte{200, 0xa0}) // of a kind that a later release has added
	all := slices.Concat(one.book.View().except(nil), other.book.View().except(nil), [][]byte{later})
	want := r.book(all).View()
	require.Equal(t, one.book.View().Members["b/3"], want.Members["b/3"])
	require.Equal(t, one.book.Roster().Founders("b"), want.founders["b"])
	require.Contains(t, want.except(nil), later)

	empty := wire.Append([]byte{format}, [][]byte{})
	rapid.Check(t, func(t *rapid.T) {
		b := &Book{trust: r.authority.Trust()}
		require.NoError(t, b.load(empty))
		for some := range slices.Chunk(rapid.Permutation(all).Draw(t, "order"), rapid.IntRange(1, 5).Draw(t, "batch")) {
			_, err := b.merge(some)
			require.NoError(t, err)
		}
		got := *b.View()
		got.Stale = want.Stale
		require.Equal(t, *want, got)
	})
}

func TestAnotherClustersEntriesAreRefused(t *testing.T) {
	r, foreign := newRig(t, "a/1"), newRig(t, "a/1")
	b := r.book(r.first)
	before := b.View()
	require.ErrorContains(t, b.add(sign(foreign.authority, removed{Node: "a/1"})), "not signed by this cluster's key")
	require.Same(t, before, b.View())
	_, err := Open(filepath.Dir(b.path), foreign.authority.Trust())
	require.ErrorContains(t, err, "another cluster's")
}

func TestARemovalHoldsAlthoughItCannotBeSaved(t *testing.T) {
	r := newRig(t, "a/1", "a/2", "a/3")
	s := r.signer("a/1")
	dir := filepath.Dir(s.book.path)
	require.NoError(t, os.RemoveAll(dir))
	require.ErrorContains(t, s.Expel("a/2", "ana"), "save the roster")
	require.True(t, s.book.Roster().Removed("a/2"))

	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, s.Expel("a/2", "ana"))
	b, err := Open(dir, r.authority.Trust())
	require.NoError(t, err)
	require.True(t, b.Roster().Removed("a/2"))
}

func FuzzBook(f *testing.F) {
	r, foreign := newRig(f, "a/1"), newRig(f, "a/1")
	f.Add(wire.Append([]byte{format}, foreign.first))
	f.Add(facts.Append(nil, joined{stamp("ana"), r.applicant("a/2")}))
	f.Add(messages.Append(nil, news{foreign.first}))
	f.Fuzz(func(t *testing.T, data []byte) {
		b := &Book{trust: r.authority.Trust()}
		if b.load(data) == nil {
			require.Empty(t, b.View().entries, "nothing that is in a book is unsigned")
		}
		k := &Keeper{Book: b, rumours: make(chan rumour, 1), cfg: Config{Send: func(cluster.Node, []byte) {}}}
		require.NoError(t, b.load(wire.Append([]byte{format}, [][]byte{r.authority.Sign(data)})), "whatever is signed is kept")
		k.Receive("a/2", data)
	})
}

func TestALateIssueIsRefusedAfterARevocation(t *testing.T) {
	r := newRig(t, "a/1")
	s, second := r.signer("a/1"), r.admin
	second.Secret = "second"
	seen := s.Now()
	_, err := s.Revoke(r.admin.Name, "", "bo", s.Now())
	require.NoError(t, err)
	_, _, err = s.Issue(second, "bo", seen)
	require.ErrorIs(t, err, ErrChanged)
	_, _, err = s.Issue(second, "bo", s.Now())
	require.NoError(t, err)
}
