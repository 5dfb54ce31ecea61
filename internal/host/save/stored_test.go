package save

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var recordAs = flag.String("record-formats", "", "write a release's save to testdata, under the given `name`")

// Each folder in testdata is a node's folder of saves, as some release wrote it. None is ever changed or removed, and neither is what contentOf returns.
func TestEveryStoredFormatOfASaveStillLoads(t *testing.T) {
	r := newRig(t, testPages)
	k, cfg := r.saved(a), r.stores[a].cfg
	if *recordAs != "" {
		require.NoError(t, os.CopyFS(filepath.Join("testdata", *recordAs), os.DirFS(cfg.Dir)))
	}
	folders, err := filepath.Glob("testdata/release-*")
	require.NoError(t, err)
	require.NotEmpty(t, folders)
	for _, folder := range folders {
		cfg.Dir = t.TempDir()
		require.NoError(t, os.CopyFS(cfg.Dir, os.DirFS(folder)))
		r.stores[a], err = Open(cfg)
		require.NoError(t, err, folder)
		require.Equal(t, []Key{k}, r.stores[a].List(), folder)
		require.NoError(t, r.load(k, a, a), folder)
	}
}
