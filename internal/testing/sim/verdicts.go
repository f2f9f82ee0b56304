package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A finalBlock is a chain's block that is in the record.
type finalBlock struct {
	protocol.RollupBlock
	// at is the number of the settlement block that holds the chain's block.
	at uint64
}

// blockApplied reads a block of the record when the first follower applies it. It checks every later copy of the block
// against the first (SameRecord, G34, G35).
func (j *judge) blockApplied(f *follower, b judgedBlock) {
	if b.Number <= uint64(len(j.record)) {
		first := j.record[b.Number-1]
		if first.Hash != b.Hash || first.verdicts.Digest != b.verdicts.Digest {
			j.violate(SameRecord, "%s has another block %d, or other verdicts on it", f.owner.Name, b.Number)
		}
		return
	}
	j.record = append(j.record, b)
	j.addToTrace(binary.BigEndian.Uint64(b.verdicts.Digest[:]))
	for i := range b.Rollups {
		chain := j.Genesis.ChainByID(b.Rollups[i].Header.ChainID)
		j.final[chain] = append(j.final[chain], finalBlock{b.Rollups[i].Block(), b.Number})
	}
	recorded := func(p *trackedPromise) {
		if p.recordedAt == 0 {
			p.recordedAt = b.Number
		}
	}
	for statement := range b.Promises {
		p := j.track(statement)
		p.logged = true
		recorded(p)
	}
	for _, action := range b.Actions {
		recorded(j.track(&must(record.DecodeAction(action)).Claim.Promise))
	}
	j.readVerdicts(b)
}

// readVerdicts records the verdicts of a settlement block. In the failovers scenario no promise may break (G18).
func (j *judge) readVerdicts(b judgedBlock) {
	countVerdict := func(p *trackedPromise, verdict string) {
		p.verdictCount++
		p.judgedAt = b.Number
		j.counts[verdict]++
	}
	for _, span := range b.verdicts.Honored {
		for i := range span.Count {
			countVerdict(j.bySequence[span.First+promise.Sequence(i)], "honored")
		}
	}
	for _, outcome := range b.verdicts.Broken {
		p := j.promises[outcome.PromiseHash]
		countVerdict(p, "broken")
		j.logger.Info("broken", "promise", p.Sequence, "legs", p.Legs, "missed", outcome.Missed,
			"deadline", p.Deadline, "block", b.Number)
		p.missed = outcome.Missed
		p.paid = outcome.Paid
		if j.scenario == failovers {
			j.violate(SeamlessFailover, "promise %d broke: %v", p.Sequence, p.Legs)
		}
	}
}

// claim hands a receipt to settlement's leader, if there is one.
func (w *world) claim(receipt *promise.Receipt) {
	if leader := w.leader(config.Settlement); leader != nil {
		w.counts["claim"]++
		leader.Send(leader.Name, &protocol.ForwardedAction{Action: (&record.Action{Claim: receipt}).Encode()})
	}
}

// unrecorded describes a request that has no answer, or a promise that is not in the record yet. It returns "" if there
// is none.
func (w *world) unrecorded() string {
	if slices.ContainsFunc(w.gateways, func(g *gatewayNode) bool { return g.Backlog() > 0 }) {
		return "a request has no answer"
	}
	last := w.judge.record[len(w.judge.record)-1]
	for _, s := range w.sequencers {
		if next := s.core.Book().NextSequence; next > last.First+promise.Sequence(last.Count) {
			return fmt.Sprintf("promise %d of %s is not in the record", next-1, s.Name)
		}
	}
	return ""
}

// unsettled describes what keeps the network from being at rest, or returns "". At rest, every promise is recorded and
// judged, and no book holds an open leg or a reserve. unsettled also claims the promises that a disaster lost.
func (w *world) unsettled() (missing string) {
	var lastVerdict uint64
	for _, p := range w.judge.sorted() {
		lastVerdict = max(lastVerdict, p.judgedAt)
		if p.verdictCount == 0 {
			missing = fmt.Sprintf("promise %d has no verdict", p.Sequence)
		}
		if p.recordedAt == 0 && w.scenario == disaster {
			w.claim(p.receipt)
		}
	}
	for _, s := range w.sequencers {
		book := s.core.Book()
		if reserved := book.Reserved(); !reserved.IsZero() {
			return fmt.Sprintf("%s still reserves %v wei", s.Name, &reserved)
		}
		for chain := range w.chains {
			if book.CommitCursor(chain) != (protocol.Cursor{}) || book.Final(chain) < w.judge.lastFilled(chain) {
				return fmt.Sprintf("%s has not closed the legs of %s", s.Name, w.chains[chain].Name)
			}
		}
	}
	if slices.ContainsFunc(w.oracles, func(o *oracleNode) bool { return o.state.Height < lastVerdict }) {
		return "an oracle is behind"
	}
	if missing == "" {
		return w.unrecorded()
	}
	return missing
}

// lastFilled returns a chain's last final block that is not empty.
func (j *judge) lastFilled(chain int) promise.BlockNumber {
	for _, b := range slices.Backward(j.final[chain]) {
		if len(b.Hashes) > 0 {
			return b.Header.Number
		}
	}
	return 0
}

// checkAtRest checks the rules that can be checked only once the network is at rest.
func (j *judge) checkAtRest() {
	all := j.sorted()
	j.checkOrder(all)
	j.checkRequests(all)
	for _, p := range all {
		j.checkVerdict(p)
		j.checkBreakAllowed(p)
	}
	for chain := range j.chains {
		j.checkChain(chain)
	}
	for _, o := range j.oracles {
		j.checkLedger(o, all)
	}
}

