package source

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A raw disk has no signature, so a file counts as one unless it shows itself to be something else.

// ErrNotRaw is the error of a file that does not look like a raw disk. [Raw] opens it all the same.
var ErrNotRaw = errors.New("it is not a raw or qcow2 disk")

const (
	convert = "convert it with qemu-img convert -O qcow2"
	unpack  = "take the disk out of it first"
	restore = "restore it to a raw file first"
)

func compressed(program string) string {
	return "a compressed file: unpack it with " + program + " first"
}

// A signature is some bytes at an offset, which counts from the file's end if it is negative.
type signature struct {
	offset      int
	magic, what string
}

// signatures has the formats that package mimetype does not know.
var signatures = []signature{
	{0, "KDMV", "a vmdk image: " + convert},
	{0, "COWD", "a vmdk image: " + convert},
	{0, "# Disk DescriptorFile", "a vmdk image's descriptor: " + convert},
	{0, "vhdxfile", "a vhdx image: " + convert},
	{0, "conectix", "a vhd image: " + convert},
	{-512, "conectix", "a fixed vhd image: " + convert + " -f vpc"},
	{-511, "conectix", "a fixed vhd image: " + convert + " -f vpc"},
	{64, "\x7f\x10\xda\xbe", "a vdi image: " + convert},
	{0, "QED\x00", "a qed image: " + convert},
	{0, "WithoutFreeSpace", "a parallels image: " + convert},
	{0, "WithouFreSpacExt", "a parallels image: " + convert},
	{0, "Bochs Virtual HD Image", "a bochs image: " + convert},
	{0, "#!/bin/sh\n#V2.0 Format", "a cloop image: " + convert},
	{-512, "koly\x00\x00\x00\x04", "a dmg image: " + convert + " -f dmg"},
	{0, "shdw\x00\x00\x00\x01", "an asif image: " + restore},
	{0, "LUKS\xba\xbe", "encrypted with LUKS: decrypt it first"},
	{0, "age-encryption.org/", "encrypted with age: decrypt it first"},
	{0, "Salted__", "encrypted with openssl: decrypt it first"},
	{0, "\x3a\xff\x26\xed", "an Android sparse image: " + restore},
	{0, "EVF\x09\x0d\x0a\xff\x00", "an EWF image: " + restore},
	{0, "partclone-image", "a partclone image: " + restore},
	{0, "\x00ntfsclone-image", "an ntfsclone image: " + restore},
	{0, "VMA\x00", "a Proxmox backup: " + unpack},
	{0, "MSWIM\x00\x00\x00", "a wim archive of files"},
	{0, "QEVM\x00\x00\x00", "a virtual machine's saved memory"},
	{0, "LibvirtQemud", "a virtual machine's saved memory"},
	{0x202, "HdrS", "a Linux kernel"},
	{0, "\x04\x22\x4d\x18", compressed("unlz4")},
	{0, "\x02\x21\x4c\x18", compressed("unlz4")},
	{0, "\x89LZO\x00", compressed("lzop -d")},
	{0, "\x1f\x9d\x90", compressed("uncompress")},
	{0, "\x5d\x00\x00", compressed("unlzma")},
}

// certain has the types whose signatures are too long for a disk to begin with one by chance, and their subtypes.
var certain = map[string]string{
	"application/gzip":            compressed("gunzip"),
	"application/x-xz":            compressed("unxz"),
	"application/zstd":            compressed("unzstd"),
	"application/x-bzip2":         compressed("bunzip2"),
	"application/lzip":            compressed("lzip -d"),
	"application/zip":             compressed("unzip"),
	"application/x-7z-compressed": compressed("7z x"),
	"application/vnd.rar":         compressed("unrar x"),
	"application/x-tar":           "a tar archive, as an .ova or a .box is: " + unpack,
	"application/x-cpio":          "a cpio archive: " + unpack,
	"application/x-archive":       "an ar archive: " + unpack,
	"text/html":                   "a web page, as a download that failed leaves",
	"text/xml":                    "an XML document",
	"application/json":            "a JSON document",
	"application/pdf":             "a PDF document",
	"application/x-ole-storage":   "an office document or an installer",
	"application/vnd.sqlite3":     "a database",
	"application/x-elf":           "a program",
	"image/png":                   "a picture",
	"image/jpeg":                  "a picture",
	"application/vnd.microsoft.portable-executable": "a program",
}

