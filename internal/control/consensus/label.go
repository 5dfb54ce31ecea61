package consensus

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// The second record of a log's file is its label, which names its cluster. It has the form of a hard state
// with one field that Raft does not know, so a release that writes no label passes over it.

const labelField = 1000

// labelledSuffix names an empty file that says that the log beside it has had a label, so that one without has been put there since.
const labelledSuffix = ".labelled"

func labelPrefix() []byte {
	return protowire.AppendTag([]byte{hardStateRecord}, labelField, protowire.BytesType)
}

// Label returns the record that marks a log's file as a cluster's.
func Label(cluster string) []byte { return protowire.AppendString(labelPrefix(), cluster) }

func isLabel(record []byte) bool { return bytes.HasPrefix(record, labelPrefix()) }

// foreign reports whether a log that was read from a file is, or may be, another cluster's or another site's.
func (cfg Config) foreign(log *logImage) bool {
	if log.label == nil && cfg.labelled() || log.label != nil && !bytes.Equal(log.label, Label(cfg.Cluster)) {
		return true
	}
	return len(cfg.Founders) > 0 && log.leavesOut(cfg.Nodes...)
}

func (cfg Config) labelled() bool {
	_, err := vfs.Identify(cfg.FS, cfg.Path+labelledSuffix)
	return err == nil
}

// noteLabelled follows a durable write of the whole file. It blocks, and after a failure the next such write tries again.
func (cfg Config) noteLabelled() {
	if !cfg.labelled() {
		_ = vfs.WriteFile(cfg.FS, cfg.Path+labelledSuffix, nil)
	}
}
