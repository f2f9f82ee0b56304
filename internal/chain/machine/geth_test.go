package machine

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

var evmSeeds = flag.Uint64("evm-seeds", 1, "how many seeds TestTheBookNeverPromisesWhatGethRejects plays")

// TestTheBookNeverPromisesWhatGethRejects has the real book decide hostile transactions, most of which spend nearly all
// that it allows. Blocks are missed in part or whole, and execution and finality lag. The engine is killed, emptied and led
// onto lost blocks, and the chain restarts. The only voids may be those after a missed leg of the same sender. Stock geth
// imports every block, and must give the same reads. At last the engine carries on in the directory of stock geth.
// Guarantees: G55, G56.
func TestTheBookNeverPromisesWhatGethRejects(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs geth, whose first build takes minutes")
	}
	for seed := range *evmSeeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			r := newEVMRig(t, seed)
			r.judge = newJudge(t, r.genesis)
			const blocks = 80
			for number := promise.BlockNumber(1); number <= blocks; number++ {
				r.orderPayouts()
				r.deliver(number, r.sell(number, 120))
				r.feed(number)
				r.sealThrough(number - min(number, r.upTo(2)))
				r.finalizeThrough(r.state.durable - min(r.state.durable, r.upTo(2)))
				r.disturb(number)
			}
			r.sealThrough(blocks)
			r.finalizeThrough(blocks)
			r.wantTrueAccounts()
			r.stopAdapter()
			for bound, isFull := range map[int64]bool{r.log.Size(): false, 100_000: true} {
				r.adapter.MaxHistoryBytes = bound
				Want(t, "whether the history is full", r.adapter.CheckRoom() != nil, isFull)
			}
			t.Logf("%+v, and these decisions: %v", r.Counts, r.decisions)
			if r.Counts.Executed < 1000 || r.Counts.Void == 0 || r.decisions[refusal.InsufficientFunds.String()] == 0 {
				t.Error("the seed has not reached the cases that matter")
			}
		})
	}
}

// An evmRig joins a book, a chain and a geth. It plays the leader and settlement, and is the chain's Store and Engine.
type evmRig struct {
	*Chain
	Store
	t       testing.TB
	random  *rand.Rand
	genesis *genesis.Genesis
	users   []Wallet
	pots    []common.Address          // contracts that may exist, and that pay half of their ether to their caller
	nonces  map[common.Address]uint64 // the next nonce of each user, by the legs that have reached the chain

	book      *admission.Book
	entries   uint64
	window    admission.BlockWindow
	status    admission.SettlementStatus
	decisions map[string]int

	log          *disk.Log
	blocks       *blockstore.Store
	checkpoint   []byte
	geth         *gethtest.Geth
	gethDir      string
	adapter      *geth.Engine
	stopAdapter  func()
	judge        *judge
	failedAwaits int // An await ends after a time, which a busy machine may exceed.
}

func newEVMRig(t testing.TB, seed uint64) *evmRig {
	g := genesis.Default(GenesisTime)
	g.Chains, g.Alloc = g.Chains[:1], map[common.Address]*uint256.Int{}
	r := &evmRig{t: t, random: rand.New(rand.NewPCG(seed, 0)), genesis: g, gethDir: t.TempDir()}
	r.nonces, r.decisions = map[common.Address]uint64{}, map[string]int{}
	for n := range byte(60) {
		if r.users = append(r.users, User(n+1)); n%2 == 0 {
			g.Alloc[User(n+1).Address] = genesis.Ether(100)
		}
	}
	g.Chains[0].UseEVM()
	g.Chains[0].FeeRecipient = r.users[1].Address
	g.Operator = r.users[3].Address
	var err error
	r.log, err = disk.Open(t.TempDir(), disk.Options{})
	Want(t, "error", err, nil)
	t.Cleanup(func() { r.log.Close() })
	r.blocks = BlocksOf(t, r.log, g)
	r.startEngine()
	r.Chain = &Chain{state: NewState(g, 0), store: r, engine: r, phase: sealing}
	r.finality.announced.untilMs = math.MaxInt64
	r.state.due = &protocol.DuePayments{SinceMs: uint64(g.SealMs(0, 10))}
	r.book = admission.New(g)
	r.status = admission.SettlementStatus{Escrow: g.Escrow, Chains: make([]admission.ChainFinality, 1)}
	r.finalizeThrough(0)
	return r
}

