package firmware

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A TPM's commands and answers begin with tag:2 length:4, and the length counts those.
const (
	tpmHeader  = 6
	maxCommand = 64 << 10
)

// RelayTPM stands between QEMU and swtpm until either hangs up, so that no answer comes before what it changed is stored.
// It gives each command to around, which must call execute once.
//
// The connections are their control channel. QEMU's first message on it hands over the socket for commands.
func RelayTPM(qemu, swtpm *net.UnixConn, around func(execute func() error) error) error {
	message, rights := make([]byte, 4), make([]byte, unix.CmsgSpace(4))
	n, size, _, _, err := qemu.ReadMsgUnix(message, rights)
	if err != nil {
		return err
	}
	guest, err := received(rights[:size])
	if err != nil {
		return fmt.Errorf("take QEMU's socket for the TPM: %w", err)
	}
	defer guest.Close()
	tpm, theirs, err := socket.Pair()
	if err != nil {
		return err
	}
	defer tpm.Close()
	_, _, err = swtpm.WriteMsgUnix(message[:n], unix.UnixRights(int(theirs.Fd())), nil)
	if err := errors.Join(err, theirs.Close()); err != nil {
		return err
	}
	ended := make(chan error, 3)
	go func() {
		_, err := io.Copy(qemu, swtpm)
		_ = qemu.CloseWrite() // or it would wait for ever for an answer. This fails only if it has gone
		ended <- err
	}()
	go func() { _, err := io.Copy(swtpm, qemu); ended <- err }()
	go func() { ended <- relayCommands(guest, tpm, around) }()
	return <-ended
}

func received(rights []byte) (net.Conn, error) {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(err, errors.New("none came"))
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fds[0]), "tpm")
	defer file.Close()
	return net.FileConn(file)
}

func relayCommands(guest, tpm io.ReadWriter, around func(func() error) error) error {
	for {
		command, err := readTPM(guest)
		if err != nil {
			return err
		}
		var answer []byte
		err = around(func() (err error) {
			if answer, err = exchange(tpm, command); err == nil && hasStarted(command, answer) {
				err = allowMoreTries(tpm)
			}
			return err
		})
		if err == nil {
			_, err = guest.Write(answer)
		}
		if err != nil {
			return err
		}
	}
}

func exchange(tpm io.ReadWriter, command []byte) (answer []byte, _ error) {
	if _, err := tpm.Write(command); err != nil {
		return nil, err
	}
	return readTPM(tpm)
}

func readTPM(r io.Reader) ([]byte, error) {
	message := make([]byte, tpmHeader)
	if _, err := io.ReadFull(r, message); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(message[2:])
	if length < tpmHeader || length > maxCommand {
		return nil, fmt.Errorf("a TPM's message cannot have %d bytes", length)
	}
	message = append(message, make([]byte, length-tpmHeader)...)
	_, err := io.ReadFull(r, message[tpmHeader:])
	return message, err
}
