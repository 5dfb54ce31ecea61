package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A site's log is founded once, and only by nodes that have never had one (L4).

// unusableSuffix names the copy of a log's file that was damaged, or another site's.
const unusableSuffix = ".unusable"

var errForeign = errors.New("it is another site's or another cluster's, or it names no cluster and the last one here did")

// readLog returns a nil log for a file that is empty. It makes one that is missing.
func readLog(fs vfs.FS, path string) (*record.Log, *logImage, error) {
	var records [][]byte
	file, err := record.Resume(fs, path, func(r record.Record) error {
		records = append(records, r.Head)
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("open the ledger: %w", err)
	} else if len(records) == 0 {
		return file, nil, nil
	}
	log, err := parseLog(records)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read the ledger %s: %w", path, err), file.Close())
	}
	return file, log, nil
}

// keepUnusable gives a file a second name, under which it outlasts the log that replaces it.
func keepUnusable(fs vfs.FS, path string) error {
	if err := fs.RemoveAll(path + unusableSuffix); err != nil {
		return err
	}
	return fs.Link(path, path+unusableSuffix)
}

// leavesOut reports whether the log has a group, and none of the nodes is in it or has joined it since.
func (l *logImage) leavesOut(nodes ...cluster.Node) bool {
	conf := l.snapshot.GetMetadata().GetConfState()
	ids := slices.Concat(conf.GetVoters(), conf.GetLearners())
	for _, e := range l.entries {
		if c := confChange(e); c != nil {
			ids = append(ids, c.GetNodeId())
		}
	}
	return len(ids) > 0 && !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return slices.Contains(ids, raftID(n)) })
}

// LeavesOut reports whether the file at path is the sound log of a group that the node is not in. It blocks.
func LeavesOut(fs vfs.FS, path string, node cluster.Node) bool {
	file, log, err := readLog(fs, path)
	if err != nil {
		return false
	}
	defer file.Close()
	return log != nil && log.leavesOut(node)
}

// Replay applies the log at path to a new machine, and returns only the machine's error. A log that cannot be read applies nothing,
// since a member would take another's in its place. It blocks.
func Replay(fs vfs.FS, path string, to Machine) error {
	var log *logImage
	if existing, err := fs.Open(path); err == nil { // or readLog would make one
		defer existing.Close()
		var file *record.Log
		if file, log, err = readLog(fs, path); err == nil {
			defer file.Close()
		}
	}
	if log == nil {
		return nil
	}
	err := to.Restore(log.snapshot.GetData())
	for _, e := range log.entries {
		if err == nil && confChange(e) == nil && len(e.GetData()) > 0 {
			err = to.Apply(e.GetIndex(), e.GetTerm(), e.GetData())
		}
	}
	return err
}

// Bereft reports whether this member has lost its log, and no node that has answered has one with any entry. It then waits for one.
func (m *Member) Bereft() bool {
	if m.census == nil || m.raft != nil || !m.log.lost {
		return false
	}
	log, _ := m.newest()
	_, index := log.last()
	return index == 1
}
