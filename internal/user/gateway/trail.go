package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
)

// maxTrails is more than the clients that a desktop takes.
const maxTrails = 32

// A Trail remembers a machine's sessions. A desktop cannot tell a client that has crashed from one that sleeps,
// and keeps the places of both. The next Client on the same machine can, and gives up the dead one's.
type Trail interface {
	Dead() (sessions []uint64) // of the Clients that have ended
	Note(session uint64)       // this Client's, often the same again
	Close()
}

// A fileTrail is a file that names a Client's session, and is locked while its process lives. A Client that cannot keep one works without.
type fileTrail struct {
	prefix    string
	file      *os.File // nil if there is none
	session   uint64   // in the file
	inherited uint64   // from the file's last owner
}

func openTrail(folder, desktop string) *fileTrail {
	if folder == "" || os.MkdirAll(folder, 0o700) != nil || !isOwn(folder) {
		return new(fileTrail)
	}
	host, _ := os.Hostname() // a home folder may be shared, without its locks
	name := sha256.Sum256([]byte(host + "/" + desktop))
	t := &fileTrail{prefix: filepath.Join(folder, fmt.Sprintf("%x", name[:8]))}
	for i := 0; i < maxTrails && t.file == nil; i++ {
		t.file, t.inherited = t.take(i, os.O_CREATE)
	}
	return t
}

// take locks the file of a number and returns it with its session, unless a live Client has it.
func (t *fileTrail) take(number, flags int) (*os.File, uint64) {
	f, err := os.OpenFile(fmt.Sprint(t.prefix, ".", number), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, 0
	}
	if !tryLock(f) {
		f.Close()
		return nil, 0
	}
	var id [8]byte
	_, _ = f.ReadAt(id[:], 0) // a new file names no session
	return f, binary.BigEndian.Uint64(id[:])
}

func (t *fileTrail) Dead() (sessions []uint64) {
	if t.inherited != 0 {
		sessions = append(sessions, t.inherited)
	}
	for i := 0; i < maxTrails && t.prefix != ""; i++ {
		if f, session := t.take(i, 0); f != nil {
			sessions = append(sessions, session)
			f.Close()
		}
	}
	return sessions
}

func (t *fileTrail) Note(session uint64) {
	if t.file != nil && session != t.session {
		t.session = session
		_, _ = t.file.WriteAt(binary.BigEndian.AppendUint64(nil, session), 0) // or else the desktop forgets the session in its own time
	}
}

// Close leaves the session's name in the file, since a farewell can be lost.
func (t *fileTrail) Close() {
	if t.file != nil {
		t.file.Close()
	}
}
