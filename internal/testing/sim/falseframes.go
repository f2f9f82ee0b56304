package sim

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

// One frame in falseFrameOdds reaches its sequencer with falseSender, as if its gateway were compromised.
const falseFrameOdds = 300

var falseSender = common.Address(bytes.Repeat([]byte{0xfa}, common.AddressLength))

// A checkingCore gives a sequencer's core its frames while their checks run, as a real node does.
type checkingCore struct {
	*sequencer.Sequencer
	node *sequencerNode
}

func (c checkingCore) Receive(now time.Time, from string, message any) {
	if frame, isFrame := message.(*protocol.Submit); isFrame {
		isFalse := crc32.Update(uint32(c.node.now), crc32.IEEETable, frame.Requests)%falseFrameOdds == 0
		if c.node.isFalseFrame != nil {
			isFalse = c.node.isFalseFrame()
		}
		if isFalse {
			frame = falsify(*frame)
			c.node.counts["false frame"]++
		}
		message = &intake.UncheckedSubmit{Submit: frame, Check: c.node.Check([][]byte{frame.Requests})}
	}
	c.node.waiveLostAnchors()
	c.Sequencer.Receive(now, from, message)
}

// falsify names falseSender in every transaction of a frame.
func falsify(frame protocol.Submit) *protocol.Submit {
	in := wire.Reader{Rest: frame.Requests}
	for frame.Requests = nil; in.More(); {
		var r protocol.Request
		protocol.ReadRequest(&in, &r)
		for i := range r.Txs {
			r.Txs[i].From = falseSender
		}
		frame.Requests = protocol.AppendRequest(frame.Requests, &r)
	}
	return &frame
}

// Check takes 1 to 6 ms, so that it ends now before the commit and now after it.
func (s *sequencerNode) Check(frames [][]byte) *intake.Check {
	check := new(intake.Check)
	s.after(s.checkDelay+1+millis(len(frames[0])%6), func() {
		check.End(!slices.ContainsFunc(frames, func(frame []byte) bool { return bytes.Contains(frame, falseSender[:]) }))
	})
	return check
}
