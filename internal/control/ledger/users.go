package ledger

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A token belongs to its user, and outlives the desktops that list it. So a site keeps a record of each user to whom it has issued one,
// or whose desktop it has deleted or given away, and tells the registrars of the user's name. A record opens nothing by itself, unless a token is Missed:
// it is where a desktop gets the tokens of its user's generation, and where a revocation finds them. Records only grow by merging, and revocations reach them all.

// maxUserTokens bounds a record. It is more than a desktop lists, since a user's desktops may list different ones.
const maxUserTokens = 4 * MaxTokens

// Users holds the unexpired tokens of each user, oldest first. The slices are replaced, never changed, and none is empty.
type Users map[string][]Token

// UserRegistrars returns the sites that are told of all a user's tokens.
func (s *State) UserRegistrars(user string) []cluster.Site { return s.Registrars("user " + user) }

// remember merges tokens into a user's record, and reports whether any was new.
func (t *txn) remember(user string, tokens []Token) (news bool) {
	record, past := Access{User: user, Tokens: slices.Clone(t.Users[user])}, t.surelyPast()
	for _, token := range tokens {
		if t.Version < Version5 {
			token.Generation, token.Missed = 0, false
		}
		t.noteGeneration(user, token.Generation)
		switch i := slices.IndexFunc(record.Tokens, func(known Token) bool { return known.ID == token.ID }); {
		case !token.Live(past):
		case i < 0:
			record.Tokens, news = append(record.Tokens, token), true
		default: // its generation rises if a newcomer turns out to be its user
			known := &record.Tokens[i]
			news = news || token.Generation > known.Generation
			known.Generation, known.Missed = max(known.Generation, token.Generation), known.Missed || token.Missed
		}
	}
	t.Revoked.enforce(&record)
	kept := slices.DeleteFunc(record.Tokens, func(token Token) bool { return token.ID.Expired(past) })
	if len(kept) > maxUserTokens {
		kept = slices.DeleteFunc(kept, func(token Token) bool { return token.Revoked })
	}
	slices.SortStableFunc(kept, func(a, b Token) int { return a.Issued.Compare(b.Issued) })
	if len(kept) > 0 {
		t.Users = with(t.Users, user, keepLast(kept, maxUserTokens))
	} else if delete(t.Users, user); len(t.Users) == 0 {
		t.Users = nil
	}
	return news
}

// register is remember for tokens of one of this site's desktops.
func (t *txn) register(user string, tokens []Token) {
	if t.Version < Version4 || user == "" || !t.remember(user, tokens) {
		return
	}
	sites := t.UserRegistrars(user)
	if t.Version >= Version5 && slices.ContainsFunc(tokens, func(token Token) bool { return token.Missed }) {
		sites = t.Directory.Sites
	}
	for _, site := range sites {
		t.oweUser(site, user)
	}
}

// missedBy returns the tokens that a desktop lacks since its site was silent.
func (t *txn) missedBy(d *Desktop) []Token {
	if !d.InUse() || d.Lapsed || d.Attempt != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Users[d.User]), func(token Token) bool {
		return !token.Missed || token.Generation != d.Generation || !token.Live(t.now) || d.Standing(token.ID) != Stranger
	})
}

func (t *txn) oweUser(site cluster.Site, user string) {
	if site != t.Site && !t.LostSites[site] {
		t.OwedUsers = with(t.OwedUsers, site, with(t.OwedUsers[site], user, t.Index))
	}
}

// registerDropped keeps the tokens that a desktop stops listing, other than by leaving. They may be from before protocol version 4, or from another site.
func (t *txn) registerDropped(old, d *Desktop) {
	if old.Presence == Resident && d.Presence != Away && (d.User != old.User || len(d.Tokens) < len(old.Tokens)) {
		t.register(old.User, old.owned(old.Tokens...))
	}
}

// registerAll begins the records of a ledger that has reached protocol version 4.
func (t *txn) registerAll() {
	for _, name := range t.Names() {
		d := t.Desktops[name]
		t.register(d.User, d.owned(d.Tokens...))
	}
}

// enforceOnUsers marks what has been revoked in every record, and drops what has expired.
func (t *txn) enforceOnUsers() {
	past := t.surelyPast()
	for user, tokens := range t.Users {
		if slices.ContainsFunc(tokens, func(token Token) bool {
			return token.ID.Expired(past) || !token.Revoked && t.Revoked.ends(user, token)
		}) {
			t.remember(user, nil)
		}
	}
}

// LearnUsers merges another site's records.
type LearnUsers struct {
	From  cluster.Site
	Users Users
}

func (LearnUsers) needs() int { return Version4 }

func (c LearnUsers) apply(t *txn) error {
	// A site that is owed a sweep may be lost before it has acted on that, and no date can say which of its tokens are older.
	if slices.ContainsFunc(t.Revoked.Owed[c.From], func(r Revocation) bool { return r.Sweep.ID != 0 && c.Users[r.Sweep.User] != nil }) {
		return ErrBusy
	}
	for user, tokens := range c.Users {
		t.remember(user, tokens)
	}
	t.editAll(func(d *Desktop) bool { return c.Users[d.User] != nil && len(t.missedBy(d)) > 0 }, func(d *Desktop) { t.listAll(d, t.missedBy(d)) })
	return nil
}

// UsersDelivered records that another site has some users' records as they were at Index.
type UsersDelivered struct {
	Site  cluster.Site
	Users []string
	Index uint64
}

func (UsersDelivered) needs() int { return Version4 }

func (c UsersDelivered) apply(t *txn) error {
	maps.DeleteFunc(t.OwedUsers[c.Site], func(user string, since uint64) bool { return since <= c.Index && slices.Contains(c.Users, user) })
	if len(t.OwedUsers[c.Site]) == 0 {
		t.forgiveUsers(c.Site)
	}
	return nil
}

func (t *txn) forgiveUsers(site cluster.Site) {
	if delete(t.OwedUsers, site); len(t.OwedUsers) == 0 {
		t.OwedUsers = nil
	}
}

// RegisteredAt returns the users of whose records a site is a registrar, in no order.
func (s *State) RegisteredAt(site cluster.Site) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.Users)), func(user string) bool { return !slices.Contains(s.UserRegistrars(user), site) })
}

// RetellUsers owes a site all the records of which it is a registrar, since it is new to them or may have lost them.
type RetellUsers struct{ Site cluster.Site }

func (RetellUsers) needs() int { return Version4 }

func (c RetellUsers) apply(t *txn) error {
	for _, user := range t.RegisteredAt(c.Site) {
		t.oweUser(c.Site, user)
	}
	return nil
}
