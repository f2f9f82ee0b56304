package whole

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// judgeRecord works out the verdicts and the accounts anew, from the promises and the blocks.
func (w *world) judgeRecord(final *outcome) {
	w.judgeOrder(final)
	w.judgeVerdicts(final)
	for _, chain := range w.of(config.ChainRole) {
		for _, twin := range chain.twins() {
			w.judgeChain(twin, final)
		}
	}
	for _, r := range w.users.requests {
		hasMissed := func(p *judgedPromise) bool { return p.request.id == r.id && !final.holds(p.Legs[0]) }
		if r.wasCalledBroken && !slices.ContainsFunc(final.promises, hasMissed) && !w.users.wasOverriddenSince(r.sent) {
			w.judge.violate(validAnswers, "a request has no broken promise, and got %v", r.failures)
		}
		isBroken := func(p *judgedPromise) bool { return p.request.id == r.id && p.verdict.Status == "broken" }
		if r.isNeverDelivered && !slices.ContainsFunc(final.promises, isBroken) && !w.users.wasOverriddenSince(r.sent) {
			w.judge.violate(validAnswers, "the request of %v has no broken promise, and was refused its delivery for one", r.sent)
		}
	}
	for _, s := range w.users.setbacks {
		hasMissed := slices.ContainsFunc(s.receipt.Promise.Legs, func(leg promise.Leg) bool {
			return !final.holds(leg)
		})
		// A gateway needs the leader to see through the refusal of a lagging chain.
		lackedLeader := s.what == "a resend got chain_lagging" &&
			len(w.victimsOf(w.during(s.asked, s.answered)).without(w.of(config.ChainRole))) > 0
		if !hasMissed && !lackedLeader {
			w.judge.violate(rightAccounts, "promise %d was kept, but at %v %s",
				s.receipt.Promise.Sequence, s.answered, s.what)
		}
	}
}

// holds reports whether a leg is in its promised place.
func (o *outcome) holds(leg promise.Leg) bool {
	hashes := o.blocks[leg.ChainID][leg.BlockNumber].Transactions
	return int(leg.Position) < len(hashes) && hashes[leg.Position] == leg.TxHash
}

func (w *world) judgeOrder(final *outcome) {
	latest, landed := map[uint64]promise.Leg{}, map[common.Hash]bool{}
	for i, p := range final.promises {
		if i > 0 {
			before := final.promises[i-1]
			if before.isInherited && p.Sequence != before.Sequence+1 {
				clear(latest)
			}
			if p.Sequence != before.Sequence+1 && !w.users.wasOverriddenSince(before.request.sent) {
				w.judge.violate(promiseOrder, "promise %d follows promise %d", p.Sequence, before.Sequence)
			}
		}
		for _, leg := range p.Legs {
			before := latest[leg.ChainID]
			order := cmp.Or(cmp.Compare(leg.BlockNumber, before.BlockNumber), cmp.Compare(leg.Position, before.Position))
			if order <= 0 {
				w.judge.violate(promiseOrder, "promise %d has %+v, after %+v", p.Sequence, leg, before)
			}
			if landed[leg.TxHash] {
				w.judge.violate(samePromise, "promise %d renews one whose transaction has landed", p.Sequence)
			}
			latest[leg.ChainID], landed[leg.TxHash] = leg, final.holds(leg)
		}
	}
}

func (w *world) judgeVerdicts(final *outcome) {
	for _, p := range final.promises {
		var missed []hexutil.Uint
		for i, leg := range p.Legs {
			finalAt, isFinal := final.finalAt[final.blocks[leg.ChainID][leg.BlockNumber].Hash]
			isLate := !isFinal || finalAt > p.Deadline
			if p.isInherited {
				isLate = w.wasLateInPredecessor(p, i, final)
			}
			// A verdict that has paid in full stands as it is, even if a successor undoes another of its legs.
			stands := p.isInherited && p.verdict.Status == "broken" && w.mayHaveLostBlockOf(p)
			if isLate || (!final.holds(leg) && !stands) {
				missed = append(missed, hexutil.Uint(i))
			}
		}
		status, paid := "honored", new(big.Int)
		if len(missed) > 0 {
			status, paid = "broken", p.Penalty.ToBig()
		}
		if v := p.verdict; v.Status != status || v.Paid.ToInt().Cmp(paid) != 0 || !slices.Equal(v.MissedLegs, missed) {
			w.judge.violate(rightVerdict, "promise %d missed the legs %v of %+v, and its verdict is %+v",
				p.Sequence, missed, p.Legs, v)
		}
	}
}

