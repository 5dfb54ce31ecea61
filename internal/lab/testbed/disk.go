package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// imageSize is the size of a node's own disk. The image is sparse.
const imageSize = 32 << 30

// A disk holds a node's data_dir. It is a plain folder, or an ext4 image that is
// mounted on that folder in the node's mount namespace alone.
type disk struct {
	root     string
	image    string // or empty
	size     int64  // of the image
	snapshot string // a folder, which exists once one has been taken
}

func newDisk(home string, own bool, size int64) *disk {
	d := &disk{size: cmp.Or(size, imageSize), root: filepath.Join(home, "disk"), snapshot: filepath.Join(home, "snapshot")}
	if own {
		d.image = filepath.Join(home, "disk.img")
	}
	return d
}

func (d *disk) data() string    { return filepath.Join(d.root, "data") }
func (d *disk) ballast() string { return filepath.Join(d.root, "ballast") }

// reset replaces the disk of a node that is off with a copy of a folder, or with an empty one for "".
func (d *disk) reset(from string) error {
	if err := errors.Join(os.RemoveAll(d.root), os.Mkdir(d.root, 0o700)); err != nil {
		return err
	}
	if d.image == "" {
		if from == "" {
			return nil
		}
		return mirror(d.root, from, always, writeOut)
	}
	if err := errors.Join(os.WriteFile(d.image, nil, 0o600), os.Truncate(d.image, d.size)); err != nil {
		return err
	}
	// A new sparse file reads as zeros, so nothing needs clearing.
	cmd := exec.Command("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-J", "size=64", "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard", d.image)
	if from != "" {
		cmd.Args = append(cmd.Args, "-d", from)
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("mkfs.ext4: %w: %s", err, output)
	}
	return nil
}

// mountImage mounts through a loop device that detaches itself when the mount
// goes. The device turns each flush into an fsync of the image, so syncs stay honest.
func mountImage(image, on string) error {
	file, err := os.OpenFile(image, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	device, err := attach(file)
	if err != nil {
		return fmt.Errorf("attach a loop device: %w", err)
	}
	defer device.Close()
	if err := unix.Mount(device.Name(), on, "ext4", unix.MS_NOATIME, "noinit_itable,discard"); err != nil {
		return fmt.Errorf("mount %s: %w", image, err)
	}
	return nil
}

func attach(file *os.File) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) { // another node took it first
			return nil, err
		}
	}
}

// cutPower shuts down the ext4 that holds path. Neither its page cache nor its
// running journal transaction ever reaches the device.
func cutPower(path string) error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	f, err := openOnImage(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return os.NewSyscallError("shut the file system down", unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush))
}

// fill makes a file that takes every free block of its file system, and then gives the spare bytes back.
func fill(path string, spare int64) error {
	dir, err := openOnImage(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	fd, err := unix.Openat(int(dir.Fd()), filepath.Base(path), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return os.NewSyscallError("create "+path, err)
	}
	defer unix.Close(fd)
	// What was allocated before the space ran out stays allocated.
	if err := unix.Fallocate(fd, 0, 0, imageSize); !errors.Is(err, unix.ENOSPC) {
		return os.NewSyscallError("fill the disk", err)
	}
	var ballast unix.Stat_t
	if err := unix.Fstat(fd, &ballast); err != nil || spare == 0 {
		return err
	}
	return unix.Ftruncate(fd, ballast.Size-spare)
}

// openOnImage opens a folder only if it is the root of a loop device's file
// system, so that no mistake can shut down or fill the machine's own.
func openOnImage(path string) (*os.File, error) {
	const loopMajor = 7
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	var self, parent unix.Stat_t
	err = errors.Join(unix.Fstat(int(f.Fd()), &self), unix.Fstatat(int(f.Fd()), "..", &parent, 0))
	if err == nil && (unix.Major(self.Dev) != loopMajor || self.Dev == parent.Dev) {
		err = fmt.Errorf("%s is not a node's own disk", path)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
