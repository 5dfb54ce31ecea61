//go:build linux

package vfs

// This file is no part of the program. It is laid over the source, as ../README.md says, so that a large scenario fits a small disk.
// All nodes of a local cluster then keep the blocks of their stores' large records in one pool, each block once, and leave holes in the segments.
// Every file reads as it would have, so no node decides anything differently. The pool is never synced and never freed: it survives a kill, and no power cut.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	poolSlots, poolFiles = 1 << 25, 32
	leastPooled          = 12 << 10
)

var pooled = regexp.MustCompile("/(desktops|standbys|snapshots|aside)/")

type pool struct {
	FS
	dir   string
	ends  []atomic.Uint64 // of each file, and then a count of processes
	slots []struct{ key, place atomic.Uint64 }
	files [poolFiles]*os.File
	own   uint64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func init() {
	p := &pool{FS: OS, dir: os.Getenv("BLOCK_POOL")}
	if p.dir == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	table := must(p.open("table"))
	must(0, table.Truncate(4096+16*poolSlots))
	shared := must(syscall.Mmap(int(table.Fd()), 0, 4096+16*poolSlots, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	p.ends = unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&shared[0])), poolFiles+1)
	p.slots = unsafe.Slice((*struct{ key, place atomic.Uint64 })(unsafe.Pointer(&shared[4096])), poolSlots)
	for i := range p.files {
		p.files[i] = must(p.open(fmt.Sprint("blocks-", i)))
	}
	p.own, OS = p.ends[poolFiles].Add(1)%poolFiles, p
}

func (p *pool) open(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(p.dir, name), os.O_RDWR|os.O_CREATE, 0o600)
}

// placeOf returns where a block's place is kept. That is zero until the block has been written.
func (p *pool) placeOf(key uint64) *atomic.Uint64 {
	for i := range uint64(64) {
		if s := &p.slots[(key+i)%poolSlots]; s.key.CompareAndSwap(0, key) || s.key.Load() == key {
			return &s.place
		}
	}
	return new(atomic.Uint64)
}

func (p *pool) Create(path string) (File, error) { return p.wrap(path, p.FS.Create) }
func (p *pool) Open(path string) (File, error)   { return p.wrap(path, p.FS.Open) }

// A hole is a block of a file that is in the pool. Its place is one more than its offset there, times poolFiles, plus the pool's file.
type hole struct {
	At, Length uint32
	Place      uint64
}

const holeSize = 16

type pooledFile struct {
	File
	pool  *pool
	list  string // the name of the file that has its holes
	mu    sync.RWMutex
	holes []hole
}

func (p *pool) wrap(path string, open func(string) (File, error)) (File, error) {
	file, err := open(path)
	if err != nil || !pooled.MatchString(path) {
		return file, err
	}
	f := &pooledFile{File: file, pool: p, list: fmt.Sprint("holes-", must(file.Identity()).Number)}
	raw, _ := os.ReadFile(filepath.Join(p.dir, f.list))
	f.holes = unsafe.Slice((*hole)(unsafe.Pointer(unsafe.SliceData(raw))), len(raw)/holeSize)
	return f, f.cut(must(file.Size()))
}

func (f *pooledFile) firstAfter(at int64) int {
	return sort.Search(len(f.holes), func(i int) bool { return int64(f.holes[i].At+f.holes[i].Length) > at })
}

func (f *pooledFile) cut(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.firstAfter(size); n < len(f.holes) {
		f.holes = f.holes[:n:n]
		return os.Truncate(filepath.Join(f.pool.dir, f.list), int64(n*holeSize))
	}
	return nil
}

func (f *pooledFile) Truncate(size int64) error {
	return errors.Join(f.cut(size), f.File.Truncate(size))
}

// entriesOf returns the entries and the body of b, if it is one of a store's large records.
func entriesOf(b []byte) (entries, body []byte) {
	if len(b) < leastPooled {
		return nil, nil
	}
	head, left := int(binary.LittleEndian.Uint32(b[4:])), int(binary.LittleEndian.Uint32(b[8:]))
	if 16+head+left != len(b) || left < leastPooled || head < 61 {
		return nil, nil
	}
	entries = b[16+head-(head-61)/46*46 : 16+head]
	for e := entries; len(e) > 0; e = e[46:] {
		left -= int(binary.LittleEndian.Uint16(e[8:]))
	}
	if left != 0 {
		return nil, nil
	}
	return entries, b[16+head:]
}

func (f *pooledFile) WriteAt(b []byte, at int64) (int, error) {
	if len(bytes.TrimLeft(b, "\x00")) == 0 && at == must(f.Size()) { // zeros that a log lays ahead
		return len(b), f.File.Truncate(at + int64(len(b)))
	}
	entries, body := entriesOf(b)
	if entries == nil || f.firstAfter(at) < len(f.holes) {
		return f.File.WriteAt(b, at)
	}
	p, head := f.pool, len(b)-len(body)
	var holes []hole
	var fresh []byte
	unwritten := map[int]*atomic.Uint64{}
	for e, next := entries, 0; len(e) > 0; e = e[46:] {
		length := int(binary.LittleEndian.Uint16(e[8:]))
		if length == 0 {
			continue
		}
		place := p.placeOf(binary.LittleEndian.Uint64(e[10:]) ^ binary.LittleEndian.Uint64(e[18:]))
		h := hole{uint32(at) + uint32(head+next), uint32(length), place.Load()}
		if h.Place == 0 {
			if fresh == nil {
				fresh = make([]byte, 0, len(body)-next)
			}
			h.Place, unwritten[len(holes)] = uint64(len(fresh)), place
			fresh = append(fresh, body[next:next+length]...)
		}
		holes, next = append(holes, h), next+length
	}
	start := p.ends[p.own].Add(uint64(len(fresh))) - uint64(len(fresh))
	if _, err := p.files[p.own].WriteAt(fresh, int64(start)); err != nil {
		return 0, err
	}
	for i, place := range unwritten {
		holes[i].Place = (start+holes[i].Place+1)*poolFiles + p.own
		place.Store(holes[i].Place)
	}
	list, err := p.open(f.list)
	if err != nil {
		return 0, err
	}
	defer list.Close()
	_, listed := list.WriteAt(unsafe.Slice((*byte)(unsafe.Pointer(&holes[0])), len(holes)*holeSize), int64(len(f.holes)*holeSize))
	f.mu.Lock()
	f.holes = append(f.holes, holes...)
	f.mu.Unlock()
	_, begun := f.File.WriteAt(b[:head], at)
	_, ended := f.File.WriteAt(b[len(b)-1:], at+int64(len(b)-1))
	return len(b), errors.Join(listed, begun, ended)
}

func (f *pooledFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(b, at)
	f.mu.RLock()
	holes := f.holes[f.firstAfter(at):]
	f.mu.RUnlock()
	for end := at + int64(n); len(holes) > 0 && int64(holes[0].At) < end; {
		h := holes[0]
		for holes = holes[1:]; len(holes) > 0 && int64(holes[0].At) < end && holes[0].At == h.At+h.Length && holes[0].Place == h.Place+uint64(h.Length)*poolFiles; holes = holes[1:] {
			h.Length += holes[0].Length
		}
		from, to := max(at, int64(h.At)), min(end, int64(h.At+h.Length))
		if _, err := f.pool.files[h.Place%poolFiles].ReadAt(b[from-at:to-at], int64(h.Place/poolFiles-1)+from-int64(h.At)); err != nil {
			return 0, err
		}
	}
	return n, err
}
