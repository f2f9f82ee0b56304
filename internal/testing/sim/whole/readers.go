package whole

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// These types are the answers that docs/record.md and docs/api.md describe.
type (
	settlementBlock struct {
		Number           hexutil.Uint64
		Hash, ParentHash common.Hash
		RollupBlocks     []struct {
			ChainID, Number, Positions hexutil.Uint64
			Hash                       common.Hash
			FeeRecipient               common.Address
		}
	}
	blockVerdicts struct {
		Digest common.Hash
	}
	chainBlock struct {
		Number           hexutil.Uint64
		Hash, ParentHash common.Hash
		Transactions     []common.Hash
		Miner            common.Address
	}
	verdict struct {
		Status          string
		Paid            *hexutil.Big
		MissedLegs      []hexutil.Uint
		SettlementBlock *hexutil.Uint64
	}
)

func (v verdict) isJudged() bool { return v.Status == "honored" || v.Status == "broken" }

var errNoSuchBlock = errors.New("the node says that the block does not exist")

// readers ask every node what is final, all through the faults, and give each answer to the judge.
type readers struct {
	*network
	promises *promises
	// height is the highest settlement block that any node has shown, and shown has the same for each chain.
	height uint64
	shown  map[string]uint64
	// stop ends the visits and the streams.
	stop   context.CancelFunc
	visits sync.WaitGroup
	feeds  []*feedReader
	// finalAt has the settlement block in which readers saw each chain's block become final, by that block's hash.
	finalAt    map[common.Hash]uint64
	oldRecords []oldRecord
	// failures has the look-ups that got an error, other than for what the network prunes.
	failures []attempt
}

// An oldRecord is what readers saw of a predecessor's record.
type oldRecord struct {
	ended   moment
	finalAt map[common.Hash]uint64
}

// lookUp calls a method that a node serves, directly or through a gateway, and notes if it fails.
func (r *readers) lookUp(n *node, url string, result any, method string, params ...any) error {
	asked := r.now()
	err := call(url, result, method, params...)
	isOwed := slices.Contains(r.nodes, n) && (n.Role != config.ChainRole || n.chainID() != r.leavingID) &&
		(n.Role != config.Settlement || slices.Contains(r.rosters[len(r.rosters)-1].nodes, n))
	mayBePruned := r.prunes || method == "keelhaul_getVerdict" && r.isOfPredecessor(promise.Sequence(params[0].(hexutil.Uint64)))
	isPruned := mayBePruned && refusalIn(err).Reason == "pruned"
	// Damage is found only when it is read, and the read then gets an error (G24). readEverything judges what stays lost.
	mayMeetDamage := (refusalIn(err).Reason == "unavailable" && r.hasDamagedDisks) || isBeyondRepair(err)
	if refusalIn(err).Reason == "lost" {
		mayMeetDamage = r.hasDamagedDisks || len(r.everyNode().where((*node).hasLostData)) > 0
	}
	if err != nil && isOwed && !isPruned && !mayMeetDamage && !r.wasCutWhileIdle(err) {
		r.failures = append(r.failures, attempt{period: period{asked, r.now()}, server: n, err: fmt.Errorf("%s%v: %w", method, params, err)})
	}
	return err
}

func newReaders(n *network, p *promises) *readers {
	return &readers{network: n, promises: p, shown: map[string]uint64{}, finalAt: map[common.Hash]uint64{}}
}

// readPause is the longest time between two visits to a node.
const readPause = 1500 * time.Millisecond

func (r *readers) start() {
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.followFeeds(ctx)
	for _, follow := range []func(context.Context){
		r.followPromises, r.followVerdicts, r.followBlocks, r.watchBeneficiary, r.watchBeneficiary, r.crowdGateway,
	} {
		r.visits.Go(func() { follow(ctx) })
	}
	for _, n := range r.nodes.without(r.of(config.Sequencer)) {
		r.visits.Go(func() {
			for ; ctx.Err() == nil; rpcclient.Sleep(ctx, rand.N(readPause)) {
				r.visit(n)
			}
		})
	}
}

// finish ends the streams, and waits for the reads that are under way.
func (r *readers) finish() {
	r.stop()
	r.visits.Wait()
}

// beginSuccessor forgets what a successor does not keep: the record, and the blocks of chains that have lost data.
func (r *readers) beginSuccessor() {
	r.finish()
	r.oldRecords = append(r.oldRecords, oldRecord{r.now(), r.finalAt})
	r.height, r.finalAt = 0, map[common.Hash]uint64{}
	clear(r.promises.byHash)
	r.judge.forget("settlement block")
	r.judge.forget("the verdict")
	for _, chain := range r.of(config.ChainRole) {
		if chain.chainHasLostData() {
			r.judge.forget(fmt.Sprintf("block of chain %d", chain.chainID()))
			r.shown[chain.Name] = 0
		}
	}
	r.start()
}

