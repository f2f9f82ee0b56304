package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

const (
	// copyWishLife is for how long a heartbeat's WantsCopies counts. A follower sends three heartbeats in that time.
	copyWishLife = 350 * time.Millisecond
	// maxQueuedCopyBytes bounds the copies that wait for one follower. Any more would come too late.
	maxQueuedCopyBytes = 1 << 20
)

// An uplink lies between the Forwarder and the sequencers, and does the gateway's part in sparing the leader's link under
// heavy load. It copies frames to the followers that want them, and restores the trees that the leader has omitted.
type uplink struct {
	net   *transport.Transport
	trees protocol.TreeBuilder

	mu     sync.Mutex
	wishes []copyWish
}

type copyWish struct {
	sequencer string
	heardAt   time.Time
}

// Send implements protocol.Sender.
func (u *uplink) Send(to string, message any) {
	if frame, isFrame := message.(*protocol.Submit); isFrame {
		frame.CopiedTo = u.sendCopies(to, frame)
	}
	u.net.Send(to, message)
}

func (u *uplink) sendCopies(leader string, frame *protocol.Submit) (followers []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, wish := range u.wishes {
		if wish.sequencer != leader && time.Since(wish.heardAt) < copyWishLife && u.net.QueuedBytes(wish.sequencer) < maxQueuedCopyBytes {
			u.net.Post(wish.sequencer, &protocol.FrameCopy{Leader: leader, Requests: frame.Requests, Hints: frame.Hints})
			followers = append(followers, wish.sequencer)
		}
	}
	return followers
}

// receive runs on the goroutine that reads from a sequencer, and returns the messages for the event loop. An answer that
// cannot be completed counts as lost, so its requests are sent again.
func (u *uplink) receive(from string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) (isLost bool) {
		switch m := message.(type) {
		case *protocol.Answer:
			return !u.trees.Restore(m)
		case *protocol.Heartbeat:
			u.noteWish(from, m.WantsCopies)
		case *protocol.Disconnected:
			u.noteWish(from, false)
		}
		return false
	})
}

func (u *uplink) noteWish(sequencer string, wantsCopies bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.wishes = slices.DeleteFunc(u.wishes, func(wish copyWish) bool { return wish.sequencer == sequencer })
	if wantsCopies {
		u.wishes = append(u.wishes, copyWish{sequencer, time.Now()})
	}
}
