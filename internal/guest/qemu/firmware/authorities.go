package firmware

import (
	"bytes"
	"context"
	"crypto/x509"
	_ "embed"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest/efi"
)

// Microsoft's public certificates, as Debian 13's python3-virt-firmware has them.
var (
	//go:embed certificates/microsoft-uefi-ca-2023.der
	thirdParty2023 []byte
	//go:embed certificates/windows-uefi-ca-2023.der
	windows2023 []byte
	//go:embed certificates/microsoft-kek-ca-2023.der
	exchange2023 []byte
)

// An authority is one of Microsoft's. Each of 2011 has expired, and has a successor that Debian 12's firmware lacks.
type authority struct {
	list            key // which has it
	name, successor string
	certificate     []byte // the successor's
}

var authorities = []authority{
	{allowedKeys, "Microsoft Corporation UEFI CA 2011", "Microsoft UEFI CA 2023", thirdParty2023},
	{allowedKeys, "Microsoft Windows Production PCA 2011", "Windows UEFI CA 2023", windows2023},
	{exchangeKeys, "Microsoft Corporation KEK CA 2011", "Microsoft Corporation KEK 2K CA 2023", exchange2023},
}

// Trusts reports whether a loader's signatures name an authority that a new machine with Secure Boot has.
func Trusts(signatures []byte) bool {
	return slices.ContainsFunc(authorities, func(a authority) bool {
		return a.list == allowedKeys && (bytes.Contains(signatures, []byte(a.name)) || bytes.Contains(signatures, []byte(a.successor)))
	})
}

// A variable that holds keys is a series of lists. Those of certificates have one each, as a rule.
//
//	list = kind:16  length:4  0:4  entry's length:4  (owner:16  certificate)...
const (
	listHead       = 28
	x509Kind       = "\xa1\x59\xc0\xa5\xe4\x94\xa7\x4a\x87\xb5\xab\x15\x5c\x2b\xf0\x72"
	microsoftOwner = "\xbd\x9a\xfa\x77\x59\x03\x32\x4d\xbd\x60\x28\xf4\xe7\x8f\x78\x4b"
)

func listOf(certificate []byte) []byte {
	entry := uint32(len(microsoftOwner) + len(certificate))
	head := le.AppendUint32(le.AppendUint32(le.AppendUint32([]byte(x509Kind), listHead+entry), 0), entry)
	return slices.Concat(head, []byte(microsoftOwner), certificate)
}

// admits reports whether a loader's signatures name any authority that the variables allow.
func (v variables) admits(signatures []byte) bool {
	for lists := v.find(allowedKeys).data; len(lists) >= listHead; {
		length := min(max(int(le.Uint32(lists[16:])), listHead), len(lists))
		for entry := range slices.Chunk(lists[listHead:length], max(int(le.Uint32(lists[24:])), 1)) {
			if c, err := x509.ParseCertificate(entry[min(len(entry), len(microsoftOwner)):]); err == nil && bytes.Contains(signatures, c.RawSubject) {
				return true
			}
		}
		lists = lists[length:]
	}
	return false
}

// renewed returns the variables with the successor of each authority that they have, if any is lacking and all fit.
// So an owner who has taken Microsoft's keys out gets none.
func (v variables) renewed() (_ variables, changed bool) {
	v.records = slices.Clone(v.records)
	for _, a := range authorities {
		if list := v.find(a.list); bytes.Contains(list.data, []byte(a.name)) && !bytes.Contains(list.data, a.certificate) {
			list.data, changed = slices.Concat(list.data, listOf(a.certificate)), true
		}
	}
	_, fits := v.pack()
	return v, changed && fits
}

// renewal returns the variables that a machine in this state should boot with, and whether they have new authorities.
//
// The keys are measured into the TPM, so any change locks a disk that is sealed to them. A machine whose TPM has
// been in use therefore gets the new ones only when it could not start its loader without them.
func (s state) renewal(disk efi.Disk) (_ variables, renewed bool, _ error) {
	present := parseVariables(s.variables)
	next, changed := present.renewed()
	if changed && len(s.tpm) > 0 {
		signatures, err := efi.Signatures(disk, present.loaders()...)
		if err != nil {
			return present, false, err
		}
		changed = present.secureBoot() && !present.admits(signatures) && next.admits(signatures)
	}
	if !changed {
		return present, false, nil
	}
	return next, true, nil
}

// SecureBoot reports whether that is on in the latest variables of a disk whose area is at one of some ends, and whether it has any.
func SecureBoot(ctx context.Context, disk Reader, ends ...int64) (on, known bool, _ error) {
	s, _, err := latest(ctx, disk, ends)
	v := parseVariables(s.variables)
	return v.secureBoot(), v.flash != nil, err
}
