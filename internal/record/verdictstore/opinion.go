package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/record"
)

const (
	// opinionPath is where a member answers a question. Only members and oracles with a certificate may ask.
	opinionPath = "/record/opinion"
	// opinionBlocks is how many blocks an opinion covers, and maxOpinionBytes bounds its encoding.
	opinionBlocks   = 64
	maxOpinionBytes = 80 * opinionBlocks
	// opinionWait is how long a member waits for a block about which it is asked.
	opinionWait = opinionTimeout / 4
)

// A fingerprint stands for a block and, unless Verdicts is zero, for its verdicts.
type fingerprint struct{ Block, Verdicts common.Hash }

func (f fingerprint) hasVerdicts() bool { return f.Verdicts != common.Hash{} }

// fingerprintOf leaves out those parts of the verdicts that members of earlier releases did not store.
func fingerprintOf(block common.Hash, v *record.BlockVerdicts) fingerprint {
	parts := []any{v.Digest, v.Honored, v.Broken}
	if v.Tree != nil {
		parts = append(parts, v.Tree)
	}
	return fingerprint{block, crypto.Keccak256Hash(record.Encode(parts))}
}

// A question asks for the fingerprints of opinionBlocks blocks.
type question struct {
	first        uint64
	withVerdicts bool
}

// questionAbout returns a question that covers a block. A repair goes backward, so it asks for earlier blocks too.
func questionAbout(number uint64, got fingerprint) question {
	if got.hasVerdicts() {
		number -= number % opinionBlocks
	}
	return question{number, got.hasVerdicts()}
}

// An opinion is a member's answer to a question.
type opinion struct {
	Height uint64
	Ready  bool          // as in StreamHeader
	Blocks []fingerprint // zero where the member lacks a block
}

func (s *Store) opinionOn(q question, isReady bool) *opinion {
	o := &opinion{Height: s.Head().Height, Ready: isReady}
	_, last := s.blocks.Range()
	for number := q.first; number <= last && len(o.Blocks) < opinionBlocks; number++ {
		hash, _ := s.blocks.HashOf(number)
		f := fingerprint{Block: hash}
		if q.withVerdicts {
			if verdicts, _, err := s.blocks.BlockVerdicts(number); err == nil {
				f = fingerprintOf(hash, verdicts)
			}
		}
		o.Blocks = append(o.Blocks, f)
	}
	return o
}

func (s *Store) serveOpinions(isReady func() bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		role := ratelimit.CallingNode(r.Context()).Role
		first, err := strconv.ParseUint(r.URL.Query().Get("first"), 10, 64)
		switch {
		case role != config.Oracle && role != config.Settlement:
			w.WriteHeader(http.StatusForbidden)
		case err != nil:
			w.WriteHeader(http.StatusBadRequest)
		default:
			s.awaitNextBlock(r.Context(), first, opinionWait)
			_ = rlp.Encode(w, s.opinionOn(question{first, r.URL.Query().Get("verdicts") == "true"}, isReady())) // The asker has left.
		}
	}
}

// awaitNextBlock waits for a new Head, unless the present one has reached a block.
func (s *Store) awaitNextBlock(ctx context.Context, wanted uint64, limit time.Duration) {
	if head := s.Head(); head.Height < wanted {
		fairqueue.Wait(ctx, func() {
			select {
			case <-head.Superseded:
			case <-time.After(limit):
			case <-ctx.Done():
			}
		})
	}
}

// ConsultMembers makes the named node's Store compare what one member sends it with what the others have. Call it
// before any Pull or repair.
func (s *Store) ConsultMembers(network *config.Network, name string) {
	members := func() []string {
		isLeftOut := func(member string) bool { return member == name || member == config.AnyGateway }
		return slices.DeleteFunc(network.CurrentTopology().Names(config.Settlement), isLeftOut)
	}
	s.rootSources = func() []rootSource { return rootsOfOthers(network, name) }
	s.consult(&jury{members: members, ask: func(ctx context.Context, member string, q question) (*opinion, error) {
		o := new(opinion)
		decode := func(in *bufio.Reader) error { return rlp.NewStream(in, maxOpinionBytes).Decode(o) }
		return o, get(ctx, network, member, fmt.Sprintf("%s?first=%d&verdicts=%t", opinionPath, q.first, q.withVerdicts), decode)
	}})
}

func (s *Store) consult(j *jury) {
	s.jury = j
	s.blocks.Confirm = func(ctx context.Context, b *record.Block, verdicts *record.BlockVerdicts) error {
		return j.confirm(ctx, b.Number, fingerprintOf(b.Hash, verdicts))
	}
}
