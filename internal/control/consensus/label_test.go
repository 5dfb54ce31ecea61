package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

func TestAnotherClustersLogIsNotOpenedThoughItsNodesHaveTheSameNames(t *testing.T) {
	g := newGroup(t, founded("a/1", "a/2", "a/3"))
	for name, own := range map[string]bool{g.nodes["a/1"].cfg.Cluster: true, "another": false} {
		s, found, err := openStorage(Config{Cluster: name, Site: g.site, FS: g.nodes["a/1"].fs.Clone(), Path: "ledger", Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		require.Equal(t, []bool{own, !own}, []bool{found, s.lost})
	}
}

func TestALabelPassesForAHardState(t *testing.T) {
	label := Label("cluster")
	require.EqualValues(t, hardStateRecord, label[0])
	require.NoError(t, proto.Unmarshal(label[1:], new(pb.HardState)))
}

func TestALogWithNoLabelIsOpenedOnlyWhereThereHasBeenNoneWithOne(t *testing.T) {
	g := newGroup(t, founded("a/1", "a/2", "a/3"))
	used := Config{Cluster: g.nodes["a/1"].cfg.Cluster, Site: g.site, FS: g.nodes["a/1"].fs.Clone(), Path: "ledger", Log: slog.New(slog.DiscardHandler)}
	s, _, err := openStorage(used)
	require.NoError(t, err)
	emptied := used
	emptied.FS = memfs.New()
	for _, cfg := range []Config{used, emptied} {
		_, err := record.Create(cfg.FS, cfg.Path, s.export().records()...)
		require.NoError(t, err)
		_, found, err := openStorage(cfg)
		require.NoError(t, err)
		require.Equal(t, cfg.FS == emptied.FS, found)
	}
	_, err = vfs.Identify(used.FS, used.Path+unusableSuffix)
	require.NoError(t, err, "it is kept")
}
