package whole

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// An outcome is all that the network says at the end of a story.
type outcome struct {
	// promises holds every promise that a user or the record has, in the order of their numbers.
	promises []*judgedPromise
	// unjudged holds the promises that a successor cannot judge, because no disk had one of their blocks.
	unjudged []*judgedPromise
	// blocks holds each chain's blocks from 0 on, by the chain's ID.
	blocks map[uint64][]*chainBlock
	// finalAt has the settlement block in which each chain's block became final, by that block's hash.
	finalAt map[common.Hash]uint64
}

type judgedPromise struct {
	*promise.Promise
	request *request
	// held has no receipt if none reached the user.
	held        heldReceipt
	isPublished bool
	// isInherited is set if a predecessor made the promise.
	isInherited bool
	verdict     verdict
}

// readEverything waits for all verdicts, and then reads every block from every node. It returns nil after a violation.
func (w *world) readEverything() *outcome {
	final := &outcome{blocks: map[uint64][]*chainBlock{}, finalAt: map[common.Hash]uint64{}}
	// The chains come last. After a long stop their blocks take minutes to read, in which the record may be pruned.
	for _, read := range []func(*outcome){w.readPromises, w.readVerdicts, w.readRecord, w.readRecordedBlocks, w.readChains} {
		if read(final); len(w.judge.violations) > 0 {
			return nil
		}
	}
	return final
}

func (o *outcome) lacksBlocks() bool {
	for _, blocks := range o.blocks {
		if slices.Contains(blocks[1:], nil) {
			return true
		}
	}
	return len(o.unjudged) > 0
}

func (w *world) mayHaveLostBlockOf(p *judgedPromise) bool {
	return w.mostMembersHaveLostData() && slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool {
		return w.nodeOfChain(leg.ChainID).chainHasLostData()
	})
}

// insist repeats a read until it works. Meanwhile the operator restarts a node that has found damage (G24).
func (w *world) insist(r rule, n *node, what string, read func() error) {
	var err error
	worked := len(w.judge.violations) > 0 || await(settleLimit, func() bool {
		if err = read(); err != nil {
			w.restartDamaged(nodes{n})
		}
		return err == nil
	})
	if !worked && w.isGoneEverywhere(err) && len(w.judge.violations) == 0 {
		w.judge.expect(noCopyIsLeft, r, "%s does not give %s: %v", n, what, err)
		w.judge.endedBy = noCopyIsLeft
		w.judge.counts["stories that end early, because no node has a settlement block"]++
	}
	if !worked {
		w.judge.violate(r, "%s does not give %s: %v", n, what, err)
	}
}

