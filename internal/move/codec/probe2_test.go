package codec

import (
	"encoding/gob"
	"fmt"
	"math"
	"os"
	"testing"
)

func class(p []byte) string {
	var h [256]int
	ptr, pix, text, smooth, zero, smooth4 := 0, 0, 0, 0, 0, 0
	for i, b := range p {
		h[b]++
		if b >= 32 && b < 127 || b == 10 || b == 9 {
			text++
		}
		if i > 0 && b != 0 && b-p[i-1]+6 <= 12 {
			smooth++
		}
		if i > 3 && b != 0 && b-p[i-4]+8 <= 16 {
			smooth4++
		}
	}
	for at := 0; at < 4096; at += 8 {
		w := word(p, at)
		if w == 0 {
			zero++
		} else if t := w >> 40 & 0x7f; (t == 0x7f || t == 0x55 || t == 0x56) && w>>48 == 0 || w>>48 >= 0xfff8 && w>>32 != 0xffffffff && byte(w>>24) != 0xff {
			ptr++
		}
	}
	a := 0
	for at := 3; at < 4096; at += 4 {
		if (p[at] == 255 || p[at] == 0) && p[at-1] != 0 && p[at-2] != 0 {
			a++
		}
	}
	if a > 800 {
		pix = 1
	}
	e := 0.0
	for _, n := range h {
		if n > 0 {
			e -= float64(n) * math.Log2(float64(n)/4096) / 4096
		}
	}
	switch {
	case e > 7.6:
		return "entropy"
	case ptr > 25:
		return "pointers"
	case pix > 0:
		return "pixels"
	case text > 3400 && smooth < 2000:
		return "text"
	case smooth > 2500:
		return "smooth"
	case zero > 400:
		return "sparse"
	}
	return "other"
}

func load(t *testing.T) (all []*pb) {
	f, err := os.Open(os.Getenv("GOB"))
	if err != nil {
		t.Skip()
	}
	if err := gob.NewDecoder(f).Decode(&all); err != nil {
		t.Fatal(err)
	}
	return
}

func TestClasses(t *testing.T) {
	size, count := map[string]int{}, map[string]int{}
	for _, b := range load(t) {
		by := map[string][]Page{}
		for _, p := range b.Pages {
			if p.HasContent() {
				c := fmt.Sprint(b.Volume, class(p.Content))
				if len(p.Old) > 0 && class(p.Old) == class(p.Content) && !spares(p.Old, p.Content, 20) == false {
					c += "+old"
				}
				by[c] = append(by[c], p)
			}
		}
		for c, ps := range by {
			size[c] += len(Encode(nil, ps, Good))
			count[c] += len(ps)
		}
	}
	for c := range size {
		fmt.Println(c, count[c], size[c]/1000)
	}
}
