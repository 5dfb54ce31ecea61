package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const (
	retryWrite = 250 * time.Millisecond

	// mostWaiting is far more than waits for one write of a disk that works.
	mostWaiting = 256
)

// A waiter is called once all that memory held as it came is durable.
type waiter struct {
	topic any // unless it is nil, a later waiter with the same one may take its place
	call  func()
}

// storage is the log in memory, which changes at once, and its file, which follows.
type storage struct {
	cfg           Config
	memory        *raft.MemoryStorage
	snapshotIndex uint64
	file          *record.Log // nil until first written; the worker's while busy
	lost          bool        // the node has had a log, and the file no longer holds it

	unwritten [][]byte
	rewrite   bool // the file must be replaced, not appended to
	waiting   []waiter
	busy      bool
	err       error // of the last write

	mark     *mark.Mark
	marked   reach
	mended   clock.Time
	receding bool // the next write replaces entries
}

// openStorage reads the file. If it is missing, damaged or another site's, the log is that of a new site.
func openStorage(cfg Config) (s *storage, found bool, err error) {
	file, log, err := readLog(cfg.FS, cfg.Path)
	if log != nil && cfg.foreign(log) {
		file, log, err = nil, nil, errors.Join(errForeign, file.Close())
	}
	unusable := errors.Is(err, record.ErrDamaged) || errors.Is(err, record.ErrUnreadable) && cfg.DiskWorks() || errors.Is(err, errForeign)
	if unusable {
		cfg.Log.Error("the ledger's file is damaged, and will be copied from the other nodes", "error", err, "kept", cfg.Path+unusableSuffix)
		err = keepUnusable(cfg.FS, cfg.Path)
	}
	if err != nil {
		return nil, false, err
	}
	s = &storage{cfg: cfg, file: file, lost: log == nil && (cfg.Served || unusable)}
	s.load(cmp.Or(log, cfg.firstLog()))
	return s, log != nil, nil
}

func (s *storage) load(log *logImage) {
	s.memory, s.snapshotIndex = raft.NewMemoryStorage(), log.snapshot.GetMetadata().GetIndex()
	// An empty storage refuses none of these.
	_ = s.memory.ApplySnapshot(log.snapshot)
	_ = s.memory.Append(log.entries)
	_ = s.memory.SetHardState(log.hard)
}

func (s *storage) export() *logImage {
	hard, _, _ := s.memory.InitialState()
	snapshot, _ := s.memory.Snapshot()
	log := &logImage{hard: hard, snapshot: snapshot}
	if last, _ := s.memory.LastIndex(); last > s.snapshotIndex {
		log.entries, _ = s.memory.Entries(s.snapshotIndex+1, last+1, math.MaxUint64)
	}
	return log
}

// replace swaps the whole log, and calls durable once the file has it, unless it has been replaced again by then.
func (s *storage) replace(log *logImage, durable func()) {
	s.load(log)
	s.rewrite, s.waiting = true, nil
	memory := s.memory
	s.whenDurable(func() {
		if s.memory == memory {
			durable()
		}
	})
}

func (s *storage) append(hard *pb.HardState, snapshot *pb.Snapshot, entries []*pb.Entry) error {
	if last, _ := s.memory.LastIndex(); snapshot != nil || len(entries) > 0 && entries[0].GetIndex() <= last {
		s.receding = true
	}
	if snapshot != nil {
		if err := s.memory.ApplySnapshot(snapshot); err != nil {
			return err
		}
		s.snapshotIndex, s.rewrite = snapshot.GetMetadata().GetIndex(), true
	}
	if hard != nil {
		_ = s.memory.SetHardState(hard)
	}
	if !s.rewrite {
		s.unwritten = appendRecords(s.unwritten, entries, hard)
	}
	return s.memory.Append(entries)
}

// compact replaces the entries up to index with a snapshot.
func (s *storage) compact(index uint64, conf *pb.ConfState, state []byte) error {
	if _, err := s.memory.CreateSnapshot(index, conf, state); err != nil {
		return fmt.Errorf("snapshot the ledger: %w", err)
	}
	s.snapshotIndex, s.rewrite = index, true
	s.latestWhenDurable("compaction", func() {}) // an idle ledger writes nothing else, and a census reads the group from the file
	kept := s.cfg.SnapshotEvery / keptPart
	if first, _ := s.memory.FirstIndex(); index > first+kept {
		return s.memory.Compact(index - kept)
	}
	return nil
}

// whenDurable calls f, never before returning, once all that memory now holds is on disk.
func (s *storage) whenDurable(f func()) { s.latestWhenDurable(nil, f) }

// latestWhenDurable is whenDurable for a call that may be lost if one on the same topic follows. So a disk may fail or hang for weeks.
func (s *storage) latestWhenDurable(topic any, f func()) {
	if topic != nil && len(s.waiting) >= mostWaiting {
		s.waiting = slices.DeleteFunc(s.waiting, func(w waiter) bool { return w.topic == topic })
	}
	s.waiting = append(s.waiting, waiter{topic, f})
	s.write()
}

func (s *storage) write() {
	if s.busy || len(s.waiting) == 0 {
		return
	}
	records, rewrite, waiting := s.unwritten, s.rewrite, s.waiting
	if rewrite {
		records = slices.Insert(s.export().records(), 1, Label(s.cfg.Cluster))
	}
	s.unwritten, s.rewrite, s.waiting, s.busy = nil, false, nil, true
	var err error
	written := s.markWrite()
	s.cfg.Loop.Go(func() { err = s.save(records, rewrite) }, func() {
		if err != nil && s.err == nil {
			s.cfg.Log.Error("cannot write the ledger, so this node does not vote until it can", "error", err)
		}
		if s.err = err; err != nil {
			s.unwritten, s.rewrite, s.waiting = nil, true, append(waiting, s.waiting...)
			s.cfg.Loop.After(retryWrite, s.resume)
			return
		}
		written()
		for _, w := range waiting {
			w.call()
		}
		s.resume()
	})
}

func (s *storage) resume() {
	s.busy = false
	s.write()
}

// save runs off the loop.
func (s *storage) save(records [][]byte, rewrite bool) error {
	if rewrite {
		file, err := record.Create(s.cfg.FS, s.cfg.Path, records...)
		if err != nil {
			return err
		}
		_ = s.close() // nothing is left to lose in the old file
		s.file = file
		s.cfg.noteLabelled()
		return nil
	}
	if same, err := s.file.At(s.cfg.Path); !same { // the next write replaces it
		return cmp.Or(err, fmt.Errorf("%s has been removed or replaced while it was in use", s.cfg.Path))
	}
	for _, r := range records {
		if err := s.file.Append(r); err != nil {
			return err
		}
	}
	return s.file.Sync()
}

func (s *storage) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
