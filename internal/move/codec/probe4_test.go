package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

func words2(b *pb, o string) (n [streamCount]int) {
	has := func(s string) bool { return slices.Contains(strings.Fields(o), s) }
	s, _, sent := split(b, true)
	for i := range sent {
		if sent[i] == diff {
			sent[i] = rewritten
		}
	}
	s[shapes], s[changes] = nil, nil
	const B = 20
	fol, rem, str := make([]uint64, 1<<B), make([]uint64, 1<<B), make([]uint64, 1<<B)
	h := func(x uint64) uint64 { return x * 0x9E3779B97F4A7C15 >> (64 - B) }
	var tok, lit, ptr, near []byte
	sim, stride, six, ptrprev := has("sim"), has("stride"), has("six"), has("ptrprev")
	var lastp uint64
	do := func(p Page) {
		var known [512]bool
		var simil [4096]byte
		for j, c := range p.Splices {
			for a := (c.At + 7) / 8; a < (c.At+c.Length)/8; a++ {
				known[a] = true
			}
			from := c.At
			if j == 0 {
				from = 0
			}
			for a := from; a < 4096; a++ {
				if q := a - c.At + c.Offset; q >= 0 && q < 4096 {
					simil[a] = b.Held[c.From][q]
				}
			}
		}
		var prev, pp, delta, sd uint64
		var hist, dist int
		var seen [1024]int
		for k := range 512 {
			w, o, sw := word(p.Content, k*8), word(p.Old, k*8), word(simil[:], k*8)
			sh := h(prev*31 + pp)
			cands := [...]uint64{o, str[sh], 0, fol[h(prev)], rem[h(o)], o + delta, 0, 0, 0, 0, 0}
			if sim {
				cands[6], cands[7] = sw, sw+sd
			}
			var ab uint64
			if stride && dist > 0 && k >= dist {
				ab = word(p.Content, (k-dist)*8)
				cands[8] = ab
				if k >= 2*dist {
					cands[9] = 2*ab - word(p.Content, (k-2*dist)*8)
				}
			}
			if ptrprev {
				cands[10] = fol[h(lastp+1)]
			}
			isp := w>>32 != 0 && (w>>47 == 0 || w>>47 >= 0x1fff0)
			if has6 := six; has6 {
				isp = w>>40 != 0 && (w>>47 == 0 || w>>51 == 0x1fff && w>>32 != 0xffffffff)
			}
			t := -1
			for j, x := range cands {
				if t < 0 && x == w {
					t = j
				}
			}
			switch {
			case known[k]:
			case t >= 0:
				tok = append(tok, byte(t))
			case isp && w-lastp+1024 < 2048 && (w-lastp)%8 == 0:
				tok = append(tok, 12)
				near = append(near, byte((w-lastp+1024)/8))
			case isp:
				tok = append(tok, 13)
				ptr = binary.BigEndian.AppendUint64(ptr, w)
			default:
				tok = append(tok, 14)
				lit = binary.LittleEndian.AppendUint64(lit, w)
			}
			_ = hist
			if w != 0 {
				q := &seen[h(w)%1024]
				if *q > 0 && w != ab {
					dist = k + 1 - *q
				}
				*q = k + 1
			}
			if isp {
				fol[h(lastp+1)] = w
				lastp = w
			}
			if w != o && o != 0 {
				delta = w - o
			}
			if w != sw && sw != 0 && isp {
				sd = w - sw
			}
			fol[h(prev)], rem[h(o)], str[sh] = w, w, w
			pp, prev = prev, w
		}
	}
	lk := like(b, sent, true)
	if !has("nolike") {
		for at := 0; at < len(lk); at += 4096 {
			do(Page{Content: lk[at : at+4096], Old: make([]byte, 4096)})
		}
	}
	pl, pp := lit, ptr
	tok, lit, ptr, near = nil, nil, nil, nil
	if !has("primeptr") {
		pp = nil
	}
	if !has("primelit") {
		pl = nil
	}
	for i, p := range b.Pages {
		if sent[i] == whole || sent[i] == rewritten {
			do(p)
		}
	}
	for i := range s {
		if i == noises {
			n[i] = zs(Fast, nil, s[i])
		} else if i != wholes {
			n[i] = zs(Better, nil, s[i])
		}
	}
	f := func(d, x []byte) int { return tpaq("TPAQ", d, x) }
	if has("zbest") {
		f = func(d, x []byte) int { return zs(Best, d, x) }
	}
	if has("zgood") {
		f = func(d, x []byte) int { return zs(Good, d, x) }
	}
	n[0] += f(nil, tok)
	n[1] += f(pp, ptr)
	n[2] += f(nil, near)
	n[wholes] = f(pl, lit)
	n[3], n[4] = len(ptr), len(lit)
	defer func() { n[3], n[4] = 0, 0 }()
	return
}

func init() {
	for _, c := range []string{"", "nolike", "sim", "stride", "six", "ptrprev", "sim stride primeptr", "sim stride primeptr primelit", "sim stride zgood", "sim stride zbest primeptr primelit"} {
		opts = append(opts, opt{fmt.Sprint("w2 ", c), func(b *pb) [streamCount]int { return words2(b, c) }})
	}
}
