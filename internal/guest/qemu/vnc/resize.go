package vnc

import (
	"image"
	"math"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
)

// mostPixels is just under half of the video memory. Linux refuses a larger screen, and its agent then leaves it with none.
const mostPixels = 1920 * 1080

// The bounds of each side that a guest is asked for.
var leastSize, mostSize = size{640, vdagent.LeastHeight}, size{2560, 1440}

// fit returns the screen that best suits a window. The viewer scales it if that is out of bounds.
func fit(window size) (width, height int) {
	w, h := float64(max(window.Width, 1)), float64(max(window.Height, 1))
	scale := min(max(1, float64(leastSize.Width)/w, float64(leastSize.Height)/h), float64(mostSize.Width)/w, float64(mostSize.Height)/h, math.Sqrt(mostPixels/w/h))
	width = max(int(math.Round(w*scale))/widthUnit*widthUnit, int(leastSize.Width))
	return width, min(max(int(math.Round(h*scale)), int(leastSize.Height)), mostPixels/width)
}

func (v *viewer) resize(request []byte) {
	width, height := fit(size{be.Uint16(request[2:]), be.Uint16(request[4:])})
	v.relay.Agent.Resize(image.Pt(width, height), rectangle{Size: v.Size}.bounds().Max)
	v.Verdict = true
}

// arrangement returns the pseudo-rectangle that lets a viewer ask for a size, or that says that its request has gone to the guest.
func (v *viewer) arrangement() []byte {
	const byThisViewer, forwarded = 1, 4
	head := rectangle{Size: v.Size, Encoding: extendedSize}
	if v.Verdict {
		head.X, head.Y = byThisViewer, forwarded
	}
	return encode(head, [4]byte{1}, [8]byte{}, v.Size, [4]byte{})
}
