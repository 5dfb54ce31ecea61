package qemu

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// dialSymbol is the variable of QEMU's that holds a stopped machine's clocks, just as a save writes them and a load sets them.
const dialSymbol = "timers_state"

var errNoDial = errors.New("QEMU's clocks are not where they should be")

// A dial sets the clocks of a stopped machine in QEMU's own memory, since no command of its monitor does.
// It assumes nothing of that variable's layout, and writes only words that it has seen to hold what QEMU saved.
type dial struct {
	memory     *os.File
	from, size int64

	cycles, nanoseconds int64 // addresses, once they have been found
}

// openDial returns nil for a QEMU that does not export the variable, or that may not be traced.
func openDial(pid int) *dial {
	const entryPoint = 9 // in the auxiliary vector
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return nil
	}
	defer program.Close()
	symbols, _ := program.DynamicSymbols() // with none, the name is not found
	vector, _ := os.ReadFile(fmt.Sprintf("/proc/%d/auxv", pid))
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == dialSymbol })
	for ; i >= 0 && len(vector) >= 16; vector = vector[16:] {
		if binary.NativeEndian.Uint64(vector) != entryPoint {
			continue
		}
		if memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err == nil {
			base := binary.NativeEndian.Uint64(vector[8:]) - program.Entry
			return &dial{memory: memory, from: int64(base + symbols[i].Value), size: int64(symbols[i].Size)}
		}
	}
	return nil
}

func (d *dial) found() bool { return d.nanoseconds != 0 }

// find takes the clocks that the machine has just been saved with. The word before the cycles may hold them too, as their last reading.
func (d *dial) find(saved clocks) error {
	variable := make([]byte, d.size)
	_, err := d.memory.ReadAt(variable, d.from)
	cycles := bytes.LastIndex(variable, binary.NativeEndian.AppendUint64(nil, saved.Cycles))
	nanoseconds := bytes.LastIndex(variable, binary.NativeEndian.AppendUint64(nil, uint64(saved.Shown)))
	if err != nil || saved.Shown <= 0 || cycles%8 != 0 || nanoseconds%8 != 0 || cycles >= nanoseconds {
		return errors.Join(errNoDial, err)
	}
	d.cycles, d.nanoseconds = d.from+int64(cycles), d.from+int64(nanoseconds)
	return nil
}

// turn replaces the clocks with what change makes of them.
func (d *dial) turn(change func(clocks) clocks) error {
	var c clocks
	if err := errors.Join(d.read(d.cycles, &c.Cycles), d.read(d.nanoseconds, &c.Shown)); err != nil {
		return err
	}
	c = change(c)
	return errors.Join(d.write(d.cycles, c.Cycles), d.write(d.nanoseconds, c.Shown))
}

func (d *dial) read(address int64, word any) error {
	return binary.Read(io.NewSectionReader(d.memory, address, 8), binary.NativeEndian, word)
}

func (d *dial) write(address int64, word any) error {
	return binary.Write(io.NewOffsetWriter(d.memory, address), binary.NativeEndian, word)
}
