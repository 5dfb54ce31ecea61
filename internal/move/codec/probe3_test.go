package codec

import (
	"encoding/binary"
	"slices"
)

func like(b *pb, sent []kind, olds bool) (d []byte) {
	seen := map[Ref]bool{}
	for i, p := range b.Pages {
		if sent[i] != whole && sent[i] != rewritten {
			continue
		}
		if olds && sent[i] == rewritten {
			d = append(d, p.Old...)
		}
		for _, s := range p.Splices {
			if !seen[s.From] {
				seen[s.From] = true
				d = append(d, b.Held[s.From]...)
			}
		}
	}
	return
}

// tokens: per word, 0 old, 1 zero, 2 follows prev, 3 remap, 4 old+delta, 5 stride, 6 spliced, 16+n: differs from base in low n bytes
func words(b *pb, hist bool) (tok, lit []byte, rest [streamCount][]byte) {
	s, _, sent := split(b, true)
	rest = s
	const B = 20
	fol, rem, str := make([]uint64, 1<<B), make([]uint64, 1<<B), make([]uint64, 1<<B)
	h := func(x uint64) uint64 { return x * 0x9E3779B97F4A7C15 >> (64 - B) }
	learn := func(p []byte) {
		var prev uint64
		for at := 0; at < len(p); at += 8 {
			w := word(p, at)
			fol[h(prev)] = w
			prev = w
		}
	}
	if hist {
		learn(like(b, sent, true))
	}
	for i, p := range b.Pages {
		if sent[i] != whole && sent[i] != rewritten {
			continue
		}
		var known [512]bool
		for _, c := range p.Splices {
			for a := (c.At + 7) / 8; a < (c.At+c.Length)/8; a++ {
				known[a] = true
			}
		}
		var prev, pp, delta uint64
		for k := range 512 {
			w, o := word(p.Content, k*8), word(p.Old, k*8)
			sh := h(prev*31 + pp)
			switch {
			case known[k]:
			case w == o:
				tok = append(tok, 0)
			case w == str[sh]:
				tok = append(tok, 5)
			case w == 0:
				tok = append(tok, 1)
			case w == fol[h(prev)]:
				tok = append(tok, 2)
			case w == rem[h(o)]:
				tok = append(tok, 3)
			case w == o+delta:
				tok = append(tok, 4)
			default:
				tok = append(tok, 6)
				lit = binary.LittleEndian.AppendUint64(lit, w)
			}
			if w != o && o != 0 {
				delta = w - o
			}
			fol[h(prev)], rem[h(o)], str[sh] = w, w, w
			pp, prev = prev, w
		}
	}
	return
}

func init() {
	others := func(s [streamCount][]byte) (n [streamCount]int) {
		for i := range s {
			if i == noises {
				n[i] = zs(Fast, nil, s[i])
			} else if i != wholes {
				n[i] = tpaq("TPAQ", nil, s[i])
			}
		}
		return
	}
	opts = append(opts,
		opt{"like-best", func(b *pb) (n [streamCount]int) {
			_, _, k := split(b, true)
			d := like(b, k, true)
			return each(b, true, func(s int, _, x []byte) int {
				if s != wholes {
					return zs(Best, nil, x)
				}
				return zs(Best, d, x)
			})
		}},
		opt{"like-tpaq", func(b *pb) [streamCount]int {
			s, _, k := split(b, true)
			n := others(s)
			n[wholes] = tpaq("TPAQ", like(b, k, true), s[wholes])
			return n
		}},
		opt{"like-tpaq-diffs", func(b *pb) [streamCount]int {
			s, _, k := split(b, false)
			n := others(s)
			n[wholes] = tpaq("TPAQ", like(b, k, false), s[wholes])
			return n
		}},
		opt{"like-tpaq-nosplice", func(b *pb) [streamCount]int {
			_, _, k := split(b, true)
			d := like(b, k, true)
			c := &pb{Pages: slices.Clone(b.Pages)}
			for i := range c.Pages {
				c.Pages[i].Splices = slices.DeleteFunc(slices.Clone(c.Pages[i].Splices), func(s Splice) bool { return s.Length < 256 })
			}
			s, _, _ := split(c, true)
			n := others(s)
			n[wholes] = tpaq("TPAQ", d, s[wholes])
			return n
		}},
		opt{"words", func(b *pb) [streamCount]int {
			t, l, s := words(b, true)
			n := others(s)
			n[0] += tpaq("TPAQ", nil, t)
			n[wholes] = tpaq("TPAQ", nil, l)
			return n
		}},
	)
}
