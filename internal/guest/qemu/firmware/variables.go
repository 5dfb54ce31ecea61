package firmware

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest/efi"
)

// The flash begins with a volume's header, and then has OVMF's store of authenticated variables. Numbers are little-endian.
//
//	store  = kind:16  size:4  ...:8  record...  0xff...
//	record = 0x55aa  state:1  ...:33  name's length:4  data's length:4  vendor:16  name  data  padding to 4 bytes
const (
	storeKind   = "\x78\x2c\xf3\xaa\x7b\x94\x9a\x43\xa1\x80\x2e\x14\x4e\xc3\x77\x92"
	storeHeader = 28
	recordMark  = "\xaa\x55"
	recordHead  = 60
	erased      = 0xff

	// The states of a record that counts. One that is being replaced does so until its successor is whole.
	added, beingReplaced = 0x3f, 0x3e
)

var le = binary.LittleEndian

// A key names a variable.
type key struct{ vendor, name string }

const globalVendor = "\x61\xdf\xe4\x8b\xca\x93\xd2\x11\xaa\x0d\x00\xe0\x98\x03\x2b\x8c"

var (
	platformKey  = key{globalVendor, "PK"}
	exchangeKeys = key{globalVendor, "KEK"}
	bootOrder    = key{globalVendor, "BootOrder"}
	allowedKeys  = key{"\xcb\xb2\x19\xd7\x3a\x3d\x96\x45\xa3\xbc\xda\xd0\x0e\x67\x65\x6f", "db"}
	secureSwitch = key{"\xc7\x0b\xa3\xf0\x08\xaf\x56\x45\x99\xc4\x00\x10\x09\xc9\x3a\x44", "SecureBootEnable"}
)

type record struct {
	key
	head, data []byte // the head has the name too
}

// variables are those records of a flash that count.
type variables struct {
	records    []record
	flash      []byte
	start, end int  // of the room for records
	whole      bool // nothing was cut short, so they can be written anew
}

func parseVariables(flash []byte) (v variables) {
	const lengthAt = 48 // of the volume's header
	if len(flash) < lengthAt+2 {
		return v
	}
	at := int(le.Uint16(flash[lengthAt:]))
	if at < lengthAt+2 || len(flash) < at+storeHeader || string(flash[at:at+16]) != storeKind {
		return v
	}
	v.flash, v.start, v.end = flash, aligned(at+storeHeader), min(at+int(le.Uint32(flash[at+16:])), len(flash))
	for at = v.start; at+recordHead <= v.end && string(flash[at:at+2]) == recordMark; {
		data := at + recordHead + int(le.Uint32(flash[at+36:]))
		end := data + int(le.Uint32(flash[at+40:]))
		if flash[at+2] == erased || end > v.end { // the firmware too takes it for a head alone
			at += recordHead
			continue
		}
		if name, _ := efi.Text(flash[at+recordHead : data]); flash[at+2] == added || flash[at+2] == beingReplaced {
			v.records = append(v.records, record{key{string(flash[at+44 : at+recordHead]), name}, flash[at:data], flash[data:end]})
		}
		at = aligned(end)
	}
	v.whole = at <= v.end && bytes.Count(flash[at:v.end], []byte{erased}) == v.end-at
	return v
}

func aligned(n int) int { return (n + 3) &^ 3 }

// find returns a variable's record, which is a blank if it has none.
func (v variables) find(k key) *record {
	found := new(record)
	for i, r := range v.records {
		if r.key == k && (found.head == nil || found.head[2] != added) {
			found = &v.records[i]
		}
	}
	return found
}

// pack returns the flash with just these records, unless they do not fit.
func (v variables) pack() (_ []byte, ok bool) {
	flash := bytes.Clone(v.flash[:min(v.start, len(v.flash))])
	for _, r := range v.records {
		at := len(flash)
		flash = append(append(flash, r.head...), r.data...)
		le.PutUint32(flash[at+40:], uint32(len(r.data)))
		flash = append(flash, bytes.Repeat([]byte{erased}, aligned(len(flash))-len(flash))...)
	}
	if !v.whole || len(flash) > v.end {
		return nil, false
	}
	return slices.Concat(flash, bytes.Repeat([]byte{erased}, v.end-len(flash)), v.flash[v.end:]), true
}

// secureBoot reports whether the firmware will check its loader.
func (v variables) secureBoot() bool {
	return len(v.find(platformKey).data) > 0 && !bytes.Equal(v.find(secureSwitch).data, []byte{0})
}

// loaders returns the files that the boot entries name, in the order in which the firmware tries them.
func (v variables) loaders() (paths []string) {
	const most, active, filePath = 16, 1, 0x0404
	for order := v.find(bootOrder).data; len(order) >= 2 && len(paths) < most; order = order[2:] {
		entry := v.find(key{globalVendor, fmt.Sprintf("Boot%04X", le.Uint16(order))}).data
		if len(entry) < 6 || entry[0]&active == 0 {
			continue
		}
		_, nodes := efi.Text(entry[6:]) // after its description
		for nodes = nodes[:min(len(nodes), int(le.Uint16(entry[4:])))]; len(nodes) >= 4; {
			length := min(max(int(le.Uint16(nodes[2:])), 4), len(nodes))
			if path, _ := efi.Text(nodes[4:length]); le.Uint16(nodes) == filePath {
				paths = append(paths, path)
				break
			}
			nodes = nodes[length:]
		}
	}
	return paths
}
