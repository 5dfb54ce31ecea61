package vdagent

import "image"

// LeastHeight is that of the lowest screen that may be asked for.
const LeastHeight = 480

// sureToFit is how many pixels take a third of the guest's 16 MiB of video memory. So many fit beside a smaller screen, wherever that lies.
const sureToFit = 1_390_000

// Resize asks for a size of the screen, of this agent and of each that starts later.
func (a *Agent) Resize(to, present image.Point) {
	s, size, least := a.state, [2]uint32{uint32(to.X), uint32(to.Y)}, uint32(max(present.Y, LeastHeight))
	if to == present && size == s.size {
		return
	}
	if s.sizeDue {
		least = min(least, s.height)
	} else if s.size[1] != 0 { // which may have yet to take effect
		least = min(least, s.size[1])
	}
	s.size, s.height, s.sizeDue = size, least, true
}

// askForSize takes two steps to a large screen. Linux needs room for the old screen and the new at once, and without it is left with none.
// But the agent frees the old one first if either side shrinks, and in each step one does.
func (a *Agent) askForSize() {
	ask := func(width, height uint32) { a.port.queue(monitors, words(1, 0, height, width, 32, 0, 0)) }
	width, height := a.state.size[0], a.state.size[1]
	if width*height > sureToFit && height >= a.state.height {
		ask(width+16, a.state.height-1)
	}
	ask(width, height)
}
