package client

import (
	"errors"
	"net"
	"os"
	"time"
)

// looks is how many times a connection on which nothing arrives is judged.
const looks = 10

var errSilent = errors.New("the node has fallen silent")

// A watched connection fails its Read once its node is silent. It goes by bytes, where HTTP/2 goes by frames, each of which may take many seconds.
type watched struct{ net.Conn }

func (c watched) Read(p []byte) (int, error) { return ReadUnlessSilent(c.Conn, p, silentAfter) }

// ReadUnlessSilent fails once the other end has neither sent nor taken a byte for so long. It counts its looks and not the time, since this process may have been stopped.
func ReadUnlessSilent(conn net.Conn, p []byte, patience time.Duration) (int, error) {
	c, lookEvery := watched{conn}, patience/looks
	var before uint64
	for quiet := time.Duration(0); quiet < patience; {
		if err := c.SetReadDeadline(time.Now().Add(lookEvery)); err != nil {
			return 0, err
		}
		if n, err := c.Conn.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		taken, queued := c.upload()
		if quiet += lookEvery; queued && before != 0 && taken > before {
			quiet = 0
		}
		before = taken
	}
	return 0, errSilent
}
