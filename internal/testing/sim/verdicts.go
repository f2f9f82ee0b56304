package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

type finalBlock struct {
	protocol.RollupBlock
	at uint64 // the settlement block that holds it
}

// folded reads a block of the record when it is first made, and holds every later copy against it.
func (j *judge) folded(f *follower, b ruled) {
	if b.Number <= uint64(len(j.record)) {
		if first := j.record[b.Number-1]; first.Hash != b.Hash || first.ruling.Digest != b.ruling.Digest {
			j.violate(SameRecord, "%s has another block %d, or another ruling on it", f.owner.Name, b.Number)
		}
		return
	}
	j.record = append(j.record, b)
	j.mix(binary.BigEndian.Uint64(b.ruling.Digest[:]))
	for i := range b.Rollups {
		chain := j.Genesis.ChainByID(b.Rollups[i].Header.ChainID)
		j.final[chain] = append(j.final[chain], finalBlock{b.Rollups[i].Block(), b.Number})
	}
	recorded := func(p *promised) {
		if p.recordedAt == 0 {
			p.recordedAt = b.Number
		}
	}
	for statement := range b.Promises {
		p := j.learn(statement)
		p.logged = true
		recorded(p)
	}
	for _, action := range b.Actions {
		recorded(j.learn(&must(record.DecodeAction(action)).Claim.Promise))
	}
	j.readRuling(b)
}

