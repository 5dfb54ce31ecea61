package firmware

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// A TPM counts a power cut as a wrong PIN, and libtpms allows three. A failover is such a cut, so that is too few.
const (
	libraryTries = 3
	ourTries     = 32 // as Windows sets it
)

const (
	startup = "\x00\x00\x01\x44" // the command's code

	// askProperties is TPM2_GetCapability for the 18 that vary, from TPM_PT_PERMANENT on.
	askProperties = "\x80\x01\x00\x00\x00\x16\x00\x00\x01\x7a\x00\x00\x00\x06\x00\x00\x02\x00\x00\x00\x00\x12"

	// setLockout is TPM2_DictionaryAttackParameters with an empty password, less its three numbers.
	setLockout = "\x80\x02\x00\x00\x00\x27\x00\x00\x01\x3a\x40\x00\x00\x0a\x00\x00\x00\x09\x40\x00\x00\x09\x00\x00\x00\x00\x00"

	permanent, mostTries, triesInterval, lockoutRecovery = 0x200, 0x20f, 0x210, 0x211
	lockoutPassword                                      = 1 << 2 // in permanent
)

func hasStarted(command, answer []byte) bool {
	return bytes.HasPrefix(command[tpmHeader:], []byte(startup)) && bytes.HasPrefix(answer[tpmHeader:], make([]byte, 4))
}

// allowMoreTries changes only a TPM whose lockout has no password. Anybody can end such a lockout, so it protects nothing.
func allowMoreTries(tpm io.ReadWriter) error {
	const listAt = 19
	answer, err := exchange(tpm, []byte(askProperties))
	has, be := map[uint32]uint32{}, binary.BigEndian
	for pair := range slices.Chunk(answer[min(len(answer), listAt):], 8) {
		if len(pair) == 8 {
			has[be.Uint32(pair)] = be.Uint32(pair[4:])
		}
	}
	if err == nil && has[mostTries] == libraryTries && has[permanent]&lockoutPassword == 0 {
		_, err = exchange(tpm, be.AppendUint32(be.AppendUint32(be.AppendUint32([]byte(setLockout), ourTries), has[triesInterval]), has[lockoutRecovery]))
	}
	return err
}
