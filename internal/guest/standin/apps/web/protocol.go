package web

// The WebSocket carries JSON, whose types the page has in protocol.d.ts.
// Positions and lengths count bytes of UTF-8.

// A message goes from the desktop to the page, and has one field set.
type message struct {
	Frame   *frame `json:"frame,omitempty"`
	Part    *part  `json:"part,omitempty"`
	Applied uint64 `json:"applied,omitempty"` // the revision that the page's edit made
}

// A frame is all that the page needs to draw the desktop once.
type frame struct {
	Number      int64   `json:"number"` // stands still while the desktop does
	Boot        string  `json:"boot"`
	Site        string  `json:"site"`
	RoundTripMs float64 `json:"roundTripMs"`      // zero if unknown
	Saved       uint64  `json:"saved"`            // the last revision that the disk has acknowledged
	Branch      string  `json:"branch,omitempty"` // of that revision
	Problem     string  `json:"problem,omitempty"`
}

// A part is some of the text, which a page gets on connecting and when another has edited it.
// The parts start again from offset zero if the text changes before the last.
type part struct {
	Desktop  string `json:"desktop"` // its name
	ID       string `json:"id"`      // of the desktop; a page edits only the one whose text it first got
	Revision uint64 `json:"revision"`
	Offset   int    `json:"offset"`
	Text     string `json:"text"`
	Last     bool   `json:"last"`
	Capacity int    `json:"capacity"`

	// Loaded is the revision that this boot found on the disk, if that is known. A page that saw a later one saved has what the disk has lost.
	Boot   string  `json:"boot"`
	Loaded *uint64 `json:"loaded,omitempty"`

	// Branches, in the last part, led to the text. A page whose save is of another has what the desktop has lost.
	Branches []namedBranch `json:"branches,omitempty"`
}

type namedBranch struct {
	ID   string `json:"id"`
	From uint64 `json:"from"` // its first revision
}

// An edit goes from the page to the desktop. It is ignored unless Base is the current
// revision: the page then gets the current text.
type edit struct {
	Base   uint64 `json:"base"`
	At     int    `json:"at"`
	Remove int    `json:"remove"`
	Insert string `json:"insert"`
}

// A long edit goes as binary messages, and takes effect with the last. Each is a piece, in big-endian order, and then some of the insertion.
// A desktop of an earlier release finds no JSON there, and so applies none of it.
type piece struct {
	Base           uint64
	At, Remove     uint32
	Offset, Length uint32 // in the insertion, and of all of that
}
