//go:build linux

package roster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// tendEvery is how often a node looks for the cluster's key in its folder, and at its certificate's age.
	tendEvery = 5 * time.Second

	// exchangeWithin bounds one question and its answer on a stream.
	exchangeWithin = 20 * time.Second
)

// ErrNoKey means that a node is not a signer at present.
var ErrNoKey = errors.New("does not hold the cluster's key")

// messages encodes what keepers send each other.
var messages = wire.NewUnion(map[byte]any{1: digest{}, 2: news{}, 3: pull{}, 4: renewal{}, 5: renewed{}})

// Config is what a Keeper needs. Every field is required.
type Config struct {
	Book      *Book
	Identity  *pki.Identity
	Authority string // the folder in which the cluster's key may be, now or later
	Transport *wan.Transport
	Log       *slog.Logger

	// Send passes a datagram to another node's Receive, or drops it. It does not wait.
	Send func(to cluster.Node, payload []byte)
}

// A Keeper keeps a node's book in step with the others' and its certificate fresh. It is safe for concurrent use.
type Keeper struct {
	*Book
	cfg     Config
	self    cluster.Node
	rumours chan rumour
	ask     func(ctx context.Context, to cluster.Node, question any) (answer any, err error)
	signing sync.Mutex // see Signer.turn
	matched sync.Map   // by node, its latest digest that was also this book's
	hails   sync.Map   // by site
	lags    sync.Map   // likewise

	level    sync.Map    // the nodes with which the book has been level since this daemon started
	heardOut atomic.Bool // half of the sites have answered a comparison, and the rest have had their time
	contacts contacts
}

// NewKeeper returns a Keeper that answers other nodes as soon as the transport runs.
func NewKeeper(cfg Config) *Keeper {
	k := newKeeper(cfg)
	k.ask = k.dial
	cfg.Transport.Handle(service, k.serve)
	return k
}

func newKeeper(cfg Config) *Keeper {
	k := &Keeper{Book: cfg.Book, cfg: cfg, self: cfg.Identity.Node(), rumours: make(chan rumour, maxRumours)}
	k.contacts.load(filepath.Join(filepath.Dir(k.path), ContactsFile))
	return k
}

// Run works until ctx ends, which is no error.
func (k *Keeper) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { k.gossip(ctx) })
	workers.Go(func() { k.listen(ctx) })
	workers.Go(func() { k.tend(ctx) })
	workers.Go(func() { k.seek(ctx) })
	workers.Wait()
	return nil
}

// Signer reads the cluster's key, which is not kept in memory between requests.
func (k *Keeper) Signer() (Signer, error) {
	authority, err := pki.LoadAuthority(k.cfg.Authority)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Signer{}, fmt.Errorf("%s %w", k.self, ErrNoKey)
	case err != nil:
		return Signer{}, fmt.Errorf("%s %w: %w", k.self, ErrNoKey, err)
	case authority.Trust().Fingerprint() != k.trust.Fingerprint():
		return Signer{}, fmt.Errorf("%s %w: the key in %s is another cluster's", k.self, ErrNoKey, k.cfg.Authority)
	}
	return Signer{authority, k.Book, k.self, &k.signing}, nil
}

func (k *Keeper) tend(ctx context.Context) {
	var retry time.Time
	asked := 0 // how many nodes had held the key at the last try; a new one is asked at once
	for tick := time.Tick(tendEvery); ; {
		err := k.add(nil) // saves what an earlier call could not
		if !slices.Contains(k.View().holders, k.self) {
			if signer, none := k.Signer(); none == nil {
				err = signer.announce()
			}
		}
		if err != nil {
			k.cfg.Log.Error("changes to the roster would not outlive this daemon", "error", err)
		}
		if err := k.contacts.save(); err != nil {
			k.cfg.Log.Warn("cannot record when the roster was last compared", "error", err)
		}
		if now, holders := time.Now(), len(k.View().holders); k.renewalDue() && (now.After(retry) || holders > asked) {
			retry, asked = now.Add(renewRetry), holders
			k.renew(ctx)
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// service is the stream on which a node asks one question, and gets one answer.
const service = "roster"

func (k *Keeper) serve(_ context.Context, from cluster.Node, conn *wan.Conn) {
	_ = conn.SetDeadline(time.Now().Add(exchangeWithin)) // fails only if it is closed, as the read will
	question, _ := messages.ReadFrame(conn)              // nil after an error, which the asker reports
	if answer := k.answer(from, question); answer != nil {
		_, _ = conn.Write(messages.Frame(answer))
	}
}

func (k *Keeper) answer(from cluster.Node, question any) any {
	switch q := question.(type) {
	case pull:
		return news{k.View().except(q.Have)}
	case renewal:
		return k.certify(from)
	}
	return nil
}

func (k *Keeper) dial(ctx context.Context, to cluster.Node, question any) (any, error) {
	return exchange(ctx, question, func(ctx context.Context) (*wan.Conn, error) { return k.cfg.Transport.Dial(ctx, to, service) })
}

func exchange(ctx context.Context, question any, dial func(context.Context) (*wan.Conn, error)) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeWithin)
	defer cancel()
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write(messages.Frame(question)); err != nil {
		return nil, err
	}
	return messages.ReadFrame(conn)
}

func ask[Answer any](ctx context.Context, k *Keeper, to cluster.Node, question any) (Answer, error) {
	got, err := k.ask(ctx, to, question)
	answer, ok := got.(Answer)
	if err == nil && !ok {
		err = fmt.Errorf("%s answered with a %T", to, got)
	}
	return answer, err
}