// wasLateInPredecessor reports whether a leg's block became final after its deadline, by what readers saw of the old record.
func (w *world) wasLateInPredecessor(p *judgedPromise, index int, final *outcome) bool {
	leg, isSaidToMiss := p.Legs[index], slices.Contains(p.verdict.MissedLegs, hexutil.Uint(index))
	if !final.holds(leg) {
		return isSaidToMiss
	}
	old := w.readers.oldRecords[slices.IndexFunc(w.readers.oldRecords, func(r oldRecord) bool { return p.held.got <= r.ended })]
	finalAt, wasSeen := old.finalAt[final.blocks[leg.ChainID][leg.BlockNumber].Hash]
	if !wasSeen {
		// Only judgeMisses can ask whether this block may have been late.
		w.judge.counts["inherited legs whose blocks nobody saw become final"]++
		return isSaidToMiss
	}
	w.judge.counts["inherited legs that are judged by the old record"]++
	if isSaidToMiss != (finalAt > p.Deadline) {
		// The verdict may be gone with the end of the record.
		w.judge.violateUnless(w.mostMembersHaveLostData(), noCopyIsLeft, rightVerdict,
			"a block of promise %d, with the deadline %d, was final at %d, and the verdict is %+v", p.Sequence, p.Deadline, finalAt, p.verdict)
	}
	return isSaidToMiss
}

// isSumOfUnlistedPenalties reports whether an amount is, to the wei, what a predecessor would have paid for some of an
// address's requests that got no answer. A successor inherits such payments, and its record does not list their promises.
// The amount may be higher by as much as mayKeepOfWithdrawals.
func (w *world) isSumOfUnlistedPenalties(amount *big.Int, address common.Address, final *outcome) bool {
	sums := []uint64{0}
	for _, r := range w.users.requests {
		isListed := slices.ContainsFunc(final.promises, func(p *judgedPromise) bool { return p.request == r })
		if r.beneficiary() != address || !r.hadNoAnswer || r.sent > w.succeededAt || (isListed && !r.isFromWallet) {
			continue
		}
		for _, sum := range sums {
			if sum += w.users.penaltyOf(r).Uint64(); sum <= amount.Uint64() {
				sums = append(sums, sum)
			}
		}
		slices.Sort(sums)
		sums = slices.Compact(sums)
	}
	kept := w.mayKeepOfWithdrawals(address, final)
	return amount.IsUint64() && slices.ContainsFunc(sums, func(sum uint64) bool { return amount.Uint64()-sum <= kept })
}

func (w *world) judgeLedger(final *outcome) {
	oracle := w.of(config.Oracle)[0]
	escrow := new(big.Int).Add(w.Genesis.Escrow.ToBig(), genesis.Ether(w.depositedEther).ToBig())
	w.judgeWithdrawals(final)
	w.judgeExit(final)
	escrow.Add(escrow, w.judgeTransit(final))
	w.judgeSum()
	for _, u := range w.users.all {
		owed := new(big.Int)
		for _, p := range final.promises {
			if p.Beneficiary == u.address {
				owed.Add(owed, p.verdict.Paid.ToInt())
			}
		}
		paid := w.awarded(u.address)
		extra := new(big.Int).Sub(paid, owed)
		w.judge.counts["accounts with inherited penalties of unanswered requests"] += extra.Sign()
		if !w.isSumOfUnlistedPenalties(extra, u.address, final) {
			w.judge.violate(conservation, "%s was paid %v, and its verdicts add up to %v", u.address, paid, owed)
		}
		escrow.Sub(escrow, paid)
	}
	w.insist(conservation, oracle, "the right collateral", func() error {
		var got struct{ Escrow, Reserved, Bond hexutil.Big }
		err := call(oracle.URL(), &got, "keelhaul_collateral")
		isRight := got.Escrow.ToInt().Cmp(escrow) == 0 && got.Reserved.ToInt().Sign() == 0 &&
			w.Genesis.Bond.CmpBig(got.Bond.ToInt()) == 0
		if err == nil && !isRight {
			w.judge.violate(conservation, "the escrow is %v and not %v, with %v reserved and a bond of %v",
				got.Escrow.ToInt(), escrow, got.Reserved.ToInt(), got.Bond.ToInt())
		}
		return err
	})
}

