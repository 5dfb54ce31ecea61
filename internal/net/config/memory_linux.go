package config

import "golang.org/x/sys/unix"

func machineMemory() (Size, error) {
	var machine unix.Sysinfo_t
	err := unix.Sysinfo(&machine)
	return Size(machine.Totalram) * Size(machine.Unit), err
}
