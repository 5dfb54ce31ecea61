package consensus

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// The second record of a log's file is its label, which names its cluster. It has the form of a hard state
// with one field that Raft does not know, so a release that writes no label passes over it.

const labelField = 1000

func labelPrefix() []byte {
	return protowire.AppendTag([]byte{hardStateRecord}, labelField, protowire.BytesType)
}

// Label returns the record that marks a log's file as a cluster's.
func Label(cluster string) []byte { return protowire.AppendString(labelPrefix(), cluster) }

func isLabel(record []byte) bool { return bytes.HasPrefix(record, labelPrefix()) }

// foreign reports whether a log that was read from a file is another cluster's or another site's.
func (cfg Config) foreign(log *logImage) bool {
	return log.label != nil && !bytes.Equal(log.label, Label(cfg.Cluster)) || len(cfg.Founders) > 0 && log.leavesOut(cfg.Nodes...)
}
