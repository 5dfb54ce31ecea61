//go:build !linux

package guestnet

import "net"

func followTFTP(socket net.Conn) net.Conn { return socket }
