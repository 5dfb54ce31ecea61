package qemu

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// QEMU is started in the guest's folder, with its console as standard input and output, and with these descriptors.
const (
	ramFD = 3 + iota
	monitorFD
	diskFD
	cardFD
	agentFD
	setterFD
	flashFD // only with UEFI, as is the next
	tpmFD
)

// The files in that folder.
const (
	screenSocket   = "screen"
	incomingSocket = "incoming"
	seedFile       = "seed.iso"
)

// A model is a set of devices. A guest keeps the one that it booted with, wherever it moves.
type model uint64

const (
	firstModel     model = iota // of guests that booted under 5ede9da, or during the upgrade from it
	networkedModel              // adds a network card and a cloud-init seed
	tabletModel                 // adds a pointer that reports positions, as viewers send them
	agentModel                  // adds serial ports for two agents: one shares the clipboard and sizes the screen, and one sets the clock

	latestModel = agentModel
)

// extras returns the devices that a model has beyond the first's. Each has a fixed slot, since an arriving
// machine gets them only once its memory has told its model.
func (s spec) extras(m model) []qmp.Args {
	added := [][]qmp.Args{
		networkedModel: {
			{"driver": "virtio-net-pci", "addr": "8", "netdev": "lan", "mac": identityOf(s.Config).mac().String(), "romfile": ""},
			{"driver": "virtio-blk-pci", "addr": "9", "drive": "seed", "num-queues": 1},
		},
		tabletModel: {{"driver": "virtio-tablet-pci", "addr": "a"}},
		agentModel: {
			{"driver": "virtio-serial-pci", "addr": "b", "id": "ports", "max_ports": 3},
			{"driver": "virtserialport", "bus": "ports.0", "nr": 1, "chardev": "agent", "name": vdagent.PortName},
			{"driver": "virtserialport", "bus": "ports.0", "nr": 2, "chardev": "setter", "name": setterPort},
		},
	}
	return slices.Concat(added[:m+1]...)
}

func (s spec) disk() string {
	// With a geometry given, QEMU does not read the disk to guess one, before it has a lease.
	const heads, sectors = 16, 63
	cylinders := min(max((s.Config.DiskBytes-s.Settings.Hidden())/512/heads/sectors, 2), 16383)
	return fmt.Sprintf("virtio-blk-pci,addr=2,drive=disk,bootindex=0,write-cache=off,rerror=enospc,werror=enospc,cyls=%d,heads=%d,secs=%d", cylinders, heads, sectors)
}

// late returns the devices that an arriving machine is given once its model is known. A UEFI board has no slots for that, and only one model.
func (s spec) late(m model) []qmp.Args {
	if s.Settings.IsUEFI() {
		return nil
	}
	return s.extras(m)
}

// board returns the arguments for the chipset and its firmware. Secure Boot needs SMM, and that needs a Q35.
func (s spec) board() []string {
	const common = ",memory-backend=ram,suppress-vmdesc=on"
	if !s.Settings.IsUEFI() {
		return []string{"-machine", "pc-i440fx-7.2" + common, "-global", "PIIX4_PM.disable_s3=1", "-global", "PIIX4_PM.disable_s4=1"}
	}
	return []string{
		"-machine", "pc-q35-7.2,smm=on,sata=off,smbus=off,pflash0=code,pflash1=variables" + common,
		"-global", "ICH9-LPC.disable_s3=1", "-global", "ICH9-LPC.disable_s4=1", "-global", "driver=cfi.pflash01,property=secure,value=on",
		"-blockdev", "driver=file,node-name=code,read-only=on,filename=" + firmwareCode,
		"-blockdev", fmt.Sprintf("driver=nbd,node-name=variables,server.type=fd,server.str=%d", flashFD),
		"-chardev", fmt.Sprintf("socket,id=tpm,fd=%d", tpmFD), "-tpmdev", "emulator,id=tpm,chardev=tpm", "-device", "tpm-tis,tpmdev=tpm",
	}
}

// arguments describes the virtual machine. A running guest moves only between nodes that describe it alike,
// so the machine's types are fixed, at ones that every supported QEMU and accelerator has.
func (s spec) arguments() []string {
	ram := s.Config.MemoryBytes - s.Settings.reserved()
	accelerator := s.Config.Accelerator.Name()
	if s.Config.Accelerator == guest.Emulation {
		// With a thread for each processor, QEMU can go on running code that another processor has changed.
		accelerator += fmt.Sprint(",thread=single,tb-size=", guest.CodeCache(s.Config.MemoryBytes)/mib)
	}
	arguments := []string{
		"-S", "-nodefaults", "-no-user-config", "-display", "none", "-nic", "none",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
		"-accel", accelerator, "-cpu", processors[cmp.Or(s.Settings.Processor, V2)], "-smp", fmt.Sprint(s.Settings.CPUs),
		"-m", fmt.Sprintf("%dB", ram),
		"-object", fmt.Sprintf("memory-backend-file,id=ram,size=%d,share=on,mem-path=/proc/self/fd/%d", ram, ramFD),
		"-blockdev", fmt.Sprintf("driver=nbd,node-name=disk,server.type=fd,server.str=%d,discard=unmap", diskFD),
		"-device", s.disk(),
		"-blockdev", "driver=file,node-name=seed,read-only=on,filename=" + seedFile,
		"-netdev", fmt.Sprintf("socket,id=lan,fd=%d", cardFD),
		"-uuid", identityOf(s.Config).uuid(),
		"-device", fmt.Sprintf("VGA,id=screen,vgamem_mb=%d", videoMemory/mib),
		// QEMU would not migrate keys that it has queued, and reports the lights only with lock-key-sync. With no display named, it keeps Ctrl+Alt+digit for itself.
		"-vnc", "unix:" + screenSocket + ",share=ignore,key-delay-ms=0,lock-key-sync=on,display=screen",
		"-chardev", "stdio,id=console,signal=off", "-serial", "chardev:console",
		"-chardev", fmt.Sprintf("socket,id=agent,fd=%d", agentFD),
		"-chardev", fmt.Sprintf("socket,id=setter,fd=%d", setterFD),
		"-chardev", fmt.Sprintf("socket,id=monitor,fd=%d", monitorFD), "-mon", "chardev=monitor,mode=control",
	}
	if arguments = append(arguments, s.board()...); s.Config.Arriving {
		if arguments = append(arguments, "-incoming", "defer"); !s.Settings.IsUEFI() {
			return arguments
		}
	}
	for _, device := range s.extras(latestModel) {
		text, _ := json.Marshal(device) // of strings and numbers
		arguments = append(arguments, "-device", string(text))
	}
	return arguments
}
