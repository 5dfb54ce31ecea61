package save

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

// Service names the streams on which a site's stores talk.
const Service = "save"

const (
	dialWithin   = 3 * time.Second
	answerWithin = 20 * time.Second // for a read on a busy disk

	// A read is at most a stretch that begins within a page.
	mostRead = stretchPages + 1
)

type (
	// open begins a stream on which the node that dialled reads one file, whatever becomes of its name.
	open struct{ Key Key }

	// The pages of a read follow an outcome that has no Reason.
	read struct {
		Offset int64
		Pages  int
	}

	// secure is a stream's only question.
	secure struct {
		Key  Key
		From []cluster.Node
	}

	// outcome answers each of those.
	outcome struct {
		Reason string
		Kind   int // one more than its place in kinds, or zero
	}
)

var frames = wire.NewUnion(map[byte]any{1: open{}, 2: read{}, 3: secure{}, 4: outcome{}})

// kinds are the errors that can be told apart at the other end, the most telling first.
var kinds = []error{ErrGone, ErrNoRoom, errDamaged}

func outcomeOf(err error) (o outcome) {
	if err != nil {
		o.Reason = err.Error()
	}
	for i, kind := range kinds {
		if errors.Is(err, kind) {
			return outcome{o.Reason, i + 1}
		}
	}
	return o
}

// Error makes an outcome that has a Reason the error that it was made of.
func (o outcome) Error() string { return o.Reason }

func (o outcome) Is(kind error) bool {
	return o.Kind > 0 && o.Kind <= len(kinds) && kinds[o.Kind-1] == kind
}

func ask(conn net.Conn, question any) error {
	if _, err := conn.Write(frames.Frame(question)); err != nil {
		return err
	}
	answer, err := frames.ReadFrame(conn)
	switch o, ok := answer.(outcome); {
	case err != nil:
		return err
	case !ok:
		return fmt.Errorf("unexpected %T", answer)
	case o.Reason != "":
		return o
	}
	return nil
}

// dial opens a stream that is closed when ctx ends.
func (s *Store) dial(ctx context.Context, to cluster.Node) (net.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	conn, err := s.cfg.Dial(dialling, to)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// Secure returns nil once a node has a durable copy that it has just read and verified. The node fetches what it lacks from the others.
// It waits for a node that hangs until ctx ends.
func (s *Store) Secure(ctx context.Context, k Key, at cluster.Node, from []cluster.Node) error {
	if at == s.cfg.Self {
		return s.secure(ctx, k, from)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := s.dial(ctx, at)
	if err == nil {
		err = ask(conn, secure{k, from})
	}
	if err != nil {
		return fmt.Errorf("keep the saved memory at %s: %w", at, err)
	}
	return nil
}

type remoteFile struct {
	mu sync.Mutex
	net.Conn
}

func (s *Store) openRemote(ctx context.Context, at cluster.Node, k Key) (file, error) {
	conn, err := s.dial(ctx, at)
	if err != nil {
		return nil, err
	}
	f := &remoteFile{Conn: conn}
	return f, f.ask(open{k}, nil)
}

func (f *remoteFile) read(p []byte, offset int64) error {
	return f.ask(read{offset, len(p) / page.Size}, p)
}

func (f *remoteFile) ask(question any, pages []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.SetDeadline(time.Now().Add(answerWithin))
	err := ask(f.Conn, question)
	if _, answered := errors.AsType[outcome](err); answered {
		return err
	}
	if err == nil {
		_, err = io.ReadFull(f, pages)
	}
	if err != nil { // a late answer must not pass for the next one
		f.Close()
	}
	return err
}

// Serve answers a stream that another node's store has dialled, and closes it.
func (s *Store) Serve(ctx context.Context, from cluster.Node, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	first, err := frames.ReadFrame(conn)
	if from.Site() != s.cfg.Self.Site() {
		first, err = nil, fmt.Errorf("%s is at another site", from)
	}
	switch q := first.(type) {
	case open:
		err = s.serveFile(conn, q.Key)
	case secure:
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel()
		watching.Go(func() {
			_, _ = conn.Read(make([]byte, 1)) // the asker has nothing more to say, unless it hangs up
			cancel()
		})
		_ = answer(conn, s.secure(ctx, q.Key, q.From))
		return
	}
	if err != nil {
		_ = answer(conn, err)
	}
}

func answer(conn net.Conn, err error) error {
	_, err = conn.Write(frames.Frame(outcomeOf(err)))
	return err
}

// serveFile returns nil when the other end has gone.
func (s *Store) serveFile(conn net.Conn, k Key) error {
	f, err := s.local(k)
	if err != nil {
		return err
	}
	defer f.Close()
	for ended := answer(conn, nil); ended == nil; {
		frame, _ := frames.ReadFrame(conn)
		q, ok := frame.(read)
		if !ok {
			break
		} else if q.Pages < 0 || q.Pages > mostRead {
			return fmt.Errorf("a read of %d pages is over the limit of %d", q.Pages, mostRead)
		}
		room := page.Borrow(q.Pages)
		err := f.read(room, q.Offset)
		if ended = answer(conn, err); ended == nil && err == nil {
			_, ended = conn.Write(room)
		}
		page.Return(room)
	}
	return nil
}
