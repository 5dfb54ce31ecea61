//go:build long || external

package e2e

import (
	"archive/zip"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Each archive in storedDir holds the data folders of threeSites, as some release left them when its power failed.
// An archive is never changed or removed, and neither is what storedDisk returns.
const storedDir = "testdata/stored"

var (
	recordAs   = flag.String("record-formats", "", "write a release's archive to "+storedDir+", under the given `name`")
	recordWith = flag.String("record-with", "", "the `binary` of that release, in place of the test's own")
)

// storedDisk returns the content of the archives' image, and of their desktop's disk.
func storedDisk() (image, disk []byte) {
	source := rand.NewChaCha8([32]byte{})
	image = make([]byte, 64*page.Size)
	_, _ = source.Read(image[:2*page.Size])
	copy(image[2*page.Size:], strings.Repeat("a layer's text ", 1000))
	disk = slices.Clone(image)
	clear(disk[:page.Size])
	_, _ = source.Read(disk[5*page.Size : 7*page.Size])
	copy(disk[20*page.Size+100:], strings.Repeat("an overlay's text ", 1000))
	return image, disk
}

func recordFormats(t *testing.T, file string) {
	const entries = 2100 // more than a ledger keeps without a snapshot
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true, Executable: *recordWith})
	image, content := storedDisk()
	w.must("image", "import", w.write("stored.raw", image), "--name", "stored", "--site", "south")
	disk := w.createStored("alice", "ann", image, content)
	disk.recordSnapshots()
	w.recordNotesAndADeletion(image, content)
	move(disk.desktop, north)
	w.must("node", "drain", string(w.others(cluster.Node(disk.show().GetHost()))[0]))
	for range entries {
		_, err := w.Client("north/1").SetUplink(t.Context(), &apiv1.SetUplinkRequest{Mbit: new(60.0)})
		require.NoError(t, err)
	}
	w.must("desktop", "pin", "alice", "--reason", "after the snapshot")
	w.hit(w.StopDaemon, w.Nodes(south)...) // which writes the standby out
	w.hit(w.Kill, slices.Concat(w.Nodes(north), w.Nodes(west))...)
	w.archive(file)
}

// archive writes the data folders of nodes that are all down to a new file.
func (w *world) archive(file string) {
	t := w.t
	require.NoFileExists(t, file)
	out, err := os.Create(file)
	require.NoError(t, err)
	defer out.Close()
	all := filepath.Join(w.dir, "all")
	for node, settings := range w.nodes {
		require.NoError(t, os.CopyFS(filepath.Join(all, string(node)), os.DirFS(settings.DataDir)))
	}
	archive := zip.NewWriter(out)
	require.NoError(t, archive.AddFS(os.DirFS(all)))
	require.NoError(t, archive.Close())
}

// createStored creates a desktop at south, and writes the blocks in which its disk differs from the image.
func (w *world) createStored(name, user string, image, content []byte) *mirror {
	w.must("desktop", "create", name, "--image", "stored", "--site", "south", "--memory", "64KiB", "--workload", "off", "--user", user)
	disk := w.desktop(name).open(content)
	for n := range len(content) / page.Size {
		if block := page.At(content, n); !slices.Equal(block, page.At(image, n)) {
			require.NoError(w.t, disk.device.WriteAt(w.soon(), block, int64(n)*page.Size))
		}
	}
	return disk
}

// eachArchive opens every archive in a folder, once it has recorded any that the flags ask for.
func eachArchive(t *testing.T, dir string, record, open func(*testing.T, string)) {
	t.Parallel()
	if *recordAs != "" {
		require.True(t, t.Run("record", func(t *testing.T) { record(t, filepath.Join(dir, *recordAs+".zip")) }))
	}
	archives, err := filepath.Glob(filepath.Join(dir, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, file := range archives {
		t.Run(filepath.Base(file), func(t *testing.T) { open(t, file) })
	}
}

// unarchive returns a cluster whose nodes are down and have an archive's data folders, and a function for each site that boots all but the dead.
func unarchive(t *testing.T, file string, dead ...cluster.Node) (w *world, boot map[cluster.Site]func()) {
	takeTurn(t)
	archive, err := zip.OpenReader(file)
	require.NoError(t, err)
	defer archive.Close()
	w, boot = emptyWorld(t), map[cluster.Site]func(){}
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true})
	w.hit(w.Kill, dead...)
	for _, site := range threeSites() {
		boot[site.Name] = w.hit(w.Kill, slices.DeleteFunc(w.Nodes(site.Name), func(n cluster.Node) bool { return slices.Contains(dead, n) })...)
	}
	for node, settings := range w.nodes {
		data, err := fs.Sub(archive, string(node))
		require.NoError(t, err)
		w.unpack(data, settings.DataDir)
	}
	return w, boot
}

