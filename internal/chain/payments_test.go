package chain

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

var operator, dave = common.Address{0x0e}, common.Address{0xda}

// newPayingRig returns a chain under release 3, whose fee recipient is Alice.
func newPayingRig(t *testing.T) *rig {
	r := newReadyRig(t)
	r.genesis.Operator, r.genesis.Chains[0].FeeRecipient = operator, alice.address
	r.state, r.due = NewState(r.genesis, 0), new(protocol.DuePayments)
	r.settlementStatus(0, 0)
	return r
}

// orderPayout queues a payout that is due in a block.
func (r *rig) orderPayout(block promise.BlockNumber, to common.Address, amount *uint256.Int) {
	order := promise.Payout{Nonce: uint64(len(r.due.Payouts)), To: to, Amount: *amount}
	r.due.Payouts = append(r.due.Payouts, protocol.DuePayout{Payout: order, DueMs: uint64(r.genesis.SealMs(0, block))})
}

func (r *rig) gainOf(address common.Address) int64 {
	balance := r.state.accounts.Get(address).Balance
	return int64(balance.Sub(&balance, r.genesis.InitialBalance).Uint64())
}

func TestAFeeRecipientGetsBackOnlyHalfOfWhatBuysItsPenalties(t *testing.T) {
	r := newPayingRig(t)
	r.legs(1, 0, alice.pay(0))
	r.seal()
	want(t, "the recipient's gain", r.gainOf(alice.address), -fee/2-7)
	want(t, "the operator's gain", r.gainOf(operator), fee/2)
	r.genesis.Chains[0].FeeRecipient = common.Address{}
	r.legs(2, 0, bob.pay(0))
	r.seal()
	want(t, "the operator's gain", r.gainOf(operator), fee/2+fee)
	want(t, "the gain of all", r.state.accounts.Gain(), uint256.Int{})
}

func TestEachPayoutIsCreditedOnceWhateverPartOfTheLogSurvives(t *testing.T) {
	const count = payments.MaxPayouts + 3
	for lost := range 6 {
		r := newPayingRig(t)
		for range count {
			r.orderPayout(2, dave, uint256.NewInt(1))
		}
		r.legs(1, 0, bob.pay(0))
		r.legs(2, 0, bob.pay(1))
		r.seal()
		want(t, "what is credited before it is due", r.gainOf(dave), 0)
		var checkpoint bytes.Buffer
		want(t, "error", r.state.Checkpoint(r.Next()).Write(&checkpoint), nil)
		r.legs(3, 0, bob.pay(2))
		r.legs(4, 0, bob.pay(3))
		for range 3 {
			r.seal()
		}
		r.records = r.records[:len(r.records)-lost]
		restored, err := r.restore(checkpoint.Bytes())
		want(t, "error", err, nil)
		r.state, restored.due = restored, r.due
		for r.sealed() < 5 {
			r.state.seal(r.Append)
		}
		want(t, "the recipient's gain", r.gainOf(dave), count)
		want(t, "the gain of all", r.state.accounts.Gain(), uint256.Int{count})
		want(t, "the digest", r.state.head().Header.StateDigest, r.state.accounts.Digest())
	}
}

func TestABlockIsTheSameHoweverManyLaterLegsCameBeforeItsSeal(t *testing.T) {
	const blocks = 5
	early, late := newPayingRig(t), newPayingRig(t)
	deliver := func(r *rig, number promise.BlockNumber) {
		recipient := []common.Address{operator, alice.address, dave, payments.FeeVault}[number%4]
		to := func(tx *types.DynamicFeeTx) { tx.To = &recipient }
		r.orderPayout(number, dave, uint256.NewInt(1))
		r.legs(number, 0, alice.pay(uint64(number-1), to), bob.pay(uint64(number-1), to))
	}
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		deliver(early, number)
	}
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		if deliver(late, number); number == 3 {
			restored, err := early.restore(nil)
			want(t, "error", err, nil)
			early.state, restored.due = restored, early.due
		}
		want(t, "the header", early.seal().Header, late.seal().Header)
	}
}

// A node whose twin has made a payout final gets the legs that spend it, perhaps before it has sealed that block itself.
func TestALegThatSpendsAnUnsealedPayoutWaits(t *testing.T) {
	r := newPayingRig(t)
	r.orderPayout(1, bob.address, genesis.Ether(1))
	all := bob.pay(0, func(tx *types.DynamicFeeTx) { tx.Value = r.genesis.InitialBalance.ToBig() })
	r.legs(2, 0, all)
	r.seal()
	r.legs(2, 0, all)
	wantHashes(t, r.seal().Hashes, all)
}

