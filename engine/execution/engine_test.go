package execution

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Each of these stores a value in its first slot.
var (
	storeBobsBalance = fmt.Sprintf("73%x315f55", bob)
	storeParentsHash = "6001430340" + "5f55"
	storeFromHistory = fmt.Sprintf("600143035f5260205f60205f73%x5afa5f515f55", params.HistoryStorageAddress)
)

// counter deploys a contract whose every call adds 1 to its first slot.
const counter = "66" + "5f546001015f55" + "5f5260076019f3"

func TestEachLegIsExecutedOnce(t *testing.T) {
	r := newRig(t)
	creation, contract := r.run(counter)
	one := r.block(1, creation, engineapi.Leg{}, r.call(&contract, ""))
	two, three := r.block(2), r.block(3, r.call(&contract, ""), r.call(&bob, ""))
	r.feed(r.block(1, creation))
	r.feed(one, two, r.block(3, three.Legs[0]))
	want(t, "the count at pending", r.stored(contract), common.Hash{31: 2})
	r.seal(paying(one, carol)) // No forecast has had this payment, and no leg has looked at Carol.
	r.feed(paying(two, carol), three)
	want(t, "Carol's pending balance", must(must(r.pendingState()).account(carol)).balance, *genesis.Ether(2))
	r.seal(paying(two, carol))
	sealed := r.seal(three)
	want(t, "Bob's gain", sealed.Gains[bob][0], 1)
	want(t, "the count of executions", r.executed.Load(), 5)
}

// A countingReader counts the reads of each account.
type countingReader struct {
	state.Reader
	reads map[common.Address]int
}

func (c countingReader) Account(address common.Address) (*types.StateAccount, error) {
	c.reads[address]++
	return c.Reader.Account(address)
}

func TestAMissingAccountIsReadOnce(t *testing.T) {
	r := newRig(t)
	v, reads := must(r.viewOf(r.chain.Genesis().Hash())), map[common.Address]int{}
	v.sealed = countingReader{v.sealed, reads}
	at := r.block(1).Context
	b := must(newBlock(at, must(v.opening(at, nil))))
	leg, _ := r.run(fmt.Sprintf("5b73%x31505f56", bob)) // It reads Bob's balance until its gas ends.
	want(t, "the error", b.run(leg), nil)
	want(t, "the count of reads", reads[bob], 1)
}

func TestALegThatHasSeenAWrongForecastRunsAgain(t *testing.T) {
	for name, code := range map[string]string{"a payment": storeBobsBalance, "BLOCKHASH": storeParentsHash, "the history": storeFromHistory} {
		for _, isFedAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isFedAgain), func(t *testing.T) {
				r := newRig(t)
				one := r.block(1, r.call(&carol, ""))
				leg, contract := r.run(code)
				two := r.block(2, leg)
				r.feed(one, two)
				r.seal(paying(one, bob))
				if isFedAgain {
					r.feed(two)
				}
				atPending := r.stored(contract)
				r.seal(two)
				isTrue := atPending == must(r.judge.State()).GetState(contract, common.Hash{})
				want(t, "whether pending had the true value", isTrue, isFedAgain)
				want(t, "the count of executions", r.executed.Load(), 3)
			})
		}
	}
}

// Guarantees: G55.
func TestABacklogOfLegsThatReadTheirParentsHashIsExecutedOnce(t *testing.T) {
	r := newRig(t)
	r.sealWait = time.Hour
	const backlog = 5
	blocks := make([]engineapi.Block, backlog+behindBlocks)
	for i := range blocks {
		if blocks[i] = r.block(uint64(i + 1)); i < backlog {
			leg, _ := r.run(storeParentsHash)
			blocks[i].Legs = []engineapi.Leg{leg}
		}
	}
	for i := range backlog {
		want(t, "the feed's error", r.Feed(r.feedOf(blocks[i:]...), nil), nil)
		r.seal(blocks[i])
	}
	want(t, "the count of executions", r.executed.Load(), backlog)
}

func TestAForecastThatChangesReachesTheLaterLegs(t *testing.T) {
	r := newRig(t)
	leg, contract := r.run(storeBobsBalance)
	one, two := r.block(1), r.block(2, leg)
	r.feed(paying(one, bob), two)
	want(t, "what the leg has seen", r.stored(contract), genesis.Ether(1).Bytes32())
	r.feed(paying(one, carol), two)
	want(t, "what the leg has seen", r.stored(contract), common.Hash{})
}

