package machine

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

var operator, dave = common.Address{0x0e}, common.Address{0xda}

// newPayingRig returns a chain under release 3, whose fee recipient is Alice.
func newPayingRig(t *testing.T) *rig {
	r := newReadyRig(t)
	r.Genesis.Operator, r.Genesis.Chains[0].FeeRecipient = operator, Alice.Address
	r.state, r.Due = NewState(r.Genesis, 0), new(protocol.DuePayments)
	r.SettlementStatus(0, 0)
	return r
}

func (r *rig) gainOf(address common.Address) int64 {
	balance := r.state.accounts.Get(address).Balance
	return int64(balance.Sub(&balance, r.Genesis.InitialBalance).Uint64())
}

// Guarantees: G52.
func TestAFeeRecipientGetsBackOnlyHalfOfWhatBuysItsPenalties(t *testing.T) {
	r := newPayingRig(t)
	r.Legs(1, 0, Alice.Pay(0))
	r.seal()
	Want(t, "the recipient's gain", r.gainOf(Alice.Address), -Fee/2-7)
	Want(t, "the operator's gain", r.gainOf(operator), Fee/2)
	r.Genesis.Chains[0].FeeRecipient = common.Address{}
	r.Legs(2, 0, Bob.Pay(0))
	r.seal()
	Want(t, "the operator's gain", r.gainOf(operator), Fee/2+Fee)
	Want(t, "the gain of all", r.state.accounts.Gain(), uint256.Int{})
}

func TestEachPayoutIsCreditedOnceWhateverPartOfTheLogSurvives(t *testing.T) {
	const count = payments.MaxPayouts + 3
	for lost := range 6 {
		r := newPayingRig(t)
		for range count {
			r.OrderPayout(2, dave, uint256.NewInt(1))
		}
		r.Legs(1, 0, Bob.Pay(0))
		r.Legs(2, 0, Bob.Pay(1))
		r.seal()
		Want(t, "what is credited before it is due", r.gainOf(dave), 0)
		var checkpoint bytes.Buffer
		Want(t, "error", r.state.Checkpoint(r.Next()).Write(&checkpoint), nil)
		r.Legs(3, 0, Bob.Pay(2))
		r.Legs(4, 0, Bob.Pay(3))
		for range 3 {
			r.seal()
		}
		r.Records = r.Records[:len(r.Records)-lost]
		restored, err := r.restore(checkpoint.Bytes())
		Want(t, "error", err, nil)
		r.state, restored.due = restored, r.Due
		for r.sealed() < 5 {
			r.state.seal(r.Append)
		}
		Want(t, "the recipient's gain", r.gainOf(dave), count)
		Want(t, "the gain of all", r.state.accounts.Gain(), uint256.Int{count})
		Want(t, "the digest", r.state.Head().Header.StateDigest, r.state.accounts.Digest())
	}
}

func TestABlockIsTheSameHoweverManyLaterLegsCameBeforeItsSeal(t *testing.T) {
	const blocks = 5
	early, late := newPayingRig(t), newPayingRig(t)
	deliver := func(r *rig, number promise.BlockNumber) {
		recipient := []common.Address{operator, Alice.Address, dave, payments.FeeVault}[number%4]
		to := func(tx *types.DynamicFeeTx) { tx.To = &recipient }
		r.OrderPayout(number, dave, uint256.NewInt(1))
		r.Legs(number, 0, Alice.Pay(uint64(number-1), to), Bob.Pay(uint64(number-1), to))
	}
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		deliver(early, number)
	}
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		if deliver(late, number); number == 3 {
			restored, err := early.restore(nil)
			Want(t, "error", err, nil)
			early.state, restored.due = restored, early.Due
		}
		Want(t, "the header", early.seal().Header, late.seal().Header)
	}
}

// A node whose twin has made a payout final gets the legs that spend it, perhaps before it has sealed that block itself.
func TestALegThatSpendsAnUnsealedPayoutWaits(t *testing.T) {
	r := newPayingRig(t)
	r.OrderPayout(1, Bob.Address, genesis.Ether(1))
	all := Bob.Pay(0, func(tx *types.DynamicFeeTx) { tx.Value = r.Genesis.InitialBalance.ToBig() })
	r.Legs(2, 0, all)
	r.seal()
	r.Legs(2, 0, all)
	WantHashes(t, r.seal().Hashes, all)
}

func TestAMirrorNoticesInventedFees(t *testing.T) {
	r := newPayingRig(t)
	b := r.state.nextBlock()
	b.Header.Payments = new(payments.Payments).Next(r.state.Rules(), *genesis.Ether(1), nil).Encode()
	r.state.complete(b, nil)
	b.Header.ParentHash = new(protocol.GenesisHeader(r.Genesis, 0)).Hash(r.Genesis)
	honest := b.Header
	honest.Payments, honest.StateDigest = new(payments.Payments).Encode(), common.Hash{}
	for header, isRight := range map[protocol.Header]bool{honest: true, b.Header: false} {
		mirror, _ := NewMirror(r.Genesis, 0, nil)
		Want(t, "whether the block is taken", mirror.Apply(&PublicBlock{Header: genesis.Head(header)}) == nil, isRight)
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
	s := NewState(genesis.Default(GenesisTime), 0)
	s.due, s.unsealed = new(protocol.DuePayments), []*Block{{}, {}}
	s.accounts.Digest()
	for i := range 17_000 + 2_800 {
		from, to := common.Address{1, byte(i), byte(i >> 8)}, common.Address{2, byte(i), byte(i >> 8)}
		s.unsealed[i/17_000].transfers.add(Transfer{from, to, [2]uint64{2}, [2]uint64{1}}).applyTo(s.accounts)
	}
	credits := []Transfer{CreditOf(s.Rules(), operator, uint256.Int{1}), CreditOf(s.Rules(), dave, uint256.Int{1})}
	for b.Loop() {
		s.nextPayments(s.unsealed[0])
		s.digestAfter(s.unsealed[0], credits)
	}
}

func TestANodeThatCatchesUpCreditsNoPayoutBeforeItsTime(t *testing.T) {
	for dueIn, count := range map[promise.BlockNumber]int64{2: 0, 5000: 1} { // The second time is of a clock that was far ahead.
		r := newPayingRig(t)
		r.OrderPayout(dueIn, dave, uint256.NewInt(1))
		overdue := &r.Due.Payouts[0]
		overdue.DueMs, overdue.FormerDueMs = 0, overdue.DueMs
		r.Now = time.UnixMilli(r.Genesis.SealMs(0, 3))
		r.SettlementStatus(0, 0)
		first := new(Block)
		first.Header.Number = 1
		Want(t, "the payouts of block 1", int64(len(payments.Decode(r.state.nextPayments(first)).Payouts)), count)
	}
}
