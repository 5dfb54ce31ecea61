package record

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

const path = "log"

// load opens the log and returns its records, each as its head and body joined.
func load(fs vfs.FS) (l *Log, contents []string, err error) {
	var records []Record
	l, err = Open(fs, path, func(r Record) error {
		records = append(records, r)
		return nil
	})
	for i := 0; err == nil && i < len(records); i++ {
		body := make([]byte, records[i].End-records[i].Body)
		if len(body) > 0 {
			err = l.ReadAt(body, records[i].Body)
		}
		contents = append(contents, string(records[i].Head)+string(body))
	}
	return l, contents, err
}

func mustLoad(t require.TestingT, fs vfs.FS) (*Log, []string) {
	l, contents, err := load(fs)
	require.NoError(t, err)
	return l, contents
}

func TestTheLogKeepsWhatWasSyncedThroughCrashesAndFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, random := memfs.New(), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		l, all := mustLoad(t, fs)
		allowed := [][]string{nil} // what a crash may leave
		requireAllowed := func(got []string) {
			require.True(t, slices.ContainsFunc(allowed, func(want []string) bool { return slices.Equal(want, got) }))
		}
		failIn := 0
		fs.SetHook(func(op memfs.Op, _ string) error {
			if op == memfs.OpRead {
				return nil
			}
			clone := fs.Clone()
			clone.Crash(random)
			_, got := mustLoad(t, clone)
			requireAllowed(got)
			if failIn--; failIn == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		reopen := func() {
			var err error
			if l, all, err = load(fs); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				l, all = mustLoad(t, fs)
			}
			requireAllowed(all)
			allowed = [][]string{all}
		}
		settle := func(t *rapid.T, err error, synced bool) {
			if err != nil {
				require.ErrorIs(t, l.Append(nil), syscall.ENOSPC)
				require.ErrorIs(t, l.Sync(), syscall.ENOSPC)
				reopen()
			} else if synced {
				allowed = [][]string{all}
			}
		}
		part := func(t *rapid.T) []byte {
			return bytes.Repeat([]byte{byte(random.Uint32())}, rapid.IntRange(0, 1500).Draw(t, "length"))
		}

		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				head, a, b := part(t), part(t), part(t)
				all = append(slices.Clone(all), string(slices.Concat(head, a, b)))
				allowed = append(allowed, all)
				settle(t, l.Append(head, a, b), false)
			},
			"sync": func(t *rapid.T) { settle(t, l.Sync(), true) },
			"replace": func(t *rapid.T) {
				head := part(t)
				all = []string{string(head)}
				allowed = append(allowed, all)
				if fresh, err := Create(fs, path, head); err != nil {
					require.ErrorIs(t, err, syscall.ENOSPC)
					reopen()
				} else {
					l, allowed = fresh, [][]string{all}
				}
			},
			"fail soon": func(*rapid.T) { failIn = 1 + random.IntN(4) },
			"restart":   func(*rapid.T) { reopen() },
			"crash":     func(*rapid.T) { fs.Crash(random); reopen() },
		})
	})
}

// twoRecords returns a disk with a synced log, whose last record has the only body.
func twoRecords(t require.TestingT) (*memfs.FS, *Log) {
	fs := memfs.New()
	l, err := Create(fs, path, []byte("first"))
	require.NoError(t, err)
	require.NoError(t, l.Append([]byte("second"), []byte("body")))
	require.NoError(t, l.Sync())
	return fs, l
}

func TestAnyFlipOutsideABodyIsDamageEvenInTheLastRecord(t *testing.T) {
	fs, l := twoRecords(t)
	for offset := range l.End() {
		clone := fs.Clone()
		require.NoError(t, clone.Flip(path, offset))
		if _, contents, err := load(clone); offset < l.End()-int64(len("body")) {
			require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
		} else {
			require.Len(t, contents, 2)
		}
	}
}

func TestLosingTheEndOfASyncedLogIsDamage(t *testing.T) {
	fs, l := twoRecords(t)
	for size := l.End() - 1; size >= 0; size-- {
		require.NoError(t, l.file.Truncate(size))
		_, _, err := load(fs)
		require.ErrorIs(t, err, ErrDamaged, "size %d", size)
	}
}

func TestARecordBehindATornOneNeverComesBack(t *testing.T) {
	fs, l := twoRecords(t)
	torn := l.End()
	require.NoError(t, l.Append([]byte("torn")))
	require.NoError(t, l.Append([]byte("orphan")))
	_, err := l.file.WriteAt(make([]byte, Overhead+len("torn")), torn)
	require.NoError(t, err)

	l, _ = mustLoad(t, fs)
	require.NoError(t, l.Append([]byte("same")))
	_, contents := mustLoad(t, fs)
	require.Equal(t, []string{"first", "secondbody", "same"}, contents)
}

func TestASummaryIsRightOrDamagedEvenIfTheWatermarkIsLost(t *testing.T) {
	fs, l := twoRecords(t)
	start := l.End()
	require.NoError(t, l.Seal([]byte("summary")))
	require.ErrorIs(t, l.Append(nil), errSealed)
	_, err := l.file.WriteAt(encodePreamble(Start), 0)
	require.NoError(t, err)
	for offset := int64(Start); offset < l.End(); offset++ {
		clone := fs.Clone()
		require.NoError(t, clone.Flip(path, offset))
		sealed, err := OpenSealed(clone, path)
		require.NoError(t, err)
		if r, err := sealed.Summary(); offset < start {
			require.NoError(t, err)
			require.Equal(t, "summary", string(r.Head))
		} else {
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestALaterVersionIsRefusedAndIsNotDamage(t *testing.T) {
	preamble := encodePreamble(Start)
	preamble[4]++
	binary.LittleEndian.PutUint32(preamble[16:], Checksum(preamble[:16]))
	_, err := readPreamble(bytes.NewReader(preamble), Start)
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestOnlySmallSyncsLayZerosAhead(t *testing.T) {
	for length, wantGrowths := range map[int]int{4096: 25, 2 * smallSync: 200} {
		fs := memfs.New()
		l, _ := mustLoad(t, fs)
		growths := 0
		for range 200 {
			before := l.Size()
			require.NoError(t, l.Append(make([]byte, length)))
			require.NoError(t, l.Sync())
			require.LessOrEqual(t, l.Size()-l.End(), l.End()/runwayPart+int64(length))
			require.True(t, length <= smallSync || l.Size() == l.End())
			if l.Size() > before {
				growths++
			}
		}
		require.LessOrEqual(t, growths, wantGrowths)
		fs.Crash(rand.New(rand.NewPCG(1, 1)))
		_, contents := mustLoad(t, fs)
		require.Len(t, contents, 200)
	}
}

func FuzzOpen(f *testing.F) {
	fs, _ := twoRecords(f)
	seed, err := vfs.ReadFile(fs, path)
	require.NoError(f, err)
	f.Add(seed)
	f.Add(append(seed, seed[Start:Start+30]...))
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := memfs.New()
		require.NoError(t, vfs.WriteFile(fs, path, content))
		if l, before, err := load(fs); err == nil {
			require.NoError(t, l.Append([]byte("next")))
			_, after := mustLoad(t, fs)
			require.Equal(t, append(before, "next"), after)
		}
	})
}
