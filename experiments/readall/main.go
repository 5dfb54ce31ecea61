// Command readall measures the limits on reading all of a guest's memory: journal/checking-memory.md has its results.
//
//	taskset -c CORES go run ./experiments/readall [GIB]
package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const page, stretch = 4096, 2 << 20

var sink atomic.Uint64

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// timed returns how long so many workers take to do each stretch of a size.
func timed(size, workers int, do func(offset int) uint64) time.Duration {
	var next atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for range workers {
		all.Go(func() {
			for offset := int(next.Add(stretch)) - stretch; offset < size; offset = int(next.Add(stretch)) - stretch {
				sink.Add(do(offset))
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

func report(name string, size int, pass func(workers int) time.Duration) {
	fmt.Printf("%-36s", name)
	for workers := 1; workers <= runtime.NumCPU(); workers *= 2 {
		took := []time.Duration{pass(workers), pass(workers), pass(workers)}
		slices.Sort(took)
		fmt.Printf("  %d: %4d ms %5.1f GB/s", workers, took[1].Milliseconds(), float64(size)/float64(took[1]))
	}
	fmt.Println()
}

func lines(run []byte) (sum uint64) {
	for i := 0; i < len(run); i += 64 {
		sum += uint64(run[i])
	}
	return sum
}

func prints(run []byte) (sum uint64) {
	for p := range slices.Chunk(run, page) {
		sum += xxh3.Hash(p)
	}
	return sum
}

// ahead touches the start of a later page first, so that its translation and first lines are on their way.
func ahead(by int) func([]byte) uint64 {
	return func(run []byte) (sum uint64) {
		for i := 0; i < len(run); i += page {
			if later := i + by*page; later < len(run) {
				sum += uint64(run[later]) + uint64(run[later+64]) + uint64(run[later+128]) + uint64(run[later+192])
			}
			sum += xxh3.Hash(run[i : i+page])
		}
		return sum
	}
}

// across reads several pages side by side, which keeps more lines in flight, and then fingerprints them from the cache.
func across(pages int, hash bool) func([]byte) uint64 {
	return func(run []byte) (sum uint64) {
		for some := range slices.Chunk(run, pages*page) {
			for line := 0; line < page; line += 64 {
				for i := line; i < len(some); i += page {
					sum += uint64(some[i])
				}
			}
			if hash {
				sum += prints(some)
			}
		}
		return sum
	}
}

func main() {
	size := must(strconv.Atoi(cmp.Or(append(os.Args, "")[1], "8"))) << 30
	fd := must(unix.MemfdCreate("readall", 0))
	must(0, unix.Ftruncate(fd, int64(size)))
	mapAll := func() []byte { return must(unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)) }
	memory := mapAll()
	timed(size, runtime.NumCPU(), func(offset int) uint64 {
		for i := 0; i < stretch; i += 512 {
			memory[offset+i] = byte(rand.Uint32())
		}
		return 0
	})
	warm := func(name string, read func([]byte) uint64) {
		report(name, size, func(workers int) time.Duration {
			return timed(size, workers, func(offset int) uint64 { return read(memory[offset:][:stretch]) })
		})
	}
	warm("a byte of each page", func(run []byte) (sum uint64) {
		for i := 0; i < len(run); i += page {
			sum += uint64(run[i])
		}
		return sum
	})
	warm("a byte of each line", lines)
	warm("the same, 8 pages abreast", across(8, false))
	warm("XXH3", prints)
	warm("XXH3, touching the next page", ahead(1))
	warm("XXH3, 4 pages abreast", across(4, true))
	warm("XXH3, 8 pages abreast", across(8, true))
	warm("XXH3 from the cache", func([]byte) (sum uint64) {
		for range stretch / page {
			sum += xxh3.Hash(memory[:page])
		}
		return sum
	})
	report("XXH3 through a new mapping", size, func(workers int) time.Duration {
		fresh := mapAll()
		defer unix.Munmap(fresh) //nolint:errcheck // it was just mapped
		return timed(size, workers, func(offset int) uint64 { return prints(fresh[offset:][:stretch]) })
	})
	holes := func(name string) {
		warm("mincore, "+name, func(run []byte) uint64 {
			var held [stretch / page]byte
			_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&run[0])), stretch, uintptr(unsafe.Pointer(&held[0])))
			return 0
		})
		report("cachestat, "+name, size, func(workers int) time.Duration {
			return timed(size, workers, func(offset int) uint64 {
				var stat unix.Cachestat_t
				must(0, unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: stretch}, &stat, 0))
				return stat.Cache
			})
		})
		report("lseek, "+name, size, func(int) time.Duration {
			began := time.Now()
			for at, err := unix.Seek(fd, 0, unix.SEEK_DATA); err == nil; at, err = unix.Seek(fd, at, unix.SEEK_DATA) {
				at = must(unix.Seek(fd, at, unix.SEEK_HOLE))
			}
			return time.Since(began)
		})
	}
	holes("full")
	for offset := 0; offset < size; offset += page {
		if rand.N(4) == 0 {
			must(0, unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), page))
		}
	}
	holes("a quarter holes")
}