// identify says what a file is, from its two ends, if it is not a raw disk.
func identify(path string, head, tail []byte, size int64) error {
	if what := cmp.Or(bySignature(head, tail), byType(head, tail, size), byName(path)); what != "" {
		return fmt.Errorf("%w, but %s", ErrNotRaw, what)
	}
	return nil
}

func bySignature(head, tail []byte) string {
	for _, s := range signatures {
		if s.offset >= 0 && has(head, s.offset, s.magic) || s.offset < 0 && has(tail, len(tail)+s.offset, s.magic) {
			return s.what
		}
	}
	if has(head, 0x8001, "CD001") && !bootable(head) { // a hybrid has a boot sector, and is a disk as well
		return "an ISO image of a CD: install its system to a disk, and import that"
	}
	return ""
}

// byType lets plain text pass if it is long or is padded to whole sectors, as a disk that was made for a test may be.
func byType(head, tail []byte, size int64) string {
	if what := cmp.Or(certainly(head), certainly(bytes.TrimRight(head, "\x00"))); what != "" { // a downloader may have set the size first
		return what
	}
	if size < headSize && (allText(head, tail) || isText(mimetype.Detect(head)) && size%sectorSize != 0) {
		return "a short text"
	}
	return ""
}

func certainly(head []byte) string {
	for k := mimetype.Detect(head); k != nil; k = k.Parent() {
		if name, _, _ := strings.Cut(k.String(), ";"); certain[name] != "" && confirmed(name, head) {
			return certain[name]
		}
	}
	return ""
}

// confirmed looks further into the types whose signatures have only two bytes.
func confirmed(name string, head []byte) bool {
	const deflate, peOffset = "\x08", 0x3c
	switch name {
	case "application/gzip":
		return has(head, 2, deflate)
	case "application/x-cpio":
		return has(head, 0, "0707")
	case "application/vnd.microsoft.portable-executable":
		return len(head) < peOffset+4 || binary.LittleEndian.Uint32(head[peOffset:]) < headSize
	}
	return true
}

// byChance reports whether a file's type rests on so few of its first bytes that a disk may well begin with them.
func byChance(head []byte, kind *mimetype.MIME) bool {
	const reach, telling = 64, 4
	changed, count := slices.Clone(head), 0
	for i := range min(reach, len(head)) {
		if changed[i] = ^head[i]; !mimetype.Detect(changed).Is(kind.String()) {
			count++
		}
		changed[i] = head[i]
	}
	return count < telling
}

func isText(kind *mimetype.MIME) bool {
	return kind != nil && (kind.Is("text/plain") || isText(kind.Parent()))
}

// allText reports whether a file begins and ends as text does. It allows the zeros of UTF-16, but not the zeros or ones of a blank disk.
func allText(head, tail []byte) bool {
	return !slices.ContainsFunc([][]byte{head, tail}, func(end []byte) bool {
		characters := slices.DeleteFunc(slices.Clone(end), func(b byte) bool { return b == 0 || b == 0xff })
		return 3*len(characters) < len(end) || !isText(mimetype.Detect(characters))
	})
}

// suspect says why a file that [identify] has let pass may not be a disk. A blank disk, or one of unknown content, is not suspect.
func suspect(head, tail []byte, size int64) string {
	const unknown = "it has no partition table or known file system"
	switch kind := mimetype.Detect(head); {
	case laidOut(head):
		return ""
	case size%sectorSize != 0:
		return fmt.Sprintf("its %d bytes are not whole sectors, and %s", size, unknown)
	case size < page.Size:
		return fmt.Sprintf("its %d bytes are less than a block, and %s", size, unknown)
	case allText(head, tail):
		return "it begins and ends as text does, and " + unknown
	case kind.Parent() != nil && !isText(kind) && !byChance(head, kind):
		return fmt.Sprintf("it begins as a file of type %s does, and %s", kind, unknown)
	}
	return ""
}

func byName(path string) string {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".qcow2", ".qcow":
		return "a file that is named as a qcow2 image and has no such header"
	case ".crdownload", ".download", ".partial":
		return "a file that is named as a download that has not finished"
	}
	return ""
}

func has(data []byte, offset int, magic string) bool {
	return offset >= 0 && offset+len(magic) <= len(data) && string(data[offset:offset+len(magic)]) == magic
}
