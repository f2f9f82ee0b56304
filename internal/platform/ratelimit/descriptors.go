package ratelimit

import (
	"math"
	"syscall"
)

// A process has one budget of file descriptors, which is its limit on open files. Every connection that others can
// cause counts against one of these shares of it, in sixteenths. A node has one HTTP port and at most one peer port, so
// all shares together are eleven sixteenths. The rest is kept for the node's files and its own calls, because a node
// that cannot open a file must stop.
const (
	clientShare    = 4 // unauthenticated connections to the HTTP port
	handshakeShare = 1 // unauthenticated connections to the peer port
	nodeShare      = 2 // authenticated connections, at each of the two ports
	relayShare     = 2 // calls that a gateway makes for its clients
)

// gatewayClientShare replaces clientShare at a gateway, which no node calls and which has no peer port.
const gatewayClientShare = 11

// descriptors returns how many file descriptors a share has.
func descriptors(sixteenths int64) int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int64(min(files.Cur, math.MaxInt32)) * sixteenths / 16
}