func TestPastBalancesAndImportsCountOnlyThePaymentsUpToTheirBlock(t *testing.T) {
	const blocks = 2 * keptBehindFinal
	s := serve(t, newPayingRig(t))
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		s.orderPayout(number, operator, uint256.NewInt(1))
		s.legs(number, 0, bob.pay(uint64(number-1)))
		s.seal()
		s.settlementStatus(number, number)
	}
	for number := range uint64(blocks + 1) {
		balance := new(uint256.Int).AddUint64(s.rig.genesis.InitialBalance, number*(1+fee/2))
		want(t, "a past balance", call[string](s, "eth_getBalance", operator, hexutil.Uint64(number)), balance.Hex())
	}

	s.orderPayout(blocks+1, dave, uint256.NewInt(1))
	s.rig.seal()
	s.deliver("a", &protocol.WantAccounts{Block: blocks})
	_, answers := drain[protocol.Accounts](s.rig)
	table, err := accounts.Load(bufio.NewReader(bytes.NewReader(answers[0].Chunk)), s.rig.genesis.Funding())
	want(t, "error", err, nil)
	want(t, "the block of the import", answers[0].AsOf, blocks)
	want(t, "the imported accounts", table.Digest(), s.state.block(blocks).Header.StateDigest)
	want(t, "their number", answers[0].Total, uint64(table.Rows()))
}

func TestAMirrorNoticesInventedFees(t *testing.T) {
	r := newPayingRig(t)
	b := r.state.nextBlock()
	b.Header.Payments = new(payments.Payments).Next(r.state.rules(), *genesis.Ether(1), nil).Encode()
	r.state.complete(b, nil)
	b.Header.ParentHash = new(protocol.GenesisHeader(r.genesis, 0)).Hash(r.genesis)
	honest := b.Header
	honest.Payments, honest.StateDigest = new(payments.Payments).Encode(), common.Hash{}
	for header, isRight := range map[protocol.Header]bool{honest: true, b.Header: false} {
		mirror, _ := NewMirror(r.genesis, 0, nil)
		want(t, "whether the block is taken", mirror.Apply(&PublicBlock{Header: genesis.Head(header)}) == nil, isRight)
	}
}

// seal seals the next block of a simulated chain.
func (s *State) seal(write func(record []byte) uint64) {
	b := s.nextBlock()
	s.complete(b, nil)
	s.sealBlock(b, write)
}

// BenchmarkPaymentsAtASeal has a chain's share of full load: 17,000 legs in the block, and 2,800 of the next.
func BenchmarkPaymentsAtASeal(b *testing.B) {
	s := NewState(genesis.Default(genesisTime), 0)
	s.due, s.unsealed = new(protocol.DuePayments), []*block{{}, {}}
	s.accounts.Digest()
	for i := range 17_000 + 2_800 {
		from, to := common.Address{1, byte(i), byte(i >> 8)}, common.Address{2, byte(i), byte(i >> 8)}
		s.unsealed[i/17_000].transfers.add(transfer{from, to, [2]uint64{2}, [2]uint64{1}}).applyTo(s.accounts)
	}
	credits := []transfer{creditOf(s.rules(), operator, uint256.Int{1}), creditOf(s.rules(), dave, uint256.Int{1})}
	for b.Loop() {
		s.nextPayments(s.unsealed[0])
		s.digestAfter(s.unsealed[0], credits)
	}
}

func TestANodeThatCatchesUpCreditsNoPayoutBeforeItsTime(t *testing.T) {
	for dueIn, count := range map[promise.BlockNumber]int64{2: 0, 5000: 1} { // The second time is of a clock that was far ahead.
		r := newPayingRig(t)
		r.orderPayout(dueIn, dave, uint256.NewInt(1))
		overdue := &r.due.Payouts[0]
		overdue.DueMs, overdue.FormerDueMs = 0, overdue.DueMs
		r.now = time.UnixMilli(r.genesis.SealMs(0, 3))
		r.settlementStatus(0, 0)
		first := new(block)
		first.Header.Number = 1
		want(t, "the payouts of block 1", int64(len(payments.Decode(r.state.nextPayments(first)).Payouts)), count)
	}
}