func TestABlockThatIsMadeAnewReachesTheLaterLegs(t *testing.T) {
	r, twin := newRig(t), newRig(t)
	leg, contract := r.run(storeBobsBalance)
	one, two, three := r.block(1), r.block(2), r.block(3, leg)
	r.feed(one, two, three)
	want(t, "the error of the first seal", r.Seal(&engineapi.Order{Block: one, Parent: r.chain.Genesis().Hash()}, new(engineapi.Sealed)), nil)
	twin.seal(paying(one, bob))
	for _, chain := range []*core.BlockChain{r.chain, r.judge} {
		must(chain.InsertChain(types.Blocks{twin.chain.GetBlockByNumber(1)}))
	}
	r.seal(two) // The executor has missed the feed that names the twin's block.
	r.feed(three)
	want(t, "what the leg has seen", r.stored(contract), genesis.Ether(1).Bytes32())
}

func TestASealDoesNotTakeOtherLegsThanItsOwn(t *testing.T) {
	r := newRig(t)
	one := r.block(1, r.call(&bob, ""), r.call(&bob, ""))
	r.feed(one, r.block(2, r.call(&bob, "")))
	r.seal(r.block(1, one.Legs[0]))
	r.feed(r.block(2, engineapi.Leg{}))
	want(t, "Bob's pending balance", must(must(r.pendingState()).account(bob)).balance[0], 1)
	later := r.block(2, engineapi.Leg{})
	later.Time++
	r.seal(later)
	want(t, "the block's time", r.chain.CurrentBlock().Time, later.Time)
}

func TestAPendingStateStaysAsItWas(t *testing.T) {
	r := newRig(t)
	creation, contract := r.run(counter)
	one := r.block(1, creation, r.call(&contract, ""), r.call(&contract, ""))
	r.feed(r.block(1, one.Legs[:2]...))
	earlier := must(r.pendingState())
	r.feed(one)
	r.seal(one)
	r.feed(r.block(2))
	want(t, "the earlier count", must(earlier.Storage(contract, common.Hash{})), common.Hash{31: 1})
	want(t, "the count", r.stored(contract), common.Hash{31: 2})
}

func TestThereIsNoPendingStateWithoutItsBlocksAndTheirParent(t *testing.T) {
	r := newRig(t)
	_, err := r.pendingState()
	want(t, "the error before any feed", err, errNotFed)
	r.feed(r.block(1))
	want(t, "the error without blocks", r.tryFeed(), errNotFed)
	feed := &engineapi.Feed{Parent: common.Hash{1}, Blocks: []engineapi.OpenBlock{{Block: r.block(1)}}}
	want(t, "the error of the feed", r.Feed(feed, nil), nil)
	want(t, "whether Await fails", r.Await(engineapi.None{}, nil) != nil, true)
}

// TestAFailedReadIsNeverAnEmptyAccount fails each read of the state in turn, in the executor or in the seal.
func TestAFailedReadIsNeverAnEmptyAccount(t *testing.T) {
	failures := 0
	for nth, hasFailed := int64(1), true; hasFailed; nth++ {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			r := newRig(t)
			creation, contract := r.run(counter)
			r.seal(r.block(1, creation, r.call(&contract, ""), r.call(&bob, "")))
			count := r.call(&contract, "")
			copying, copied := r.run(storeBobsBalance)
			two := r.block(2, count, copying)
			r.disk.readsLeft.Store(nth)
			if r.tryFeed(two) != nil {
				failures++
			} else if r.disk.readsLeft.Load() <= 0 {
				want(t, "the count", r.stored(contract), common.Hash{31: 2})
				want(t, "Bob's balance", r.stored(copied), common.Hash{31: 1})
			}
			if _, err := r.trySeal(two); err != nil {
				failures++
				want(t, "the head", r.chain.CurrentBlock().Number.Uint64(), 1)
				r.seal(two)
			}
			hasFailed = r.disk.readsLeft.Load() <= 0
		})
		if t.Failed() {
			return
		}
	}
	want(t, "whether reads have failed", failures > 5, true)
}

// TestAKillLeavesTheHeadItsWholeState looks at the database after each write, as a restart would.
func TestAKillLeavesTheHeadItsWholeState(t *testing.T) {
	r := newRig(t)
	creation, contract := r.run(counter)
	var writes atomic.Int64 // A commit writes from several goroutines.
	r.disk.afterWrite = func() {
		writes.Add(1)
		db := r.disk.Database
		head := rawdb.ReadHeadBlock(db)
		s, err := state.New(head.Root(), state.NewDatabase(triedb.NewDatabase(db, triedb.HashDefaults), state.NewCodeDB(db)))
		if err != nil {
			t.Errorf("block %d is the head, and has no state: %v", head.Number(), err)
			return
		}
		want(t, "the count", s.GetState(contract, common.Hash{})[31], byte(head.NumberU64()))
		want(t, "whether the code is there", s.GetCodeSize(contract) > 0, head.NumberU64() > 0)
		want(t, "the error", s.Error(), nil)
	}
	r.seal(r.block(1, creation, r.call(&contract, "")))
	r.seal(r.block(2, r.call(&contract, "")))
	want(t, "whether the writes were seen", writes.Load() >= 6, true)
}