func (r *evmRig) startEngine() {
	r.geth = gethtest.Start(r.t, r.gethDir, r.genesis, 0)
	adapter := geth.NewEngine(r.geth.Client, r.genesis, 0, r.blocks, nil)
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { adapter.Run(ctx) })
	r.adapter, r.stopAdapter = adapter, func() { cancel(); running.Wait() }
	r.t.Cleanup(r.stopAdapter)
}

// feed mostly tells the engine of the open blocks, and so leaves some seals with an outdated forecast. If the newest block is
// the only open one, the judge notes the state at "pending".
func (r *evmRig) feed(newest promise.BlockNumber) {
	if r.upTo(5) == 0 {
		return
	}
	outlook := r.Outlook()
	r.adapter.Follow(outlook)
	hasParent := r.judge.sealedBy == r.geth // After a restart, the engine catches up with the next seal.
	for hasParent && r.adapter.AwaitPending(r.t.Context(), outlook.Cursor) != nil {
		if r.failedAwaits++; r.failedAwaits > 30 {
			r.t.Fatalf("the engine has no pending state for block %d", newest)
		}
	}
	if hasParent && len(outlook.Blocks) == 1 {
		r.judge.notePending(r.geth, newest, r.addresses())
	}
}

// addresses returns some users and contracts.
func (r *evmRig) addresses() []common.Address {
	return append(slices.Clone(r.pots[max(0, len(r.pots)-8):]), r.users[0].Address, r.users[5].Address, r.users[8].Address, genesis.Filler)
}

func (r *evmRig) upTo(most int) promise.BlockNumber {
	return promise.BlockNumber(r.random.IntN(most + 1))
}

func oneOf[T any](r *evmRig, choices ...T) T { return choices[r.random.IntN(len(choices))] }

func (r *evmRig) Append(record []byte) uint64 {
	Want(r.t, "error", r.log.Append(record), nil)
	return r.log.Next() - 1
}

func (r *evmRig) Sync(done func()) { done() }
func (r *evmRig) Err() error       { return nil }

func (r *evmRig) Executed(number promise.BlockNumber) uint64 { return r.adapter.Executed(number) }

func (r *evmRig) Execute(order *engine.Order) (*engine.Execution, bool) {
	if r.upTo(9) == 0 { // geth first gets a block that the chain then loses.
		_, err := r.adapter.ExecuteNow(r.t.Context(), &engine.Order{Header: order.Header, Legs: order.Legs[:len(order.Legs)/2]})
		Want(r.t, "error", err, nil)
	}
	result, err := r.adapter.ExecuteNow(r.t.Context(), order)
	if err != nil {
		r.t.Fatalf("block %d: %v", order.Header.Number, err)
	}
	r.judge.check(r.geth, order, result, r.addresses())
	return result, true
}

// decide has the book apply an entry, with a request unless that is nil.
func (r *evmRig) decide(e admission.Entry, request *protocol.Request) (d admission.Decision) {
	if e.Windows = (admission.BlockWindows{r.window}); request != nil {
		e.Frames = [][]byte{protocol.AppendRequest(nil, request)}
	}
	decoded, err := admission.DecodeEntry(e.Encode())
	Want(r.t, "error", err, nil)
	r.entries++
	r.book.Apply(checkpoint.EntryID{Index: r.entries, Term: 1}, decoded, func(all *admission.Decisions) { d = all.List[0] })
	return d
}