// checkVerdict checks HonoredOrPaid (G1, G2). It works out a promise's verdict from the final blocks, and compares the
// result with the record, and with an oracle's answer to a client.
func (j *judge) checkVerdict(p *trackedPromise) {
	var missed uint16
	due := p.recordedAt
	for i, leg := range p.Legs {
		b := finalBlock{at: p.Deadline}
		blocks := j.final[j.Genesis.ChainByID(leg.ChainID)]
		if leg.BlockNumber < promise.BlockNumber(len(blocks)) {
			b = blocks[leg.BlockNumber]
		}
		if b.at > p.Deadline || int(leg.Position) >= len(b.Hashes) || b.Hashes[leg.Position] != leg.TxHash {
			missed |= 1 << i
		}
		due = max(due, min(b.at, p.Deadline))
	}
	judgedRightly := p.verdictCount == 1 && p.judgedAt == due && p.missed == missed
	underpaid := missed != 0 && p.paid != p.Penalty
	if !judgedRightly || underpaid {
		j.violate(HonoredOrPaid,
			"promise %d was due at %d with legs %b missed; it had %d verdicts, the last at %d with %b missed and %v of %v paid",
			p.Sequence, due, missed, p.verdictCount, p.judgedAt, p.missed, &p.paid, &p.Penalty)
	}
	o := oneOf(j.random, j.oracles)
	v, err := o.state.Verdict(p.Sequence, p.hash, o)
	hasVerdict := err == nil && v != nil
	if !hasVerdict || v.JudgedAt != due || v.Missed != missed {
		j.violate(HonoredOrPaid, "promise %d was due at %d with legs %b missed; %s answers %+v, %v",
			p.Sequence, due, missed, o.Name, v, err)
	}
}

// checkChain executes a chain's final blocks. It checks the result against the chain's state digests (SoundBlocks, G3,
// G9) and against the accounts in the sequencers' books (SameBook).
func (j *judge) checkChain(chain int) {
	rules := &j.Genesis.Chains[chain]
	table := accounts.New(j.Genesis.Funding())
	var parent common.Hash
	for i, b := range j.final[chain] {
		var gas, fees uint64
		for index, hash := range b.Hashes {
			if hash == (common.Hash{}) {
				j.counts["void"]++
				continue
			}
			at := position{rules.ChainID, b.Header.Number, promise.Position(index)}
			tx := j.clients.txs[hash]
			sender := table.Get(tx.From)
			// A disaster can lose a promise whose receipt no client received.
			isPromised := j.scenario == disaster
			if p := j.byPosition[at]; p != nil {
				leg := promise.Leg{ChainID: at.chainID, BlockNumber: at.block, Position: at.index, TxHash: hash}
				isPromised = slices.Contains(p.Legs, leg)
			}
			debit := new(uint256.Int).AddUint64(&tx.Value, tx.Gas*tx.FeeCap.Uint64())
			gas, fees = gas+tx.Gas, fees+tx.Gas*tx.FeeCap.Uint64()
			if !isPromised || tx.Nonce != sender.Nonce || debit.Gt(&sender.Balance) {
				j.violate(SoundBlocks, "position %v holds nonce %d of an account at %v; promised: %t",
					at, tx.Nonce, sender, isPromised)
			}
			table.Transfer(tx.From, tx.To, debit, &tx.Value)
		}
		if fees > 0 { // These chains have no fee recipient.
			table.Transfer(payments.FeeVault, j.Genesis.Operator, new(uint256.Int), uint256.NewInt(fees))
		}
		wrongParent := i > 0 && b.Header.ParentHash != parent
		if gas > rules.GasLimit || b.Header.StateDigest != table.Digest() || wrongParent {
			j.violate(SoundBlocks, "block %d of %s has too much gas, or the wrong state or parent", i, rules.Name)
		}
		parent = b.Header.Hash(j.Genesis)
	}
	for _, s := range j.sequencers {
		_, snapshot := s.core.Book().FinalAccounts(chain)
		if must(accounts.Load(reader(written(snapshot.Write)), j.Genesis.Funding())).Digest() != table.Digest() {
			j.violate(SameBook, "%s has other accounts than %s", s.Name, rules.Name)
		}
	}
}

// checkLedger checks Conserved (G36): an oracle's ledger has moved exactly the penalties from the escrow to their
// beneficiaries, and holds no reserve or debt.
func (j *judge) checkLedger(o *oracleNode, all []*trackedPromise) {
	l := o.state.Ledger
	owed := map[common.Address]uint256.Int{}
	escrow := *j.Genesis.Escrow
	for _, p := range all {
		sum := owed[p.Beneficiary]
		owed[p.Beneficiary] = *sum.Add(&sum, &p.paid)
		escrow.Sub(&escrow, &p.paid)
	}
	for _, p := range all {
		if balance := l.Balance(p.Beneficiary); balance != owed[p.Beneficiary] {
			j.violate(Conserved, "%s has paid %s %v wei, which is not the sum of its penalties",
				o.Name, p.Beneficiary, &balance)
		}
	}
	nothingOpen := l.Reserved.IsZero() && l.Unbacked.IsZero() && l.Debt.IsZero()
	if l.Escrow != escrow || l.Bond != *j.Genesis.Bond || !nothingOpen {
		j.violate(Conserved, "%s has %+v, where the escrow should be %v", o.Name, l.Totals, escrow)
	}
}
