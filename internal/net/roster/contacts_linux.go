package roster

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// ContactsFile lies beside the roster, and so goes back with it. It holds a Contacts in JSON.
const ContactsFile = "compared"

// saveContactsEvery bounds how much older than the truth the file's dates are.
const saveContactsEvery = RecentFor / 8

// Contacts say how far a book can be trusted. They are stored, so that a daemon's restart neither ends a doubt nor begins one.
type Contacts struct {
	// Sites has when the book was last level with a node of each, or else when it first listed that site.
	Sites map[cluster.Site]time.Time

	// Restart names the last restart of the whole site since which the book has been compared.
	Restart uint64

	// Copied means that the book's folder has been found to be a copy since then.
	Copied bool
}

// contacts is safe for concurrent use.
type contacts struct {
	path    string
	found   bool
	writing sync.Mutex

	mu sync.Mutex
	Contacts
	damaged bool      // the file was, so that a site which it lacks is not new
	due     time.Time // when the file must next be written; zero while it has everything
}

// load takes a file that is missing for a new node's or an earlier release's, and one that cannot be read for the worst.
func (c *contacts) load(path string) {
	data, err := os.ReadFile(path)
	if c.path, c.found = path, !errors.Is(err, fs.ErrNotExist); c.found && (err != nil || json.Unmarshal(data, &c.Contacts) != nil) {
		c.Contacts, c.damaged = Contacts{Copied: true}, true
	}
	if c.Sites == nil {
		c.Sites = map[cluster.Site]time.Time{}
	}
	now := time.Now()
	for site, at := range c.Sites {
		if c.Sites[site] = now.Add(at.Sub(now)); at.After(now) || at.IsZero() { // from here on the monotonic clock counts
			c.Sites[site] = time.Time{}
		}
	}
}

func (c *contacts) note(site cluster.Site, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Sites[site] = at; c.due.IsZero() {
		c.due = at.Add(saveContactsEvery)
	}
}

// dates returns those of the sites, in their order.
func (c *contacts) dates(sites []cluster.Site) (dates []time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, site := range sites {
		if _, known := c.Sites[site]; !known {
			if c.Sites[site], c.due = time.Now(), time.Now(); c.damaged {
				c.Sites[site] = time.Time{}
			}
		}
		dates = append(dates, c.Sites[site])
	}
	return dates
}

// withHalf returns the latest time since which the book has been level with half of the sites.
func (c *contacts) withHalf(sites []cluster.Site) time.Time {
	if len(sites) == 0 {
		return time.Now()
	}
	return slices.SortedFunc(slices.Values(c.dates(sites)), time.Time.Compare)[len(sites)/2]
}

// before returns those of the sites with which it has not been level since the time.
func (c *contacts) before(since time.Time, sites []cluster.Site) (old []cluster.Site) {
	for i, at := range c.dates(sites) {
		if !at.After(since) {
			old = append(old, sites[i])
		}
	}
	return old
}

// save writes the file if that is due. Each date is written as its age says, in case the time of day has been set since.
func (c *contacts) save() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	now, due, saved := time.Now(), c.due, c.Contacts
	if saved.Sites = maps.Clone(c.Sites); due.IsZero() || now.Before(due) {
		c.mu.Unlock()
		return nil
	}
	c.due = time.Time{}
	c.mu.Unlock()
	for site, at := range saved.Sites {
		if !at.IsZero() {
			saved.Sites[site] = now.Add(at.Sub(now))
		}
	}
	data, err := json.Marshal(saved)
	if err == nil {
		err = vfs.WriteFile(vfs.OS, c.path, data)
	}
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.due = now.Add(saveContactsEvery)
	}
	return err
}

// Doubt reports whether the book has yet to be compared since the restart of the whole site that is named, and whether it has been copied too.
func (k *Keeper) Doubt(restart uint64) (uncompared, copied bool) {
	k.contacts.mu.Lock()
	defer k.contacts.mu.Unlock()
	return k.contacts.Restart != restart, k.contacts.Copied
}

// HadContacts reports whether an earlier daemon has left a ContactsFile.
func (k *Keeper) HadContacts() bool { return k.contacts.found }

// NoteCopied durably records that the book's folder is a copy.
func (k *Keeper) NoteCopied() error {
	return k.contacts.change(func(c *Contacts) { c.Copied = true })
}

// EndDoubt durably records that the book has been compared since the restart.
func (k *Keeper) EndDoubt(restart uint64) error {
	return k.contacts.change(func(c *Contacts) { c.Restart, c.Copied = restart, false })
}

func (c *contacts) change(change func(*Contacts)) error {
	c.mu.Lock()
	change(&c.Contacts)
	c.due = time.Now()
	c.mu.Unlock()
	return c.save()
}
