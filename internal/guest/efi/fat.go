package efi

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf16"
)

const (
	entryBytes = 32

	// The most that is read of a folder, which is FAT's own limit, and of a file.
	mostFolder = 2 << 20
	mostFile   = 256 << 20

	mostDepth = 16
)

// A volume is a FAT file system, with entries of 12, 16 or 32 bits. Its places are in bytes of the disk.
type volume struct {
	disk                  Disk
	bits, cluster         int64
	table, root, clusters int64 // where each begins
	count                 int64 // of clusters
	rootCluster           int64 // with 32 bits, in place of root

	window   []byte // of the table, at windowAt
	windowAt int64
}

// A file is a folder too.
type file struct {
	first, size int64
	folder      bool
}

// openVolume returns nil if no FAT begins there.
func openVolume(disk Disk, at int64) (*volume, error) {
	boot, err := readAt(disk, at, sector)
	if err != nil {
		return nil, err
	}
	short, long := func(i int) int64 { return int64(le.Uint16(boot[i:])) }, func(i int) int64 { return int64(le.Uint32(boot[i:])) }
	unit := short(11)
	v := &volume{disk: disk, cluster: unit * int64(boot[13]), table: at + short(14)*unit, bits: 16}
	if unit < sector || unit > 4096 || v.cluster == 0 {
		return nil, nil
	}
	v.root = v.table + int64(boot[16])*cmp.Or(short(22), long(36))*unit
	v.clusters = v.root + (short(17)*entryBytes+unit-1)/unit*unit
	if v.count = (at + cmp.Or(short(19), long(32))*unit - v.clusters) / v.cluster; short(22) == 0 {
		v.bits, v.rootCluster = 32, long(44)
	} else if v.count < 4085 {
		v.bits = 12
	}
	return v, nil
}

// next returns the cluster that follows one.
func (v *volume) next(cluster int64) (_ int64, err error) {
	const step = 4096
	at := cluster * v.bits / 8
	if v.window == nil || v.windowAt != at/step*step {
		v.windowAt = at / step * step
		if v.window, err = readAt(v.disk, v.table+v.windowAt, step+4); err != nil {
			return 0, err
		}
	}
	return int64(le.Uint32(v.window[at%step:])) >> (cluster * v.bits % 8) & (1<<min(v.bits, 28) - 1), nil
}

// read returns a part of the chain that begins with a cluster, or less if that ends sooner.
func (v *volume) read(cluster, from, length int64) (data []byte, err error) {
	for at := int64(0); at < min(from+length, mostFile) && cluster >= 2 && cluster < v.count+2; at += v.cluster {
		if skip := max(from-at, 0); skip < v.cluster {
			part, err := readAt(v.disk, v.clusters+(cluster-2)*v.cluster+skip, min(v.cluster, from+length-at)-skip)
			if data = append(data, part...); err != nil {
				return nil, err
			}
		}
		if cluster, err = v.next(cluster); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// find returns the zero file if there is none with the path, whose letter case does not matter.
func (v *volume) find(path string) (f file, err error) {
	names := strings.FieldsFunc(path, func(r rune) bool { return r == '\\' })
	f = file{first: v.rootCluster, folder: true}
	for _, name := range names {
		var entries []byte
		switch {
		case !f.folder || len(names) > mostDepth:
			return file{}, nil
		case f.first == 0:
			entries, err = readAt(v.disk, v.root, v.clusters-v.root)
		default:
			entries, err = v.read(f.first, 0, mostFolder)
		}
		if err != nil {
			return file{}, err
		}
		f = v.lookUp(entries, name)
	}
	return f, nil
}

func (v *volume) lookUp(entries []byte, name string) file {
	const deleted, partOfName, label, folder, mostName = 0xe5, 0x0f, 0x08, 0x10, 260
	var long []byte
	for e := range slices.Chunk(entries, entryBytes) {
		if len(e) < entryBytes || e[0] == 0 {
			break
		}
		if e[0] != deleted && e[11] == partOfName && len(long) < 2*mostName { // the parts come last first
			long = slices.Concat(e[1:11], e[14:26], e[28:], long)
			continue
		}
		short := strings.TrimSuffix(strings.TrimRight(string(e[:8]), " ")+"."+strings.TrimRight(string(e[8:11]), " "), ".")
		if text, _ := Text(long); e[0] != deleted && e[11]&label == 0 && (strings.EqualFold(name, short) || strings.EqualFold(name, text)) {
			f := file{first: int64(le.Uint16(e[26:])), size: int64(le.Uint32(e[28:])), folder: e[11]&folder != 0}
			if v.bits == 32 {
				f.first |= int64(le.Uint16(e[20:])) << 16
			}
			return f
		}
		long = nil
	}
	return file{}
}

// Text reads UTF-16 up to its first NUL, and returns what follows that too.
func Text(data []byte) (_ string, rest []byte) {
	var units []uint16
	for ; len(data) >= 2 && le.Uint16(data) != 0; data = data[2:] {
		units = append(units, le.Uint16(data))
	}
	return string(utf16.Decode(units)), data[min(len(data), 2):]
}
