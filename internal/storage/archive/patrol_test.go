package archive

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func (r *rig) patrol() (*Patrol, error) {
	p, err := r.archive.Patrol()
	require.NoError(r.t, err)
	defer p.Close()
	for more := true; more && err == nil; {
		more, err = p.Advance(2)
	}
	return p, err
}

func TestAPatrolFindsJustTheMomentsThatHaveARottenBlock(t *testing.T) {
	fs := memfs.New()
	r := newRig(t, fs, "/d", 4, 1)
	var ids []ID
	rots := r.block(0)
	for _, b := range []int{0, -1, 1, 2, 0} { // the second to the fourth have it
		if b < 0 {
			r.write(rots)
		} else {
			r.write(r.block(b), r.block(3))
		}
		id, err := r.take(func() {})
		require.NoError(t, err)
		ids = append(ids, id)
	}
	p, err := r.patrol()
	require.NoError(t, err)
	require.Empty(t, p.Damaged)

	segment, err := vfs.ReadFile(fs, "/d/history/1")
	require.NoError(t, err)
	require.NoError(t, fs.Flip("/d/history/1", int64(bytes.Index(segment, rots.Data))))
	require.NoError(t, r.archive.Amend(ids[1:2], nil))
	p, err = r.patrol()
	require.NoError(t, err)
	require.Equal(t, ids[2:4], p.Damaged)
	require.Len(t, p.Rot, 1)
	require.Equal(t, rots.Hash, p.Rot[0].Hash)

	require.NoError(t, fs.Flip("/d/history/2", 20))
	_, err = r.patrol()
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAPatrolMendsTheIndex(t *testing.T) {
	fs := memfs.New()
	r := newRig(t, fs, "/d", 4, 1)
	r.write(r.block(0))
	_, err := r.take(func() {})
	require.NoError(t, err)
	require.NoError(t, fs.Flip("/d/history/"+IndexName, 20))
	_, err = r.patrol()
	require.NoError(t, err)
	r.archive, err = Open(fs, "/d/history", "/d/disk")
	require.NoError(t, err)
	r.check()
}