// sell makes that many requests for a block, and returns the legs that are promised.
func (r *evmRig) sell(number promise.BlockNumber, requests int) (legs []ethtx.Tx) {
	r.window = admission.BlockWindow{First: number, SealHeight: r.status.Height, Healthy: true}
	for range requests {
		tx, err := ethtx.Decode(r.hostileTx(oneOf(r, r.users...)))
		Want(r.t, "error", err, nil)
		if tx.CheckFor(&r.genesis.Chains[0]) != nil {
			r.decisions["invalid"]++
			continue
		}
		d := r.decide(admission.Entry{}, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
		if r.decisions[d.Refusal.String()]++; d.Batch != nil {
			legs = append(legs, tx)
		}
	}
	return legs
}

// orderPayouts queues up to two payouts, to users or to contracts.
func (r *evmRig) orderPayouts() {
	for range r.upTo(2) {
		to := oneOf(r, oneOf(r, r.users...).Address, oneOf(r, append(slices.Clip(r.pots), Carol)...))
		r.state.due.Payouts = append(r.state.due.Payouts, protocol.DuePayout{Payout: promise.Payout{To: to, Amount: *genesis.Ether(3)}})
	}
}

// hostileTx returns a transaction that moves ether in some way that the book cannot see. Its gas and its fees lie at or
// just beyond their bounds, and so does its cost.
func (r *evmRig) hostileTx(from Wallet) []byte {
	query := func(kind protocol.RequestKind) admission.Decision {
		return r.decide(admission.Entry{}, &protocol.Request{Kind: kind, Sender: from.Address})
	}
	nonce := query(protocol.KindNonce).Number
	to, data := r.hostileCall(crypto.CreateAddress(from.Address, nonce))
	list := types.AccessList{{Address: Carol, StorageKeys: []common.Hash{{1}}}}[:r.upTo(1)]
	least := ethtx.MinGas(data, to == nil, len(list), len(list))
	gas := oneOf(r, least-1, least, least+5000, least+100_000, least+100_000, least+300_000)
	price := int64(r.genesis.Chains[0].BaseFee) * oneOf[int64](r, 1, 1, 30)
	feeCap, tip := big.NewInt(price*oneOf[int64](r, 1, 3)), big.NewInt(price-oneOf[int64](r, 0, 0, 7, 8))

	value := big.NewInt(r.random.Int64N(1e15))
	if pending := query(protocol.KindBalance).Amount; pending != nil && r.upTo(2) > 0 {
		value.Sub(pending.ToBig(), new(big.Int).Mul(feeCap, new(big.Int).SetUint64(gas)))
		value.Add(value.Div(value, big.NewInt(oneOf[int64](r, 1, 2, 5))), big.NewInt(oneOf[int64](r, 0, 0, 1))).Abs(value)
	}
	var tx types.TxData = &types.DynamicFeeTx{
		Nonce: nonce, To: to, Value: value, Gas: gas, Data: data, AccessList: list, GasFeeCap: feeCap, GasTipCap: tip,
	}
	if isOld := r.upTo(2) == 0; isOld && len(list) == 0 {
		tx = &types.LegacyTx{Nonce: nonce, To: to, Value: value, Gas: gas, Data: data, GasPrice: feeCap}
	} else if isOld {
		tx = &types.AccessListTx{Nonce: nonce, To: to, Value: value, Gas: gas, Data: data, AccessList: list, GasPrice: feeCap}
	}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(r.genesis.Chains[0].ChainID))
	raw, _ := types.MustSignNewTx(from.Key, signer, tx).MarshalBinary()
	return raw
}

// hostileCall returns the recipient and the data of a transaction. created is the address that a creation would get.
func (r *evmRig) hostileCall(created common.Address) (to *common.Address, data []byte) {
	other := oneOf(r, r.users...).Address
	pay := fmt.Sprintf("5f5f5f5f3473%x5af1", other) // CALL(gas, other, callvalue)
	switch r.upTo(11) {
	case 0:
		return nil, common.FromHex(pay)
	case 1:
		return nil, common.FromHex(pay + "5f5ffd") // and REVERT
	case 2:
		return nil, common.FromHex("5b" + pay + "5f56") // and again, until the gas has run out
	case 3:
		return nil, common.FromHex(fmt.Sprintf("73%xff", other)) // SELFDESTRUCT(other)
	case 4:
		r.pots = append(r.pots[max(0, len(r.pots)-40):], created)
		// This pays, and then deploys CALL(gas, caller, selfbalance >> 1).
		return nil, common.FromHex(pay + "6a" + "5f5f5f5f4760011c335af1" + "5f52600b6015f3")
	case 5:
		return new(oneOf(r, append(r.pots[:len(r.pots):len(r.pots)], other)...)), nil
	case 7:
		r.pots = append(r.pots, created)
		// This stores what may be unknown when it arrives: SSTORE(0, BLOCKHASH(NUMBER - 1) ^ BLOCKHASH(NUMBER - 3)).
		return nil, common.FromHex("60014303406003430340185f55" + "5f5fa0")
	case 8:
		r.pots = append(r.pots, created)
		// And this SSTORE(0, BALANCE(operator) + the parent's hash from the history contract).
		return nil, common.FromHex(fmt.Sprintf("600143035f5260205f60205f73%x5afa73%x315f51015f55", params.HistoryStorageAddress, r.genesis.Operator))
	case 6:
		if r.upTo(9) == 0 {
			return new(oneOf(r, genesis.Filler, params.WithdrawalQueueAddress, common.Address{19: 1})), make([]byte, 56)
		}
	}
	return &other, bytes.Repeat([]byte{1, 0}, int(r.upTo(1)*200))
}

