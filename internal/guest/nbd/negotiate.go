package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var errAborted = errors.New("the client ended negotiation")

// A negotiation is the server's side of everything before the first request.
type negotiation struct {
	r     io.Reader
	w     io.Writer
	open  func(export string) (Device, error)
	flags uint32 // the client's

	structured bool // it has asked for such replies
}

// run answers options until the client has chosen a device.
func (n *negotiation) run() (Device, error) {
	const offered = flagFixedNewstyle | flagNoZeroes
	if _, err := n.w.Write(encode(greeting{magicGreeting, magicOption, offered})); err != nil {
		return nil, err
	}
	if err := binary.Read(n.r, be, &n.flags); err != nil {
		return nil, err
	}
	if n.flags&^offered != 0 {
		return nil, fmt.Errorf("unknown client flags %#x", n.flags)
	}
	for {
		var h optionHeader
		if err := binary.Read(n.r, be, &h); err != nil {
			return nil, err
		}
		if h.Magic != magicOption {
			return nil, fmt.Errorf("option starts with %#x, not IHAVEOPT", h.Magic)
		}
		data, err := readOptionData(n.r, h.Length)
		if err != nil {
			return nil, err
		}
		if device, err := n.answer(h.Option, data); device != nil || err != nil {
			return device, err
		}
	}
}

// answer returns neither a device nor an error if negotiation goes on.
func (n *negotiation) answer(option uint32, data []byte) (Device, error) {
	switch option {
	case optExportName:
		return n.exportName(string(data))
	case optInfo, optGo:
		return n.info(option, data)
	case optList:
		return nil, n.list(data)
	case optStructured:
		if len(data) != 0 {
			return nil, n.refuse(option, repErrInvalid, "this option takes no data")
		}
		n.structured = true
		return nil, n.reply(option, repAck, nil)
	case optAbort:
		_ = n.reply(option, repAck, nil) // the client need not wait for it
		return nil, errAborted
	default:
		return nil, n.refuse(option, repErrUnsup, "this option is not supported")
	}
}

func (n *negotiation) exportName(name string) (Device, error) {
	device, err := n.open(name)
	if err != nil {
		return nil, fmt.Errorf("open export %.80q: %w", name, err)
	}
	answer := encode(describe(device))
	if n.flags&flagNoZeroes == 0 {
		answer = append(answer, make([]byte, 124)...)
	}
	_, err = n.w.Write(answer)
	return device, err
}

// info always sends the block sizes: they ask nothing of a client that ignores them.
func (n *negotiation) info(option uint32, data []byte) (Device, error) {
	name, ok := parseInfoRequest(data)
	if !ok {
		return nil, n.refuse(option, repErrInvalid, "the lengths in the option do not add up")
	}
	device, err := n.open(name)
	if errors.Is(err, ErrDisconnect) {
		return nil, err
	} else if err != nil {
		return nil, n.refuse(option, repErrUnknown, err.Error())
	}
	_, err = n.w.Write(encode(
		optionReply(option, repInfo, encode(uint16(infoExport), describe(device))),
		optionReply(option, repInfo, encode(uint16(infoBlockSize), []uint32{1, page.Size, maxPayload})),
		optionReply(option, repAck, nil),
	))
	if option == optInfo {
		return nil, err
	}
	return device, err
}

func parseInfoRequest(data []byte) (name string, ok bool) {
	if len(data) < 6 {
		return "", false
	}
	length, rest := int64(be.Uint32(data)), data[4:]
	if length > maxString || length > int64(len(rest)-2) {
		return "", false
	}
	name, rest = string(rest[:length]), rest[length:]
	return name, len(rest) == 2+2*int(be.Uint16(rest))
}

// list names only the default export, if there is one. Other names are not given away.
func (n *negotiation) list(data []byte) error {
	if len(data) != 0 {
		return n.refuse(optList, repErrInvalid, "this option takes no data")
	}
	if _, err := n.open(""); err == nil {
		if err := n.reply(optList, repServer, encode(uint32(0))); err != nil {
			return err
		}
	}
	return n.reply(optList, repAck, nil)
}

func (n *negotiation) refuse(option, kind uint32, why string) error {
	return n.reply(option, kind, []byte(strings.ToValidUTF8(why[:min(len(why), maxString)], "")))
}

func (n *negotiation) reply(option, kind uint32, data []byte) error {
	_, err := n.w.Write(optionReply(option, kind, data))
	return err
}

func optionReply(option, kind uint32, data []byte) []byte {
	return encode(optionReplyHeader{magicOptionReply, option, kind, uint32(len(data))}, data)
}

// ReadOnly is a Client of a disk that refuses changes. Those to whom it is served are told so.
type ReadOnly struct{ *Client }

func describe(d Device) exportInfo {
	if _, ok := d.(ReadOnly); ok {
		return exportInfo{uint64(d.Size()), hasFlags | readOnly | canFlush}
	}
	return exportInfo{uint64(d.Size()), hasFlags | canFlush | canFUA | canTrim | canZeroes}
}

// choose is the client's side of negotiation. It returns the export's size.
// It first asks for the given options, which take no data, and goes on whether or not the server grants them.
func choose(r io.Reader, w io.Writer, export string, options ...uint32) (int64, error) {
	var g greeting
	if err := binary.Read(r, be, &g); err != nil {
		return 0, err
	}
	if g.Magic != magicGreeting || g.OptionMagic != magicOption || g.Flags&flagFixedNewstyle == 0 {
		return 0, Permanent(errors.New("the peer does not speak fixed newstyle NBD"))
	}
	data := encode(uint32(len(export)), []byte(export), uint16(0))
	first := encode(uint32(flagFixedNewstyle))
	for _, option := range options {
		first = append(first, encode(optionHeader{magicOption, option, 0})...)
	}
	if _, err := w.Write(encode(first, optionHeader{magicOption, optGo, uint32(len(data))}, data)); err != nil {
		return 0, err
	}
	var info exportInfo
	for {
		var h optionReplyHeader
		if err := binary.Read(r, be, &h); err != nil {
			return 0, err
		}
		data, err := readOptionData(r, h.Length)
		switch {
		case err != nil:
			return 0, err
		case h.Magic == magicOptionReply && slices.Contains(options, h.Option):
		case h.Magic != magicOptionReply || h.Option != optGo:
			return 0, Permanent(fmt.Errorf("unexpected reply %#x to option %d", h.Magic, h.Option))
		case h.Type&repErr != 0:
			return 0, fmt.Errorf("the server refused export %q: %.200q", export, data)
		case h.Type == repInfo && len(data) == 12 && be.Uint16(data) == infoExport:
			info = exportInfo{be.Uint64(data[2:]), be.Uint16(data[10:])}
		case h.Type == repAck:
			const needed = hasFlags | canFUA | canZeroes
			if info.Flags&needed != needed || int64(info.Size) < 0 {
				return 0, Permanent(fmt.Errorf("export %q lacks FUA, write zeroes or a valid size", export))
			}
			return int64(info.Size), nil
		}
	}
}