// visit reads a node's newest block, and something older. judgeWaits judges the errors.
func (r *readers) visit(n *node) {
	if n.Role == config.ChainRole {
		before := r.shown[n.ChainName()]
		if latest, err := r.chainBlock(n, "latest"); err == nil && uint64(latest.Number) < before {
			r.judge.violate(oneHistory, "the latest block of %s is %d, after %d", n, latest.Number, before)
		}
		if known := rand.N(r.shown[n.ChainName()] + 1); isMissing(r.chainBlock(n, hexutil.Uint64(known))) {
			r.judge.violate(oneHistory, "%s denies its block %d", n, known)
		}
		return
	}
	_, _ = r.settlementBlock(n, "latest")
	if known := r.height - rand.N(r.height+1)/2; known > 0 && isMissing(r.settlementBlock(n, hexutil.Uint64(known))) {
		r.judge.violate(oneHistory, "%s denies settlement block %d", n, known)
	}
	requests := r.promises.requests
	for _, held := range requests[rand.N(len(requests))].receipts {
		_, _ = r.verdict(n, &held.Promise)
	}
}

func isMissing[T any](_ T, err error) bool { return err == errNoSuchBlock }

func (r *readers) settlementBlock(n *node, number any) (block *settlementBlock, err error) {
	if err := r.lookUp(n, n.URL(), &block, "keelhaul_getSettlementBlock", number); err != nil {
		return nil, err
	}
	if block == nil {
		return nil, errNoSuchBlock
	}
	r.height = max(r.height, uint64(block.Number))
	r.judge.witness(oneHistory, n.Name, fmt.Sprintf("settlement block %d", block.Number), block.Hash)
	if block.Number > 1 {
		r.judge.witness(oneHistory, n.Name, fmt.Sprintf("settlement block %d", block.Number-1), block.ParentHash)
	}
	for _, final := range block.RollupBlocks {
		r.witnessChainBlock(n, uint64(final.ChainID), final.Number, final.Hash)
		r.finalAt[final.Hash] = uint64(block.Number)
	}
	var verdicts *blockVerdicts
	if err = r.lookUp(n, n.URL(), &verdicts, "keelhaul_getVerdicts", block.Number); verdicts != nil {
		question := fmt.Sprintf("the digest of settlement block %d", block.Number)
		r.judge.witness(oneHistory, n.Name, question, verdicts.Digest)
	}
	return block, err
}

func (r *readers) witnessChainBlock(source *node, chainID uint64, number hexutil.Uint64, hash common.Hash) {
	question := fmt.Sprintf("the block of chain %d with the number %d", chainID, number)
	r.judge.witness(oneHistory, source.Name, question, hash)
}

func (n *node) chainID() uint64 {
	g := n.network.Genesis
	return g.Chains[g.ChainOfNode(n.Name)].ChainID
}

// chainBlock asks a chain directly, or through a gateway.
func (r *readers) chainBlock(n *node, number any) (block *chainBlock, err error) {
	url := anyOf(n.URL(), r.walletURL(n.chainID()))
	if err := r.lookUp(n, url, &block, "eth_getBlockByNumber", number, false); err != nil {
		return nil, err
	}
	if block == nil {
		return nil, errNoSuchBlock
	}
	r.shown[n.ChainName()] = max(r.shown[n.ChainName()], uint64(block.Number))
	r.witnessChainBlock(n, n.chainID(), block.Number, block.Hash)
	if block.Number > 0 {
		r.witnessChainBlock(n, n.chainID(), block.Number-1, block.ParentHash)
	}
	r.judge.witness(oneHistory, n.Name, fmt.Sprintf("the content of block %s", block.Hash), block.Transactions)
	return block, nil
}

func (r *readers) isOfPredecessor(sequence promise.Sequence) bool {
	return r.Genesis.Succession != nil && sequence < r.Genesis.Succession.FirstSequence
}

func (r *readers) verdict(n *node, p *promise.Promise) (v verdict, err error) {
	question := fmt.Sprintf("the verdict on promise %d, %s,", p.Sequence, p.Hash())
	_, wasJudged := r.judge.facts[question]
	isInherited := r.isOfPredecessor(p.Sequence)
	err = r.lookUp(n, n.URL(), &v, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash())
	if isInherited && v.Status == "unknown" {
		r.judge.violate(rightVerdict, "%s calls its predecessor's promise %d unknown", n, p.Sequence)
	} else if isInherited && !r.prunes && refusalIn(err).Reason == "pruned" {
		v.Status, err = "not inherited", nil // That is no verdict, and so may never follow one.
	}
	if err == nil && (wasJudged || v.isJudged()) {
		r.judge.witness(oneHistory, n.Name, question, v)
	}
	return v, err
}
