package execution

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// onceCode makes a contract that succeeds once, returns the block's number and time then, and reverts ever after.
const onceCode = "601b8060095f395ff3" + "5f54601657" + "60015f55" + "435f52" + "42602052" + "60405ff3" + "0000" + "5b5f5ffd00"

func TestABundleIsTriedAfterThePromisedLegsAndLeavesNoTrace(t *testing.T) {
	r := newRig(t)
	creation, once := r.run(onceCode)
	r.feed(r.block(1, creation))
	later := r.block(3)
	order := engineapi.BundleTrial{Txs: []hexutil.Bytes{r.call(&once, "").Raw, r.call(&once, "").Raw}, Number: later.Number, Time: later.Time}
	for range 2 {
		tried := must(r.reads().TryBundle(t.Context(), order))
		want(t, "the state", [3]uint64{tried.StateBlockNumber, uint64(*tried.StateLegs), tried.BlockNumber}, [3]uint64{1, 1, 3})
		returned := *tried.Results[0].Value
		want(t, "the block", [2]uint64{common.Hash(returned).Big().Uint64(), common.Hash(returned[32:]).Big().Uint64()}, [2]uint64{3, later.Time})
		want(t, "the second's error", tried.Results[1].Error, "execution reverted")
	}
	want(t, "the slot", r.stored(once), common.Hash{})
}

func TestATrialThatIsCutShortOrCannotReadGivesNoAnswer(t *testing.T) {
	r := newRig(t)
	creation, once := r.run(onceCode)
	r.seal(r.block(1, creation, r.call(&once, "")))
	r.feed(r.block(2))
	order := engineapi.BundleTrial{Txs: []hexutil.Bytes{r.call(&once, "").Raw}, Parent: new(r.chain.CurrentBlock().Hash()), Number: 2}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := r.reads().TryBundle(ended, order)
	_, isFault := errors.AsType[notReadyError](err)
	want(t, "whether a canceled trial has no answer", isFault, true)
	faults := 0
	for failing := range int64(30) {
		r.disk.readsLeft.Store(failing + 1)
		tried, err := r.reads().TryBundle(t.Context(), order)
		if _, isFault := errors.AsType[notReadyError](err); isFault {
			faults++
		} else if err != nil || tried.Results[0].Error == "" {
			t.Errorf("if read %d fails, the trial gives %+v, %v", failing, tried, err)
		}
	}
	want(t, "whether any read has failed", faults > 0, true)
}

func TestEachCallIsEstimatedAfterThoseBeforeIt(t *testing.T) {
	r := newRig(t)
	creation, once := r.run(onceCode)
	r.feed(r.block(1, creation))
	tooMuch := hexutil.U256{0, 0, 1}
	estimates := must(r.reads().EstimateCalls(t.Context(), bob, []api.PlannedCall{{To: &once}, {To: &once}, {To: &carol, Value: tooMuch}}, nil))
	const needed = 43_000
	want(t, "whether the first has headroom", uint64(estimates[0].Gas) > needed+headroomGas && estimates[0].Gas < 2*needed, true)
	want(t, "the second's error", estimates[1].Error, "execution reverted")
	want(t, "the gas of a payment", estimates[2].Gas, 21_000)
}

func TestAPaymentToAPrecompileIsNoPlainTransfer(t *testing.T) {
	r := newRig(t)
	r.feed(r.block(1))
	want(t, "whether a payment to Bob runs code", must(r.reads().HaveCode([]common.Address{bob})), false)
	want(t, "whether one to ecrecover does", must(r.reads().HaveCode([]common.Address{bob, {19: 1}})), true)
}

func TestAPaymentToASealedContractIsEstimatedWhileThePendingStateStandsStill(t *testing.T) {
	r := newRig(t)
	r.feed(r.block(1))
	r.seal(r.block(1))
	creation, contract := r.run(clock)
	r.seal(r.block(2, creation))
	want(t, "whether it has code", must(r.reads().HaveCode([]common.Address{contract})), true)
	estimates := must(r.reads().EstimateCalls(t.Context(), alice, []api.PlannedCall{{To: &contract}}, nil))
	want(t, "whether the estimate runs that code", estimates[0].Gas > 40_000, true)
}
