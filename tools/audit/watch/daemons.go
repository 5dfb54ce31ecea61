package watch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const daemonsEvery = 5 * time.Second

// A daemon is a node's, with its folders as this process reaches them.
type daemon struct {
	node            string
	pid             int
	dataDir, runDir string
}

// findDaemons returns those that are alive.
func (w *Watcher) findDaemons() (all []daemon) {
	for node, pid := range w.daemons.Range {
		d := daemon{node: node.(string), pid: pid.(int)}
		arguments := strings.Split(strings.TrimSuffix(string(procFile(d.pid, "cmdline")), "\x00"), "\x00")
		text, err := os.ReadFile(arguments[len(arguments)-1])
		var settings struct {
			DataDir string `toml:"data_dir"`
			RunDir  string `toml:"run_dir"`
		}
		if err == nil && command(d.pid) == "node" && toml.Unmarshal(text, &settings) == nil {
			d.dataDir, d.runDir = procPath(d.pid, "root"+settings.DataDir), procPath(d.pid, "root"+settings.RunDir)
			all = append(all, d)
		}
	}
	return all
}

// RunDirs returns those of a site's live daemons.
func (w *Watcher) RunDirs(site string) (dirs []string) {
	for _, d := range w.findDaemons() {
		if history.Site(d.node) == site {
			dirs = append(dirs, d.runDir)
		}
	}
	return dirs
}

// sampleDaemons passes over those that are dead or paused.
func (w *Watcher) sampleDaemons(ctx context.Context) {
	for clock.Sleep(ctx, daemonsEvery) == nil {
		for _, d := range w.findDaemons() {
			s, err := d.sample(ctx)
			if err != nil {
				continue
			}
			for name := range w.desktops {
				for _, node := range w.Nodes(name) {
					if node == d.node {
						s.Desktops++
					}
				}
			}
			w.log.Add(s)
		}
	}
}

func (d daemon) sample(ctx context.Context) (history.Sample, error) {
	s := history.Sample{At: history.Now(), Node: d.node, PID: d.pid}
	var pages int64
	if _, err := fmt.Sscan(string(procFile(d.pid, "statm")), &pages, &s.Resident); err != nil {
		return s, err
	}
	descriptors, err := os.ReadDir(procPath(d.pid, "fd"))
	if err != nil {
		return s, err
	}
	s.Resident, s.Descriptors = s.Resident*pageSize, int64(len(descriptors))
	d.walk(func(_ string, bytes int64) { s.Disk += bytes })
	goroutines, err := d.profile(ctx, "goroutine?debug=1")
	if err == nil {
		_, err = fmt.Sscanf(string(goroutines), "goroutine profile: total %d", &s.Goroutines)
	}
	return s, err
}

func (d daemon) profile(ctx context.Context, name string) ([]byte, error) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(d.runDir, "debug"))
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/debug/pprof/"+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: transport, Timeout: time.Second}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// walk visits the data folder's files, with the space that they take. Files come and go meanwhile, so it ignores errors.
func (d daemon) walk(visit func(path string, bytes int64)) {
	_ = filepath.WalkDir(d.dataDir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			visit(strings.TrimPrefix(path, d.dataDir), stat.Blocks*512)
		}
		return nil
	})
}

// FilesNamed returns the files in any node's data folder whose paths have the given text.
func (w *Watcher) FilesNamed(text string) (paths []string) {
	for _, d := range w.findDaemons() {
		d.walk(func(path string, _ int64) {
			if strings.Contains(path, text) {
				paths = append(paths, d.node+":"+path)
			}
		})
	}
	return paths
}

// TakeStock writes what each daemon holds into a folder, so that a leak can be named.
func (w *Watcher) TakeStock(ctx context.Context, dir string) (err error) {
	for _, d := range w.findDaemons() {
		var held bytes.Buffer
		descriptors, _ := filepath.Glob(procPath(d.pid, "fd/*"))
		for _, path := range descriptors {
			target, _ := os.Readlink(path)
			fmt.Fprintln(&held, "open", target)
		}
		d.walk(func(path string, bytes int64) { fmt.Fprintln(&held, bytes, path) })
		goroutines, goroutinesErr := d.profile(ctx, "goroutine?debug=1")
		heap, heapErr := d.profile(ctx, "heap")
		name := filepath.Join(dir, strings.ReplaceAll(d.node, "/", "-"))
		err = errors.Join(err, goroutinesErr, heapErr, os.WriteFile(name+".files", held.Bytes(), 0o600),
			os.WriteFile(name+".goroutines", goroutines, 0o600), os.WriteFile(name+".heap", heap, 0o600))
	}
	return err
}

// RotLayers flips a bit in every 256 KiB of a node's layers. It does nothing while the node has no daemon.
func (w *Watcher) RotLayers(node string) (err error) {
	for _, d := range w.findDaemons() {
		if d.node != node {
			continue
		}
		layers, _ := filepath.Glob(filepath.Join(d.dataDir, "layers", "*.layer"))
		for _, layer := range layers {
			err = errors.Join(err, rot(layer))
		}
	}
	return err
}

func rot(path string) error {
	const stride = 256 << 10
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	for at, b := rand.Int64N(stride), []byte{0}; ; at += stride {
		if _, err := f.ReadAt(b, at); errors.Is(err, io.EOF) {
			return nil
		}
		if _, err := f.WriteAt([]byte{b[0] ^ 1}, at); err != nil {
			return err
		}
	}
}
