//go:build !linux

package follow

import "net"

// armUnix can arrange no reset, since only Linux has one for a unix socket.
func armUnix(socket *net.UnixConn) armed { return armedTCP{socket} }
