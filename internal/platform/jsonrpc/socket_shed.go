package jsonrpc

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

const (
	// floodingFor is how long after a refusal by the LoadShedder a socket counts as part of a flood.
	floodingFor = 250 * time.Millisecond
	// floodReadPause is the time between two reads of such a socket. Most of a refusal's cost is its read and its write,
	// which the messages of one pause share.
	floodReadPause = 25 * time.Millisecond
)

// isFlooding reports whether the LoadShedder has lately refused a message. Only the owner of the input may call it.
func (k *socket) isFlooding() bool { return !k.shedAt.IsZero() && time.Since(k.shedAt) < floodingFor }

// readWhileFlooding keeps a flooding socket off the poller, and reads it at intervals. It returns poll.ErrWouldBlock once
// the flood is over.
func (k *socket) readWhileFlooding() error {
	for k.isFlooding() {
		rpcclient.Sleep(k.ctx, floodReadPause)
		k.tcp.LookAgain()
		if err := k.readOnGoroutine(); err != poll.ErrWouldBlock {
			return err
		}
	}
	return poll.ErrWouldBlock
}