func (w *world) expectNumber(r rule, n *node, want *big.Int, method string, params ...any) {
	w.insist(r, n, method, func() error {
		var got hexutil.Big
		err := call(n.URL(), &got, method, params...)
		if err == nil && got.ToInt().Cmp(want) != 0 {
			w.judge.violate(r, "%s%v is %v at %s, and not %v", method, params, got.ToInt(), n, want)
		}
		return err
	})
}

// An execution is what a chain's transactions have done. Its balances lack the shares of the fees.
type execution struct {
	nonces   map[common.Address]uint64
	balances map[common.Address]*big.Int
	fees     []fee
}

// execute executes a chain's blocks, as far as they have only promised transactions.
func (w *world) execute(chain *node, final *outcome) execution {
	type transfer struct {
		*types.Transaction
		from common.Address
	}
	promised := map[promise.Leg]transfer{}
	for _, p := range final.promises {
		for i, leg := range p.Legs {
			promised[leg] = transfer{p.request.txs[i], p.request.sender.address}
		}
	}
	// After an override, a leg may have landed whose promise reached neither its user nor the record.
	unaccounted := map[common.Hash]transfer{}
	for _, r := range w.users.requests {
		for _, tx := range r.txs {
			if r.mayBeAdmitted() && w.users.wasOverriddenSince(r.sent) {
				unaccounted[tx.Hash()] = transfer{tx, r.sender.address}
			}
		}
	}
	nonces, balances := map[common.Address]uint64{}, map[common.Address]*big.Int{payments.DepositVault: new(big.Int)}
	var fees []fee
	for _, u := range w.holders() {
		balances[u.address] = w.firstBalance(chain, u)
	}
	for _, block := range final.blocks[chain.chainID()][1:] {
		for position, hash := range block.Transactions {
			if hash == (common.Hash{}) {
				continue
			}
			leg := promise.Leg{
				ChainID: chain.chainID(), BlockNumber: promise.BlockNumber(block.Number),
				Position: promise.Position(position), TxHash: hash,
			}
			tx := cmp.Or(promised[leg], unaccounted[hash])
			if tx.Transaction == nil || tx.Nonce() != nonces[tx.from] {
				w.judge.violate(onlyAsPromised, "%+v was not promised, or has the wrong nonce", leg)
				return execution{nonces, balances, fees}
			}
			nonces[tx.from]++
			balances[tx.from].Sub(balances[tx.from], tx.Cost())
			balances[*tx.To()].Add(balances[*tx.To()], tx.Value())
			fees = append(fees, fee{block, tx.Transaction})
		}
	}
	return execution{nonces, balances, fees}
}

// judgeChain executes a chain's blocks, and compares the accounts. It also reads each transaction back.
func (w *world) judgeChain(chain *node, final *outcome) {
	want := w.execute(chain, final)
	for _, f := range want.fees {
		w.readBack(chain, f.block.Number, f.tx)
	}
	w.judgeFees(chain, want.fees, want.balances)
	for _, u := range w.holders() {
		nonce := new(big.Int).SetUint64(want.nonces[u.address])
		w.expectNumber(rightAccounts, chain, nonce, "eth_getTransactionCount", u.address, "latest")
		w.expectNumber(rightAccounts, chain, want.balances[u.address], "eth_getBalance", u.address, "latest")
		w.expectSpendable(chain, u.address, want.balances[u.address])
	}
}

func (w *world) readBack(chain *node, block hexutil.Uint64, tx *types.Transaction) {
	w.insist(nothingLost, chain, fmt.Sprintf("transaction %s", tx.Hash()), func() error {
		var raw *hexutil.Bytes
		err := call(chain.URL(), &raw, "eth_getRawTransactionByHash", tx.Hash())
		if err == nil && raw == nil && chain.hasLostData() {
			if _, err = w.readers.chainBlock(chain, block); refusalIn(err).Reason == "pruned" || isBeyondRepair(err) {
				w.judge.expect(prunedHashIsDenied, nothingLost, "%s denies transaction %s, whose block it lacks", chain, tx.Hash())
			}
		}
		if err == nil && (raw == nil || !bytes.Equal(*raw, must(tx.MarshalBinary()))) {
			w.judge.violate(nothingLost, "%s denies or garbles its final transaction %s", chain, tx.Hash())
		}
		return w.unlessGone(chain, promise.BlockNumber(block), err)
	})
}
