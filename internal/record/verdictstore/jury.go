package verdictstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A block does not show that it is settlement's, and its hash does not cover its verdicts. So a node that gets either
// from one member asks all members what they have. It takes the block once two have the same. It refuses the block if
// fewer do, and a member disputes it. A block that nobody disputes is taken, since it may be the last copy.

const (
	// opinionTimeout is how long a member's opinion is awaited. One that has missed it is still asked, but not awaited.
	opinionTimeout = time.Second
	// opinionLifetime is how long an opinion is used for further blocks, and a member that gave none is left alone.
	opinionLifetime = time.Second
)

// A jury compares blocks with those of the members. It is safe for concurrent use, and a nil jury accepts everything.
type jury struct {
	members func() []string
	ask     func(ctx context.Context, member string, q question) (*opinion, error)

	lastReplies sync.Map // the reply of each member, by name
}

// A reply is how a question to a member ended. Its opinion is nil if the member gave none.
type reply struct {
	*opinion
	question
	member string
	at     time.Time
}

// fingerprint returns that of a block, or a zero one if the reply lacks it.
func (r reply) fingerprint(number uint64) fingerprint {
	if r.opinion == nil || number < r.first || number-r.first >= uint64(len(r.Blocks)) {
		return fingerprint{}
	}
	return r.Blocks[number-r.first]
}

func (r reply) confirms(number uint64, got fingerprint) bool {
	own := r.fingerprint(number)
	return own.Block == got.Block && (!got.hasVerdicts() || own.Verdicts == got.Verdicts)
}

// disputes reports whether the member has other verdicts for the block. One that is ready also disputes a block that
// its record contradicts, or does not reach.
func (r reply) disputes(number uint64, got fingerprint) bool {
	own := r.fingerprint(number)
	if own.Block == got.Block {
		return own.hasVerdicts() && got.hasVerdicts() && own != got
	}
	return r.opinion != nil && r.Ready && (own.Block != common.Hash{} || r.Height < number)
}

// confirm fails if a block that one member has sent is disputed.
func (j *jury) confirm(ctx context.Context, number uint64, got fingerprint) (dispute error) {
	if j == nil {
		return nil
	}
	members := j.members()
	replies, awaited := make(chan reply, len(members)), map[string]bool{}
	for _, member := range members {
		stored, wasAsked := j.lastReplies.Load(member)
		last, _ := stored.(reply)
		isSilent, isRecent := wasAsked && last.opinion == nil, time.Since(last.at) < opinionLifetime
		if !isSilent {
			awaited[member] = true
		}
		switch {
		case isRecent && (isSilent || last.confirms(number, got)):
			replies <- last
			continue
		case isSilent:
			j.lastReplies.CompareAndSwap(member, last, reply{member: member, at: time.Now()})
		}
		go func() { replies <- j.hear(ctx, member, questionAbout(number, got)) }()
	}
	for confirmations := 0; len(awaited) > 0; {
		r := <-replies
		delete(awaited, r.member)
		if r.confirms(number, got) {
			if confirmations++; confirmations == 2 {
				return nil
			}
		} else if r.disputes(number, got) {
			dispute = fmt.Errorf("%s does not confirm block %d", r.member, number)
		}
	}
	return dispute
}

// hear asks a member. The question outlives its caller, so that a slow member is not taken for a silent one.
func (j *jury) hear(ctx context.Context, member string, q question) reply {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), opinionTimeout)
	defer cancel()
	r := reply{question: q, member: member}
	if answer, err := j.ask(ctx, member, q); err == nil {
		r.opinion = answer
	}
	r.at = time.Now()
	j.lastReplies.Store(member, r)
	return r
}
