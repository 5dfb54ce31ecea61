package firmware

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var errCut = errors.New("the power is cut")

// A fakeDisk loses its power in the middle of a change, once it has made so many whole ones.
type fakeDisk struct {
	data []byte
	left int
}

func (d *fakeDisk) Size() int64 { return int64(len(d.data)) }

func (d *fakeDisk) ReadAt(_ context.Context, p []byte, off int64) error {
	copy(p, d.data[off:])
	return nil
}

func (d *fakeDisk) WriteAt(_ context.Context, p []byte, off int64) error {
	if d.left--; d.left < 0 {
		copy(d.data[off:], p[:len(p)/2])
		return errCut
	}
	copy(d.data[off:], p)
	return nil
}

func (d *fakeDisk) Zero(ctx context.Context, off, length int64) error {
	return d.WriteAt(ctx, zeros[:length], off)
}

var zeros = make([]byte, 4*AreaBytes)

func TestABootFindsWhatWasLastSyncedThroughPowerCutsAndGrowth(t *testing.T) {
	ctx, space := t.Context(), make([]byte, len(zeros))
	rapid.Check(t, func(t *rapid.T) {
		clear(space)
		disk := &fakeDisk{data: space[:AreaBytes+4096]}
		var former []int64
		var synced, tried byte
		for range rapid.IntRange(1, 8).Draw(t, "boots") {
			if len(former) < 2 && rapid.Bool().Draw(t, "grows") {
				former, disk.data = append(former, disk.Size()), space[:disk.Size()+AreaBytes]
			}
			disk.left = rapid.IntRange(0, 4).Draw(t, "changes")
			s := &Store{Disk: disk, Past: Past{Ends: former}, Template: []byte{0, 0xff}}
			variables, tpm, err := s.Boot(ctx)
			if errors.Is(err, errCut) {
				continue
			}
			require.NoError(t, err)
			require.Contains(t, []byte{synced, tried}, variables[0])
			if synced = variables[0]; synced != 0 {
				require.Equal(t, []byte{synced}, tpm)
			}
			seen := disk.data[:disk.Size()-AreaBytes]
			require.True(t, synced == 0 || bytes.Equal(seen, zeros[:len(seen)]), "the guest sees a former area")
			for {
				tried++
				s.Write([]byte{tried}, 0)
				s.NoteTPM([]byte{tried})
				if s.Sync(ctx) != nil {
					break
				}
				synced = tried
			}
		}
	})
}

func TestAMachineWhoseStateIsDamagedGetsNoNewOne(t *testing.T) {
	disk := &fakeDisk{data: make([]byte, AreaBytes), left: 2}
	for serial := range uint64(2) {
		require.NoError(t, state{serial: serial + 1, variables: []byte{1}}.write(t.Context(), disk, 0))
	}
	disk.data[headerBytes]++
	disk.data[slotBytes+headerBytes]++
	ends, err := Find(t.Context(), disk, 0, disk.Size())
	require.NoError(t, err)
	require.Equal(t, []int64{AreaBytes}, ends)
	_, _, err = (&Store{Disk: disk, Template: []byte{0}}).Boot(t.Context())
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAFreshTPMReplacesOnlyAnotherOwners(t *testing.T) {
	disk := &fakeDisk{data: make([]byte, AreaBytes), left: 100}
	boot := func(owner byte, fresh bool, next string) string {
		s := &Store{Disk: disk, Template: []byte{0}, Owner: Owner{owner}, FreshTPM: fresh}
		_, found, err := s.Boot(t.Context())
		require.NoError(t, err)
		s.NoteTPM([]byte(next))
		require.NoError(t, s.Sync(t.Context()))
		return string(found)
	}
	require.Empty(t, boot(1, false, "ann's"))
	require.Equal(t, "ann's", boot(2, false, "the import's"))
	require.Empty(t, boot(3, true, "the clone's"))
	require.Equal(t, "the clone's", boot(3, true, "the clone's, later"))
	require.Empty(t, boot(4, true, "its clone's"))
}

func FuzzReadSlot(f *testing.F) {
	disk := &fakeDisk{data: make([]byte, AreaBytes), left: 1}
	require.NoError(f, state{2, Owner{1}, []byte("variables"), []byte("tpm")}.write(f.Context(), disk, 0))
	f.Add(bytes.Clone(disk.data[:100]))
	f.Fuzz(func(t *testing.T, slot []byte) {
		clear(disk.data)
		copy(disk.data, slot)
		if _, err := readSlot(t.Context(), disk, 0); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
