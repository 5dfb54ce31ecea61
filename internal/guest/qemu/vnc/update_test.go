package vnc

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUpdateEndsInTheFormatInWhichItBegan(t *testing.T) {
	small := pixelFormat{Bits: 8, Depth: 8, TrueColour: 1}
	for _, encoding := range []int32{rawEncoding, zrleEncoding} {
		for _, moves := range []bool{false, true} {
			t.Run(fmt.Sprint(encoding, moves), func(t *testing.T) {
				r := newRig(t)
				r.move(size{200, 200})
				r.open(encoding)
				r.look(func(int) {})
				r.until(func() bool { return len(r.relay.leaving) == 0 })
				old := r.look(func(i int) {
					if i == 0 {
						r.send([4]byte{setPixelFormat}, pixelFormat{Bits: 16}, [4]byte{setPixelFormat}, small, keyAt(0x1e, false))
						r.turn()
						require.Empty(t, r.input, "keys do not wait for the update")
					} else if i == 1 && moves {
						r.move(r.size)
					}
				})
				if !moves {
					require.Equal(t, r.server.picture(r.format), old)
				}
				r.format = small
				require.Equal(t, r.server.picture(small), r.look(func(int) {}))
			})
		}
	}
}

func TestANewSizeWaitsForARequest(t *testing.T) {
	r := typing(t, desktopSize)
	r.move(size{65, 33})
	r.until(func() bool {
		for _, f := range r.relay.feeds {
			return f.next != nil
		}
		return r.output.Len() > 0
	})
	require.Zero(t, r.output.Len())

	r.send(uint8(updateRequest), false, [4]byte{}, r.size)
	r.expect([2]byte{framebufferUpdate}, uint16(1), rectangle{Size: r.server.size, Encoding: desktopSize})
	r.size = r.server.size
	require.Equal(t, r.server.picture(r.format), r.update(func(int) {}), "a request for the whole screen still gets it")
}

func TestAnEmptyUpdateIsPassedOn(t *testing.T) {
	r := typing(t)
	r.server.still.Store(true)
	r.server.tell(encode([4]byte{framebufferUpdate}))
	r.look(func(int) { t.Error("it has a rectangle") })
}

func TestAViewerThatWantsAColourMapGetsOneAtAnyDepth(t *testing.T) {
	r := newRig(t)
	r.open()
	r.format = pixelFormat{Bits: 16, Depth: 16}
	r.send([4]byte{setPixelFormat}, r.format)
	var colours [256][3]uint16
	r.expect([4]byte{colourMapEntries}, uint16(len(colours)))
	r.receive(&colours)
	require.Equal(t, [3]uint16{0, 0, 0xffff}, colours[0xc0])
	require.Equal(t, r.server.picture(r.format), r.look(func(int) {}))
}

func TestAViewerBeyondTheMostWaitsForItsPictureAndMayType(t *testing.T) {
	r := newRig(t)
	r.open()
	// A new relay holds keys until it knows that the keyboard is empty, and its line has had two rounds.
	r.until(r.relay.typeahead.takesKey)
	r.turn()
	r.send(uint8(updateRequest), false, [4]byte{}, r.size, keyAt(0x1e, true))
	for i := range uint64(mostShown) {
		r.relay.feeds[2*i] = &feed{asked: true}
	}
	r.relay.Serve(r, r.layout)
	maps.DeleteFunc(r.relay.feeds, func(_ uint64, f *feed) bool { return f.conn == nil })
	require.False(t, slices.Collect(maps.Values(r.relay.feeds))[0].asked)
	require.Empty(t, r.input)
	require.Equal(t, r.server.picture(r.format), r.update(func(int) {}))
}
