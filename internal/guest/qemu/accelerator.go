package qemu

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// The values of Options.Accelerator, besides guest.Emulation.
const (
	// AutoKVM boots guests under KVM if that works on the node.
	AutoKVM = "auto"

	// OnlyKVM boots none otherwise.
	OnlyKVM = "kvm"
)

// Fastest implements guest.Accelerated.
func (d *Driver) Fastest() guest.Accelerator {
	a, _ := d.forBoot() // the start reports it
	return a
}

// Match implements guest.Accelerated.
func (d *Driver) Match(booted guest.Accelerator) error {
	_, err := d.forArrival(booted)
	return err
}

func (d *Driver) choose(c guest.Config) (guest.Accelerator, error) {
	if c.Arriving {
		return d.forArrival(c.Accelerator)
	}
	return d.forBoot()
}

func (d *Driver) forBoot() (guest.Accelerator, error) {
	switch d.options.Accelerator {
	case AutoKVM:
		if kvm, err := d.kvm.verdict(); err == nil {
			return kvm, nil
		}
		return guest.Emulation, nil
	case OnlyKVM:
		kvm, err := d.kvm.verdict()
		if err != nil {
			return "", fmt.Errorf("%w: qemu_accel is %q, but %w", guest.ErrNoEmulator, OnlyKVM, err)
		}
		return kvm, nil
	}
	return guest.Accelerator(d.options.Accelerator), nil
}

func (d *Driver) forArrival(booted guest.Accelerator) (guest.Accelerator, error) {
	switch booted {
	case "": // its release had one setting throughout a cluster, and no "auto"
		if d.options.Accelerator == AutoKVM {
			return guest.Emulation, nil
		}
		return d.forBoot()
	case guest.Emulation:
		return booted, nil
	}
	here, err := guest.Emulation, fmt.Errorf("qemu_accel here is %q", d.options.Accelerator)
	if d.options.Accelerator != guest.Emulation.Name() {
		here, err = d.kvm.verdict()
	}
	if err == nil && here != booted {
		err = fmt.Errorf("this node has %s", here)
	}
	if err != nil {
		return "", fmt.Errorf("it needs %.40s until it is next stopped, but %w", booted, err)
	}
	return booted, nil
}

// underKVM is for a spec whose accelerator has been chosen.
func (s spec) underKVM() bool { return s.Config.Accelerator.Name() == OnlyKVM }
