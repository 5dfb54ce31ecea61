package api

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

// A virtual machine's SSH keys and user data are one person's. The ledger drops them at a handover, and this keeps them from copies.

// specFor returns what a copy of a disk takes of its desktop's spec. The disk is one user's, and the copy for another or the same.
// A snapshot has its desktop's latest settings, which may be a third's.
func specFor(spec ledger.Spec, of, to ledger.Tenant, merges ledger.Merges) ledger.Spec {
	if slices.ContainsFunc(spec.Owners(of), func(owner ledger.Tenant) bool { return !merges.Same(owner, to) }) {
		spec.Args = spec.Impersonal()
	}
	return spec
}

// vouchedSpec returns a snapshot's spec without personal settings that name no owner and may be those of another than its tenant.
// A desktop that was handed over before protocol version 7 can have such, and only its own site's record tells.
func vouchedSpec(spec ledger.Spec, of ledger.Tenant, d *ledger.Desktop) ledger.Spec {
	known := d.Presence == ledger.Resident && d.Spec.ID == spec.ID
	stranger := func(t ledger.Tenant) bool {
		return t.User != "" && !t.Is(of.User, of.Generation) && (!d.WasTenant(t) || !d.WasTenant(of))
	}
	if len(spec.Owners()) == 0 && (!known || stranger(d.Tenant()) || stranger(d.Predecessor)) {
		spec.Args = spec.Impersonal()
	}
	return spec
}

// droppedNotice tells of the personal settings that an assignment has taken from a desktop, if any.
func droppedNotice(before, after *ledger.Desktop) string {
	if before.Spec.Args == before.Spec.Impersonal() || after.Spec.Args != after.Spec.Impersonal() {
		return ""
	}
	when := "are gone from its cloud-init drive"
	if !after.Off() {
		when = "go from its cloud-init drive once it is stopped"
	}
	return fmt.Sprintf("the last user's SSH keys and user data %s: to give %s new ones, see 'driftdesk desktop set --ssh-key'", when, after.Name)
}

// reseed gives a desktop's settings the SSH keys and user data that a request has.
func reseed(s *qemu.Settings, d *ledger.Desktop, q *apiv1.SetHardwareRequest, version int) (err error) {
	switch {
	case q.SshKeys == nil && q.UserData == nil:
		return nil
	case version < ledger.Version7:
		return fmt.Errorf("a change of SSH keys or user data %w", ledger.ErrTooNew)
	case d.User == "" && d.Predecessor.User != "":
		return fault.Errorf(connect.CodeFailedPrecondition, "desktop %s has no user, and SSH keys and user data are one user's: first run 'driftdesk desktop assign'", d.Name)
	}
	was := *s
	if slices.ContainsFunc(d.Spec.Owners(d.Predecessor), func(owner ledger.Tenant) bool { return owner.User != d.User }) { // it was handed over before protocol version 7
		s.SSHKeys, s.UserData = nil, ""
	}
	if q.SshKeys != nil {
		if s.SSHKeys = nil; q.GetSshKeys() != "" {
			s.SSHKeys, err = qemu.ParseSSHKeys([]byte(q.GetSshKeys()))
		}
	}
	if q.UserData != nil && err == nil {
		if s.UserData = ""; q.GetUserData() != "" {
			s.UserData, err = qemu.ParseUserData([]byte(q.GetUserData()))
		}
	}
	if err != nil {
		return fault.Invalid("the SSH keys or user data for desktop %s: %w", d.Name, err)
	}
	if s.Owner, s.OwnerGeneration = d.User, d.Generation; !slices.Equal(s.SSHKeys, was.SSHKeys) || s.UserData != was.UserData {
		s.Reseeded++
	}
	return nil
}
