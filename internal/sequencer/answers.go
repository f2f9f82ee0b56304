package sequencer

import (
	"context"
	"runtime"
	"time"
)

// maxUnsignedReplies bounds the replies that wait for a signing goroutine. Any other is signed when it is released.
const maxUnsignedReplies = 1024

// startSigning starts the goroutines that sign decided replies while their legs travel.
func (h *nodeHost) startSigning(ctx context.Context) {
	h.replies.answer = h.answer
	h.unsigned = make(chan *Reply, maxUnsignedReplies)
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		go func() {
			for {
				select {
				case reply := <-h.unsigned:
					h.signer.Prepare(reply)
				case <-ctx.Done():
					return
				}
			}
		}()
	}
}

func (h *nodeHost) Sign(reply *Reply) {
	reply.times.admitted = time.Now()
	select {
	case h.unsigned <- reply:
	default:
	}
}

func (h *nodeHost) Reply(reply *Reply) {
	reply.times.released = time.Now()
	if reply.isReady() && h.replies.isIdle(reply.Gateway) {
		h.answer(reply)
	} else {
		h.replies.add(reply)
	}
}

// answer sends a reply's answer to the gateway. Unless the reply is ready, it runs on a goroutine of replyQueues.
func (h *nodeHost) answer(reply *Reply) {
	repeats, err := h.postPart(reply)
	if err != nil {
		h.Fail(err)
		return
	}
	if repeats != nil {
		h.repeats.add(time.Now(), repeats)
	}
	if !reply.isFollowUp && !reply.endsWaits() {
		h.stages.observe(reply)
	}
}

func (h *nodeHost) postPart(reply *Reply) (*Repeats, error) {
	reply.rest.sending.Lock()
	defer reply.rest.sending.Unlock()
	answer, repeats, err := h.signer.Answer(reply)
	if answer != nil && sharingLevel(h.sharing.Load()) >= sharesWork {
		h.Transport.PostUnfinished(reply.Gateway, answer, answer.OmitTrees)
	} else if answer != nil {
		h.Transport.Post(reply.Gateway, answer)
	}
	return repeats, err
}