// readPromises joins the users' receipts with the promises that the operator has published.
func (w *world) readPromises(final *outcome) {
	// Promises are published in order. So once a last one has its verdict, no other is still to come.
	w.awaitFreshVerdict()
	oracle := w.of(config.Oracle)[0]
	requests, byHash := map[common.Hash]*request{}, map[common.Hash]*judgedPromise{}
	for _, r := range w.users.requests {
		requests[r.id] = r
		for _, held := range r.receipts {
			p := &judgedPromise{Promise: &held.Promise, request: r, held: held, isInherited: held.got <= w.succeededAt}
			byHash[p.Hash()], final.promises = p, append(final.promises, p)
		}
	}
	requestOf := func(p *promise.Promise) *request {
		var hashes []common.Hash
		for _, leg := range p.Legs {
			hashes = append(hashes, leg.TxHash)
		}
		return requests[promise.RequestID(hashes, common.Hash{})]
	}
	for _, published := range w.publishedPromises(oracle) {
		r := requestOf(published)
		if r == nil {
			w.judge.violate(onlyAsPromised, "promise %d is for a request that nobody sent", published.Sequence)
			continue
		}
		if !r.mayBeAdmitted() {
			w.judge.violate(onlyAsPromised, "promise %d is for a request that got only %v",
				published.Sequence, r.failures)
		}
		w.users.notePromise(r, published, oracle.Name)
		if p := byHash[published.Hash()]; p != nil {
			p.isPublished = true
		} else {
			p = &judgedPromise{Promise: published, request: r, isPublished: true}
			byHash[p.Hash()], final.promises = p, append(final.promises, p)
		}
	}
	if w.users.wasOverriddenSince(0) {
		for _, claimed := range w.claimedPromises() {
			if r := requestOf(claimed); r != nil && byHash[claimed.Hash()] == nil {
				if !r.mayBeAdmitted() {
					w.judge.violate(onlyAsPromised, "the claimed promise %d is for a request that got only %v", claimed.Sequence, r.failures)
				}
				w.users.notePromise(r, claimed, "a claim")
				w.judge.counts["promises that only a gateway could claim"]++
				p := &judgedPromise{Promise: claimed, request: r}
				byHash[p.Hash()], final.promises = p, append(final.promises, p)
			}
		}
	}
	slices.SortStableFunc(final.promises, func(a, b *judgedPromise) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

func (w *world) publishedPromises(oracle *node) (published []*promise.Promise) {
	page := struct {
		Items []json.RawMessage
		Next  json.RawMessage
		More  bool
	}{Next: json.RawMessage(`{"from":"0x1"}`), More: true}
	for page.More && len(w.judge.violations) == 0 {
		w.insist(nothingLost, oracle, "the promises", func() error {
			return call(oracle.URL(), &page, "keelhaul_getEvents", "promises", page.Next)
		})
		for _, item := range page.Items {
			p := new(promise.Promise)
			check(p.FromJSON(fastjson.MustParseBytes(item)))
			published = append(published, p)
		}
	}
	return published
}

// readVerdicts claims the promises that an override has lost, and gets the verdict on every promise.
func (w *world) readVerdicts(final *outcome) {
	member := w.of(config.Settlement)[0]
	claims := make(chan struct{})
	unpublished := slices.DeleteFunc(slices.Clone(final.promises), func(p *judgedPromise) bool { return p.isPublished })
	for _, p := range unpublished {
		if !w.users.wasOverriddenSince(p.request.sent) {
			w.judge.violate(rightVerdict, "promise %d never reached the record", p.Sequence)
		}
		w.judge.counts["claims"]++
		go func() {
			w.insist(rightVerdict, member, fmt.Sprintf("a claim of promise %d", p.Sequence), func() error {
				if p.held.Receipt == nil { // Its gateway has claimed it.
					return nil
				}
				err := call(member.URL(), nil, "keelhaul_claim", p.held.Receipt)
				if refusalIn(err).Reason == "pruned" && p.isInherited && w.mayHaveLostBlockOf(p) {
					w.judge.expect(noCopyIsLeft, rightVerdict, "promise %d cannot be claimed: %v", p.Sequence, err)
					final.unjudged = append(final.unjudged, p)
					p.request.hadNoAnswer = true // The predecessor may have paid it.
					return nil
				}
				return err
			})
			claims <- struct{}{}
		}()
	}
	for range unpublished {
		<-claims
	}
	final.promises = slices.DeleteFunc(final.promises, func(p *judgedPromise) bool {
		return slices.Contains(final.unjudged, p)
	})
	keepers := slices.Concat(w.of(config.Settlement), w.of(config.Oracle))
	for i, p := range final.promises {
		p.verdict = w.awaitVerdict(keepers[i%len(keepers)], p.Promise)
		w.judge.counts["verdict: "+p.verdict.Status]++
	}
}

// awaitFreshVerdict gets a promise on all chains, and waits for its verdict.
func (w *world) awaitFreshVerdict() {
	if err := w.users.awaitService(settleLimit); err != nil {
		w.judge.violate(comesBack, "a healthy network gives no promise: %v", err)
	}
	w.awaitVerdict(w.of(config.Oracle)[0], &w.users.all[0].last.receipts[0].Promise)
}

func (w *world) awaitVerdict(n *node, p *promise.Promise) (v verdict) {
	w.insist(rightVerdict, n, fmt.Sprintf("a verdict on promise %d", p.Sequence), func() (err error) {
		if v, err = w.readers.verdict(n, p); err == nil && !v.isJudged() {
			return fmt.Errorf("it is %s", v.Status)
		}
		return err
	})
	return v
}

// lastPromised returns the highest block of a chain that a promise names.
func (o *outcome) lastPromised(chainID uint64) (last promise.BlockNumber) {
	for _, p := range o.promises {
		for _, leg := range p.Legs {
			if leg.ChainID == chainID {
				last = max(last, leg.BlockNumber)
			}
		}
	}
	return last
}

// readChains replaces what the record says of each block with what its chain says, unless that has pruned it.
func (w *world) readChains(final *outcome) {
	for _, chain := range w.of(config.ChainRole) {
		blocks := final.blocks[chain.chainID()]
		for number := range blocks {
			w.insist(nothingLost, chain, fmt.Sprintf("block %d", number), func() error {
				block, err := w.readers.chainBlock(chain, hexutil.Uint64(number))
				if err == nil {
					blocks[number] = block
				}
				return w.unlessGone(chain, promise.BlockNumber(number), err)
			})
		}
	}
}

func (w *world) readRecord(final *outcome) {
	keepers := slices.Concat(w.of(config.Settlement), w.of(config.Oracle))
	keepers.each(w.readers.visit)
	end := w.readers.height
	for _, n := range keepers {
		for number := uint64(1); number <= end; number++ {
			w.insist(nothingLost, n, fmt.Sprintf("settlement block %d", number), func() error {
				block, err := w.readers.settlementBlock(n, hexutil.Uint64(number))
				if err == nil {
					for _, rollup := range block.RollupBlocks {
						final.finalAt[rollup.Hash] = number
					}
				}
				return err
			})
		}
	}
}

// tellOutcome lists the promises, for someone who looks into a violation.
func (w *world) tellOutcome(final *outcome) {
	if len(w.judge.violations) == 0 {
		return
	}
	for _, p := range final.promises {
		var legs []string
		for _, leg := range p.Legs {
			chain := w.Genesis.Chains[w.Genesis.ChainByID(leg.ChainID)].Name
			legs = append(legs, fmt.Sprintf("%s %d/%d landed=%t",
				chain, leg.BlockNumber, leg.Position, final.holds(leg)))
		}
		w.tell("promise %d: sent %v, held %v, %v, %+v", p.Sequence, p.request.sent, p.held.got, legs, p.verdict)
	}
}

// readRecordedBlocks takes the chains' blocks from the record, which also has those that are pruned or whose chain has left.
func (w *world) readRecordedBlocks(final *outcome) {
	for _, chain := range slices.Concat(w.of(config.ChainRole), w.departed) {
		final.blocks[chain.chainID()] = make([]*chainBlock, final.lastPromised(chain.chainID())+1)
	}
	member := w.of(config.Settlement)[0]
	for height := hexutil.Uint64(1); final.lacksBlocks() && uint64(height) <= w.readers.height; height++ {
		w.insist(nothingLost, member, fmt.Sprintf("the hashes in settlement block %d", height), func() error {
			block, err := w.readers.settlementBlock(member, height)
			for index := 0; err == nil && index < len(block.RollupBlocks); index++ {
				rollup := block.RollupBlocks[index]
				blocks := final.blocks[uint64(rollup.ChainID)]
				if int(rollup.Number) >= len(blocks) || blocks[rollup.Number] != nil {
					continue
				}
				var page struct{ Items []common.Hash }
				// Every page repeats the list of rollup blocks, which has thousands of empty ones after a long stop.
				if rollup.Positions > 0 {
					wanted := map[string]any{"list": "hashes", "rollup": hexutil.Uint64(index)}
					err = call(member.URL(), &page, "keelhaul_getSettlementBlock", height, wanted)
				}
				if err == nil {
					blocks[rollup.Number] = &chainBlock{
						Number: rollup.Number, Hash: rollup.Hash, Transactions: page.Items, Miner: rollup.FeeRecipient,
					}
				}
			}
			return err
		})
	}
	if len(w.departed) > 0 && w.succeededAt == 0 {
		w.voidLastBlocks(final.blocks[w.leavingID])
	}
}

// voidLastBlocks takes the blocks after the last final one of a chain that has left to be empty, and never final. The
// judges then require that each promise for them is paid, and that a fault explains its break.
func (w *world) voidLastBlocks(blocks []*chainBlock) {
	for number := len(blocks) - 1; number > 0 && blocks[number] == nil; number-- {
		w.judge.counts["blocks that were not final when their chain left"]++
		blocks[number] = &chainBlock{Number: hexutil.Uint64(number)}
	}
}
