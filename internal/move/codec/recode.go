package codec

import (
	"iter"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec/deflate"
)

const (
	usualTokens  = 1 << 15 // in a block of gzip's
	tokensApart  = 512     // are a block's anchors, on average
	leastRun     = 8       // pages in a row, for a search to be worth it
	mostSearched = 24      // pages that look like noise and start no block, before the search is given up
	mostOrigins  = 2       // that hints may have read for one block
)

// deflated yields the DEFLATE blocks that it finds in some pages, each with its tokens, which are valid until the next.
// It searches at most so many pages in vain, and takes them off that number.
func deflated(data []byte, patience *int) iter.Seq2[*deflate.Block, []deflate.Token] {
	return func(yield func(*deflate.Block, []deflate.Token) bool) {
		var tokens []deflate.Token
		for bit := 0; bit < 8*len(data) && *patience > 0; {
			n, block := bit/pageBits, deflate.At(data, bit)
			if block == nil && isNoise(page.At(data, n)) {
				block = deflate.Find(data, bit, (n+1)*pageBits)
				*patience--
			}
			if bit = (n + 1) * pageBits; block == nil {
				continue
			}
			if tokens, bit = block.Tokens(tokens[:0], data); !yield(block, tokens) {
				return
			}
			*patience = mostSearched
		}
	}
}

// tokenAnchors chooses tokens by the 16 that end with each.
func tokenAnchors(tokens []deflate.Token) (found Anchors) {
	const odd = 0x9E3779B97F4A7C15
	var rolling uint64
	for i, t := range tokens {
		last := rolling
		if rolling = rolling<<4 + (uint64(t)+1)*odd; rolling < 1<<64/tokensApart && rolling != last && i >= 15 {
			found = append(found, Anchor{i, (rolling ^ rolling>>29) * odd})
		}
	}
	return found
}

// DeflatedAnchors yields the anchors of the DEFLATE blocks in some pages of a layer, each with the page in which its block starts.
func DeflatedAnchors(pages []byte) iter.Seq2[int, Anchors] {
	return func(yield func(int, Anchors) bool) {
		for block, tokens := range deflated(pages, new(mostSearched)) {
			if !yield(block.Start/pageBits, tokenAnchors(tokens)) {
				return
			}
		}
	}
}

// Recode finds compressed files of which a layer has a near copy, such as the initrd that each machine builds for itself. It gives
// their pages recipes, and other Content, which has zeros for what the recipes make. Calls with other pages may be concurrent.
func (m Matcher) Recode(pages []Page) (recoded int) {
	r, patience := recoder{Matcher: m}, mostSearched
	for first, end := 0, 0; first < len(pages) && patience > 0; first = max(end, first+1) {
		for end = first; end < len(pages) && pages[end].HasContent() && int(pages[end].Number-pages[first].Number) == end-first; {
			end++
		}
		if run := pages[first:end]; len(run) >= leastRun && slices.ContainsFunc(run, func(p Page) bool { return isNoise(p.Content) }) {
			recoded += r.recodeRun(run, &patience)
		}
	}
	return recoded
}

type recoder struct {
	Matcher
	origins []*origin // the last few that were read
}

func (r *recoder) recodeRun(run []Page, patience *int) (recoded int) {
	data := page.Borrow(len(run))
	for i := range run {
		copy(page.At(data, i), run[i].Content)
	}
	for block, tokens := range deflated(data, patience) {
		bit, done := block.Body, 0
		for first, found := range r.stretches(tokens) {
			found.header, found.at = block.Start, bit+block.Width(tokens[done:first])
			done = first + found.count
			bit = found.at + block.Width(tokens[first:done])
			clear(data[(found.at+7)/8 : bit/8])
			run[0].recipes, recoded = append(run[0].recipes, found), recoded+(bit-found.at)/8
		}
	}
	if recoded == 0 {
		page.Return(data)
		return 0
	}
	for i := range run {
		run[i].Content, run[i].partial = page.At(data, i), true
	}
	return recoded
}

// stretches yields, in order, the stretches of a block's tokens that a layer has: where each begins, and where it comes from.
func (r *recoder) stretches(tokens []deflate.Token) iter.Seq2[int, recipe] {
	return func(yield func(int, recipe) bool) {
		done, reads := 0, mostOrigins
		for _, a := range tokenAnchors(tokens) {
			if a.At < done {
				continue
			}
			o, at := r.locate(a, &reads)
			if o == nil {
				continue
			}
			first, end, shift := a.At, a.At, at-a.At
			for first > max(done, -shift) && tokens[first-1] == o.tokens[first-1+shift] {
				first--
			}
			for end < min(len(tokens), len(o.tokens)-shift) && tokens[end] == o.tokens[end+shift] {
				end++
			}
			if end-first < leastRecoded {
				continue
			}
			if done = end; end+shift == len(o.tokens) {
				r.keep(place{o.source, o.end}.origin(r.Read))
			}
			if !yield(first, recipe{from: o.place, skip: first + shift, count: end - first}) {
				return
			}
		}
	}
}

// locate returns a block that has an anchor, and the token at which. It takes what it reads off a number.
func (r *recoder) locate(a Anchor, reads *int) (*origin, int) {
	o, at := r.known(a)
	if o != nil || *reads == 0 {
		return o, at
	}
	if hints := r.Hints(nil, Anchors{a}); len(hints) > 0 {
		*reads--
		r.keep(readOrigin(hints[0].From, r.Read, func(data []byte) *deflate.Block { return deflate.Find(data, 0, pageBits) }))
	}
	return r.known(a)
}

func (r *recoder) known(a Anchor) (*origin, int) {
	for _, o := range slices.Backward(r.origins) {
		if i := slices.IndexFunc(o.anchors, func(b Anchor) bool { return b.Hash == a.Hash }); i >= 0 {
			return o, o.anchors[i].At
		}
	}
	return nil, 0
}

func (r *recoder) keep(o *origin) {
	if o != nil {
		o.anchors = tokenAnchors(o.tokens)
		r.origins = append(r.origins[max(len(r.origins)-mostOrigins, 0):], o)
	}
}