func (j *judge) readRuling(b ruled) {
	judged := func(p *promised, verdict string) {
		p.verdicts, p.judgedAt = p.verdicts+1, b.Number
		j.counts[verdict]++
	}
	for _, span := range b.ruling.Honored {
		for i := range span.Count {
			judged(j.bySequence[span.First+promise.Sequence(i)], "honored")
		}
	}
	for _, breach := range b.ruling.Broken {
		p := j.promises[breach.PromiseHash]
		judged(p, "broken")
		j.logger.Info("broken", "promise", p.Sequence, "legs", p.Legs, "missed", breach.Missed, "deadline", p.Deadline, "block", b.Number)
		if p.missed, p.paid = breach.Missed, breach.Paid; j.script == failovers {
			j.violate(Seamless, "promise %d broke: %v", p.Sequence, p.Legs)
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

// unrecorded says what stands between now and every request having its place in the record.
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

// unsettled says what stands between now and a network at rest. It claims the promises that a disaster lost.
func (w *world) unsettled() (lacking string) {
	var lastVerdict uint64
	for _, p := range w.judge.sorted() {
		if lastVerdict = max(lastVerdict, p.judgedAt); p.verdicts == 0 {
			lacking = fmt.Sprintf("promise %d has no verdict", p.Sequence)
		}
		if p.recordedAt == 0 && w.script == disaster {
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
	if lacking == "" {
		return w.unrecorded()
	}
	return lacking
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

// close checks all that can only be checked at rest.
func (j *judge) close() {
	all := j.sorted()
	j.checkOrder(all)
	j.checkRequests(all)
	for _, p := range all {
		j.checkVerdict(p)
		j.checkExcuse(p)
	}
	for chain := range j.chains {
		j.checkChain(chain)
	}
	for _, o := range j.oracles {
		j.checkLedger(o, all)
	}
}

// checkVerdict works the verdict out afresh, and asks an oracle for it as a client would.
func (j *judge) checkVerdict(p *promised) {
	var missed uint16
	due := p.recordedAt
	for i, leg := range p.Legs {
		b := finalBlock{at: p.Deadline}
		if blocks := j.final[j.Genesis.ChainByID(leg.ChainID)]; leg.BlockNumber < promise.BlockNumber(len(blocks)) {
			b = blocks[leg.BlockNumber]
		}
		if b.at > p.Deadline || int(leg.Position) >= len(b.Hashes) || b.Hashes[leg.Position] != leg.TxHash {
			missed |= 1 << i
		}
		due = max(due, min(b.at, p.Deadline))
	}
	if p.verdicts != 1 || p.judgedAt != due || p.missed != missed || missed != 0 && p.paid != p.Penalty {
		j.violate(HonoredOrPaid, "promise %d was due at %d with legs %b missed; it had %d verdicts, the last at %d with %b missed and %v of %v paid",
			p.Sequence, due, missed, p.verdicts, p.judgedAt, p.missed, &p.paid, &p.Penalty)
	}
	o := oneOf(j.random, j.oracles)
	if v, err := o.state.Verdict(p.Sequence, p.hash, o); err != nil || v == nil || v.JudgedAt != due || v.Missed != missed {
		j.violate(HonoredOrPaid, "promise %d was due at %d with legs %b missed; %s answers %+v, %v", p.Sequence, due, missed, o.Name, v, err)
	}
}

// checkChain executes the final blocks, and holds the result against the chain's digest and the sequencers' books.
func (j *judge) checkChain(chain int) {
	rules, table := &j.Genesis.Chains[chain], accounts.New(j.Genesis.InitialBalance)
	var parent common.Hash
	for i, b := range j.final[chain] {
		var gas uint64
		for index, hash := range b.Hashes {
			if hash == (common.Hash{}) {
				j.counts["void"]++
				continue
			}
			at, tx := position{rules.ChainID, b.Header.Number, promise.Position(index)}, j.clients.txs[hash]
			p, sender := j.byPosition[at], table.Get(tx.From)
			// A disaster can lose a promise whose receipt nobody got.
			vouched := p == nil && j.script == disaster || p != nil && slices.Contains(p.Legs, promise.Leg{ChainID: at.chainID, BlockNumber: at.block, Position: at.index, TxHash: hash})
			debit := new(uint256.Int).AddUint64(&tx.Value, tx.Gas*tx.FeeCap.Uint64())
			if gas += tx.Gas; !vouched || tx.Nonce != sender.Nonce || debit.Gt(&sender.Balance) {
				j.violate(SoundBlocks, "position %v holds nonce %d of an account at %v; promised: %t", at, tx.Nonce, sender, vouched)
			}
			table.Transfer(tx.From, tx.To, debit, &tx.Value)
		}
		if gas > rules.GasLimit || b.Header.StateDigest != table.Digest() || i > 0 && b.Header.ParentHash != parent {
			j.violate(SoundBlocks, "block %d of %s has too much gas, or the wrong state or parent", i, rules.Name)
		}
		parent = b.Header.Hash()
	}
	for _, s := range j.sequencers {
		_, snapshot := s.core.Book().FinalAccounts(chain)
		if must(accounts.Load(reader(written(snapshot.Write)), j.Genesis.InitialBalance)).Digest() != table.Digest() {
			j.violate(SameBook, "%s has other accounts than %s", s.Name, rules.Name)
		}
	}
}

func (j *judge) checkLedger(o *oracleNode, all []*promised) {
	l, g := o.state.Ledger, j.Genesis
	owed, escrow := map[common.Address]uint256.Int{}, *g.Escrow
	for _, p := range all {
		sum := owed[p.Beneficiary]
		owed[p.Beneficiary] = *sum.Add(&sum, &p.paid)
		escrow.Sub(&escrow, &p.paid)
	}
	for _, p := range all {
		if balance := l.Balance(p.Beneficiary); balance != owed[p.Beneficiary] {
			j.violate(Conserved, "%s has paid %s %v wei, which is not the sum of its penalties", o.Name, p.Beneficiary, &balance)
		}
	}
	if l.Escrow != escrow || l.Bond != *g.Bond || !l.Reserved.IsZero() || !l.Unbacked.IsZero() || !l.Debt.IsZero() {
		j.violate(Conserved, "%s has %+v, where the escrow should be %v", o.Name, l.Totals, escrow)
	}
}
