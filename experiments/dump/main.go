package main

import (
	"encoding/gob"
	"fmt"
	"os"
	"time"

	"github.com/driftdesk/driftdesk/internal/move/codec"
)

func main() {
	every, _ := time.ParseDuration(os.Args[2])
	i, tot := 0, 0
	for batches, err := range replay(os.Args[1], every) {
		if err != nil {
			fmt.Println(err)
			return
		}
		var size [4]int
		var pages [4]int
		for _, b := range batches {
			size[b.Volume] += len(codec.Encode(nil, b.Pages, codec.Good))
			for _, p := range b.Pages {
				if p.HasContent() {
					pages[b.Volume]++
				}
			}
		}
		fmt.Println(i, len(batches), pages, size)
		if len(os.Args) > 3 && fmt.Sprint(i) == os.Args[3] {
			f, _ := os.Create(os.Args[4])
			var some []*batch
			for k, b := range batches {
				if k%8 == 0 || i > 0 {
					some = append(some, b)
				}
			}
			gob.NewEncoder(f).Encode(some)
			f.Close()
			return
		}
		if i > 0 {
			tot += size[2] + size[3]
			fmt.Println("total", tot)
		}
		if i++; i == 7 || len(batches) == 0 {
			return
		}
	}
}
