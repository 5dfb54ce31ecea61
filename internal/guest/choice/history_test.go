//go:build long || external

package choice

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
)

// A moment is a disk, and the marks that a boot must find in its variables and its TPM. Zero is a new one's.
type moment struct {
	*sparseDisk
	variable, tpm byte
	owner         byte // of the TPM
}

func (m moment) resized(size int64) moment { m.sparseDisk = m.sparseDisk.resized(size); return m }

// A record is all that a site has of a desktop.
type record struct {
	moment
	board qemu.Board
	image int64 // its size
	id    byte
}

// A life is a desktop, and then any that is made of it.
type life struct {
	record
	*testing.T
	*rand.Rand
	snapshots   []moment
	checkpoints []record
	marks       byte
}

var errCut = errors.New("the power is cut")

// A failing disk makes only so many changes.
type failing struct {
	*sparseDisk
	left int
}

func (d *failing) WriteAt(ctx context.Context, p []byte, off int64) error {
	if d.left--; d.left < 0 {
		return errCut
	}
	return d.sparseDisk.WriteAt(ctx, p, off)
}

func (d *failing) Zero(ctx context.Context, off, length int64) error {
	return d.WriteAt(ctx, make([]byte, length), off)
}

func (l *life) store(changes int) *firmware.Store {
	return &firmware.Store{
		Disk: &failing{l.sparseDisk, changes}, Past: firmware.Past{Grown: l.size - l.image, Ends: l.board.FormerDiskBytes},
		Template: []byte{0}, Owner: firmware.Owner{l.id}, FreshTPM: l.board.FreshTPM,
	}
}

func (l *life) boot() {
	if _, _, err := l.store(l.IntN(6)).Boot(l.Context()); err != nil {
		require.ErrorIs(l, err, errCut)
	}
	s := l.store(1000)
	variables, tpm, err := s.Boot(l.Context())
	require.NoError(l, err)
	if l.board.FreshTPM && l.owner != l.id {
		l.tpm = 0
	}
	require.Equal(l, []byte{l.variable, l.tpm}, []byte{variables[0], append(tpm, 0)[0]})
	seen := l.size - firmware.AreaBytes
	for n, block := range l.blocks {
		require.True(l, n.Offset() >= seen || block[0] == 'g', "the guest sees a former area")
	}
	for range 1 + l.IntN(2) {
		l.marks++
		l.variable, l.tpm, l.owner = l.marks, l.marks, l.id
		s.Write([]byte{l.marks}, 0)
		s.NoteTPM([]byte{l.marks})
		require.NoError(l, s.Sync(l.Context()))
	}
	require.NoError(l, l.WriteAt(l.Context(), []byte("guest"), seen-page.Size<<l.IntN(8)))
}

func (l *life) grow() { l.growPast(0) }

func (l *life) growPast(least int64) {
	size := max(l.size+firmware.AreaBytes, least) + []int64{0, page.Size, mib, 3 * mib}[l.IntN(4)]
	l.board.FormerDiskBytes = slices.Clone(l.board.FormerDiskBytes)
	require.NoError(l, l.board.Grow(l.size, size))
	l.moment = l.resized(size)
}

func (l *life) snapshot() { l.snapshots = append(l.snapshots, l.resized(l.size)) }

func (l *life) checkpoint() {
	r := l.record
	r.moment = l.resized(l.size)
	l.checkpoints = append(l.checkpoints, r)
}

func (l *life) anySnapshot() moment { return l.snapshots[l.IntN(len(l.snapshots))] }

func (l *life) rollBack() {
	to := l.anySnapshot()
	for to.size > l.size || l.board.ErrIfNoRollback(to.size, l.size) != nil {
		l.growPast(to.size)
	}
	l.snapshot()
	l.moment = to.resized(l.size)
}

// recover takes the settings of a checkpoint's time too. The snapshots outlast it.
func (l *life) recover() {
	l.record = l.checkpoints[l.IntN(len(l.checkpoints))]
	l.moment = l.resized(l.size)
}

// become is for a new desktop, whose image has all of a disk.
func (l *life) become(m moment, b qemu.Board, grow int64) {
	require.NoError(l, b.Check())
	l.record = record{m.resized(m.size + grow), b, m.size, l.id + 1}
	l.snapshots, l.checkpoints = nil, nil
	l.snapshot()
	l.checkpoint()
}

func (l *life) create(m moment, b qemu.Board, private bool) {
	grow, err := needsOf(l, m).FitNew(&b, private)
	require.NoError(l, err)
	require.True(l, m.variable == 0 || grow == 0 && b.FreshTPM != private, "it has brought an area")
	l.become(m, b, grow)
}

func (l *life) clone() {
	from := l.anySnapshot()
	l.become(from, needsOf(l, from).FitCopy(l.board, true), 0)
}

func (l *life) copyCheckpoint() {
	from := l.checkpoints[l.IntN(len(l.checkpoints))].moment
	l.create(from, needsOf(l, from).FitCopy(l.board, false), true)
}

func (l *life) export() {
	l.snapshot()
	l.create(l.anySnapshot(), qemu.Board{Firmware: qemu.UEFI}, l.IntN(2) == 0)
}

func TestTheFirmwaresStateFollowsItsDiskThroughAnyHistory(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &life{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
			l.create(moment{sparseDisk: newDisk(mib)}, qemu.Board{Firmware: qemu.UEFI}, false)
			l.boot()
			usual := []func(){l.boot, l.grow, l.snapshot, l.checkpoint, l.rollBack, l.recover}
			steps := append(slices.Repeat(usual, 3), l.clone, l.copyCheckpoint, l.export)
			for range 25 {
				steps[l.IntN(len(steps))]()
			}
			l.boot()
		})
	}
}