// unpack replaces a data folder, and leaves it as its own machine would have after a power cut.
func (w *world) unpack(data fs.FS, dir string) {
	t, ownerFile := w.t, filepath.Join(dir, "owner")
	owner := w.read(ownerFile)
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(dir, data))
	if archived, err := fs.ReadFile(data, "owner"); err == nil { // it names a cluster whose keys are not in the archive
		require.Len(t, archived, len(owner))
		require.NoError(t, os.WriteFile(ownerFile, owner, 0o600))
		w.unlabel(site.LedgerPath(dir), strings.Fields(string(archived))[4])
	}
	imprints, err := filepath.Glob(filepath.Join(dir, "desktops", "*", "imprint")) // which tell a copy from the original
	require.NoError(t, err)
	if _, err := fs.Stat(data, "imprint"); err == nil { // since protocol version 6
		imprints = append(imprints, filepath.Join(dir, "imprint"))
	}
	for _, path := range imprints {
		require.Len(t, w.read(path), mark.ImprintSize)
		f, err := vfs.OS.Create(path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(mark.WriteImprint(f), f.Close()))
	}
}

// unlabel takes the name of a cluster out of a ledger's file, if it is there.
func (w *world) unlabel(path, fingerprint string) {
	var records [][]byte
	file, _, err := record.Salvage(vfs.OS, path, func(r record.Record) { records = append(records, r.Head) })
	require.NoError(w.t, err)
	require.NoError(w.t, file.Close())
	if len(records) > 1 && slices.Equal(records[1], consensus.Label(fingerprint)) {
		file, err = record.Create(vfs.OS, path, slices.Delete(records, 1, 2)...)
		require.NoError(w.t, err)
		require.NoError(w.t, errors.Join(file.Close(), os.RemoveAll(path+".labelled"))) // which would show that it had one
	}
}

func TestEveryStoredFormatStillOpens(t *testing.T) {
	eachArchive(t, storedDir, recordFormats, openStored)
}

// So a release finds out before its last day whether its archive would open.
func TestTheFormatsOfThisSourceOpenAsAnArchive(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "present.zip")
	require.True(t, t.Run("record", func(t *testing.T) { recordFormats(t, file) }))
	t.Run("open", func(t *testing.T) { openStored(t, file) })
}

func openStored(t *testing.T, file string) {
	w, boot := unarchive(t, file)
	image, content := storedDisk()
	var overlays, memories int
	for _, node := range w.Nodes("") {
		for _, dir := range w.list(node, "desktops") {
			if strings.HasPrefix(filepath.Base(dir), "alice.") {
				overlays += min(w.storedPages(filepath.Join(dir, "disk"), len(image)), 1)
			}
		}
		for _, dir := range w.list(node, "standbys") {
			memories += min(w.storedPages(dir, 64<<10), 1)
		}
	}
	require.Equal(t, 6, overlays, "three replicas, and three of the standby")
	require.Positive(t, memories)
	albums, _ := filepath.Glob(filepath.Join(w.nodes["south/1"].DataDir, "snapshots", "alice.*")) // before the schedule adds any
	for _, site := range boot {
		site()
	}
	w.whole()

	d := w.desktop("alice")
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
	})
	shown := d.show()
	require.Equal(t, []string{"north", "ann", "after the snapshot"}, []string{shown.GetSite(), shown.GetUser(), shown.GetPin().GetReason()})
	require.Equal(t, arrived, shown.GetMoves()[0].GetState())
	require.Regexp(t, `Mbit/s +60`, w.must("site", "uplink", "north"))
	require.Contains(t, w.must("status"), "drained")
	require.Contains(t, w.must("image", "list"), "stored")
	disk := d.open(content)
	disk.compare()
	if len(albums) > 0 { // since protocol version 6
		d.readsAs("before", content)
	}

	w.must("desktop", "stop", "alice")
	f := decode(w.on(desk), new(apiv1.ForecastMoveResponse), "move", "alice", "south", "--dry-run")
	require.Positive(t, f.GetStateBytes())
	require.Zero(t, f.GetLackingBytes(), "the standby has the whole disk")
	w.must("desktop", "start", "alice")
	move(d, south)
	disk.compare()
	if filepath.Base(file) != "1.zip" { // the first archive has only alice
		w.openNotesAndADeletion(content)
	}
	for _, node := range w.Nodes("") {
		require.NotRegexp(t, "damaged|corrupt|level=ERROR", w.log(node), "a copy that is mended from another was not opened")
	}
}

// storedPages reads all that a store holds, which checks it, and returns how many pages that is.
func (w *world) storedPages(dir string, size int) int {
	s, err := store.Open(vfs.OS, dir, size/page.Size)
	require.NoError(w.t, err)
	defer s.Close()
	hashes, err := s.Read(0, make([]byte, size))
	require.NoError(w.t, err)
	return len(slices.DeleteFunc(hashes, func(h page.Hash) bool { return h == page.Absent }))
}