// deliver gives the chain all, some or none of a block's legs.
func (r *evmRig) deliver(number promise.BlockNumber, legs []ethtx.Tx) {
	legs = legs[:oneOf(r, len(legs), len(legs), len(legs), len(legs), len(legs), len(legs)/2, 0)]
	message, hashes := &protocol.Legs{Block: number}, make([]common.Hash, len(legs))
	for i, tx := range legs {
		if message.Txs = append(message.Txs, tx.Raw); tx.Nonce == r.nonces[tx.From] {
			hashes[i] = tx.Hash
			r.nonces[tx.From]++
		}
	}
	r.state.acceptLegs(&VerifiedLegs{Legs: message}, r, &r.Counts)
	if !slices.Equal(r.state.unsealedBlock(number).Hashes, hashes) {
		r.t.Fatalf("block %d lacks a promised leg that follows no missed one", number)
	}
}

// finalizeThrough takes the blocks through the record's checks, and tells the book of them.
func (r *evmRig) finalizeThrough(last promise.BlockNumber) {
	finality := &r.status.Chains[0]
	for finality.Final < last {
		finality.Final++
		posted := r.state.Block(finality.Final).forSettlement()
		rollup := record.RollupOf(posted.Header, posted.Body)
		Want(r.t, "error", rollup.CheckExecuted(&r.genesis.Chains[0]), nil)
		inclusion := protocol.Inclusion{Block: finality.Final, End: promise.Position(rollup.Count()), Credits: rollup.Credits()}
		inclusion.Credits = append(posted.Header.Credits(r.genesis), inclusion.Credits...)
		for position := range inclusion.End {
			if rollup.At(position) == (common.Hash{}) {
				inclusion.Voids = append(inclusion.Voids, position)
			}
		}
		if inclusion.End > 0 || len(inclusion.Credits) > 0 { // Each status repeats the earlier inclusions, whose credits must not count twice.
			finality.Inclusions = append(finality.Inclusions, inclusion)
		}
		r.state.Finalize(finality.Final)
	}
	r.status.Height, r.status.Recorded = r.status.Height+1, r.book.NextSequence-1
	r.decide(admission.Entry{Settlement: &r.status}, nil)
}

// disturb restarts the chain or geth after some blocks.
func (r *evmRig) disturb(number promise.BlockNumber) {
	switch {
	case number == 31 || number == 61 || number == 71:
		r.stopAdapter()
		r.geth.Kill()
		if number == 61 {
			r.gethDir = r.t.TempDir()
		} else if number == 71 {
			r.gethDir = r.judge.copyOfDirectory()
		}
		r.startEngine()
	case number%7 == 0:
		var file bytes.Buffer
		Want(r.t, "error", r.state.Checkpoint(r.log.Next()).Write(&file), nil)
		r.checkpoint = file.Bytes()
		_, err := ReadFinalState(r.genesis, 0, bufio.NewReader(bytes.NewReader(r.checkpoint)))
		Want(r.t, "error", err, nil)
	case number%5 == 0:
		restored, err := Restore(r.genesis, 0, bufio.NewReader(bytes.NewReader(r.checkpoint)), r.log)
		Want(r.t, "error", err, nil)
		restored.Finalize(r.state.final)
		r.state, restored.due = restored, r.state.due
	}
}

// wantTrueAccounts checks that the book and the chain have every user's account exactly as geth has it.
func (r *evmRig) wantTrueAccounts() {
	for r.book.Busy() {
		r.decide(admission.Entry{}, nil)
	}
	for _, u := range r.users {
		var balance hexutil.U256
		var nonce hexutil.Uint64
		Want(r.t, "error", r.geth.Call(r.t.Context(), &balance, "eth_getBalance", u.Address, "latest"), nil)
		Want(r.t, "error", r.geth.Call(r.t.Context(), &nonce, "eth_getTransactionCount", u.Address, "latest"), nil)
		inBook := r.decide(admission.Entry{}, &protocol.Request{Kind: protocol.KindBalance, Sender: u.Address}).Amount
		Want(r.t, "the book's balance", *inBook, uint256.Int(balance))
		Want(r.t, "the chain's balance", r.state.accounts.Get(u.Address).Balance, uint256.Int(balance))
		next := r.decide(admission.Entry{}, &protocol.Request{Kind: protocol.KindNonce, Sender: u.Address}).Number
		Want(r.t, "the book's nonce", next, uint64(nonce))
	}
}
