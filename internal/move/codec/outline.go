package codec

import "github.com/driftdesk/driftdesk/internal/base/page"

// An Outline says what a batch will write and read, long before it has been decoded.
type Outline struct {
	Numbers []page.Number // ascending; it may read their old versions
	Copies  []Ref         // the other pages of the disk and the memory that it reads
	Open    bool          // it may read any others too
}

// OutlineOf takes a batch of either form, for a memory or disk of limit pages. Its error is ErrMalformed.
func OutlineOf(data []byte, limit int) (o Outline, err error) {
	if IsStored(data) {
		blocks, _, err := readStored(data, limit)
		o.Numbers = make([]page.Number, len(blocks))
		for i, b := range blocks {
			o.Numbers[i] = b.Number
		}
		return o, err
	}
	d := decoder{in: reader{rest: data}}
	defer func() { giveBack(d.rooms...) }()
	_, err = d.readHead(limit)
	for _, e := range d.entries {
		switch o.Numbers = append(o.Numbers, e.number); e.kind {
		case absent, zero, twin, diff, fromBase, fromLayer:
		case fromDisk, fromMemory:
			o.Copies = append(o.Copies, Ref{e.source, page.Number(e.target)})
		default:
			o.Open = true
		}
	}
	return o, err
}
