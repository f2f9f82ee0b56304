package whole

import (
	"regexp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// playUpkeep is an operator's ordinary work, as docs/operating.md describes it, with a slip now and then.
func (w *world) playUpkeep() {
	for range 3 {
		oneOf(w.random, w.restartInTurn, w.restartChains, w.rotateKey, w.handOver, w.deposit, w.backUp, w.makeMistake, w.makeMistake)()
		if !w.settle() {
			return
		}
		w.rest()
	}
	switch w.random.IntN(8) {
	case 0, 1:
		w.stopForLong()
	case 2:
		w.floodReads()
	}
}

// order runs a command on the configuration. The network is healthy, so the command must work.
func (w *world) order(arguments ...string) string {
	w.judge.counts["command: "+arguments[0]]++
	printed, err := w.run(append(arguments, "--config", w.Dir)...)
	if err != nil {
		w.judge.violate(commandsWork, "%v: %v", arguments, err)
	}
	return printed
}

func (w *world) restartInTurn() {
	for _, n := range w.of(oneOf(w.random, config.Roles...)) {
		w.restart(n)
	}
}

func (w *world) restartChains() {
	for _, n := range w.of(config.ChainRole) {
		w.restart(n)
	}
}

// restart restarts a node so that no promise breaks (G30).
func (w *world) restart(n *node) {
	if twins := n.twins(); n.Role != config.ChainRole || len(twins) > 1 {
		w.heal(w.inject(stop, nodes{oneOf(w.random, twins...)}))
	} else if w.random.IntN(3) > 0 {
		w.restartLoneChain(n)
	} else {
		w.heal(w.inject(fault{"restart in a pause", paused, (*world).restartPaused}, nodes{n}))
	}
	w.settle()
}

func (w *world) restartPaused(i *incident) {
	const openSlots = 3 // The users' requests accept no later block.
	chain := i.nodes[0]
	w.order("admin", "pause", chain.Name)
	time.Sleep(openSlots*time.Duration(w.Genesis.LongestSlot())*time.Millisecond + w.Tuning.Cutoff)
	w.stop(i)
	i.atEnd(func() {
		i.nodes.awaitReady(settleLimit)
		w.order("admin", "resume", chain.Name)
	})
}

var addressPattern = regexp.MustCompile(`0x[0-9a-fA-F]{40}`)

func (w *world) rotateKey() {
	sequencer := oneOf(w.random, w.of(config.Sequencer)...)
	old := sequencer.status().Signer
	fresh := addressPattern.FindString(w.order("key", "signer", "--name", sequencer.Name))
	w.order("collateral", "add-signer", fresh)
	w.users.trustSigner(fresh)
	w.restart(sequencer)
	if anyOf(true, false) {
		w.order("collateral", "retire-signer", old)
	} else {
		w.order("collateral", "retire-signer", old, "--stolen")
		w.judge.counts["stolen keys retired"]++
	}
	w.replaceOperator()
}

// replaceOperator gives the operator a new key. The old one must then be refused.
func (w *world) replaceOperator() {
	old, fresh := w.operator(), addressPattern.FindString(w.order("key", "operator"))
	w.order("admin", "set-operator", fresh)
	w.money.operators = append(w.money.operators, common.HexToAddress(fresh))
	if w.money.guarantor == old && w.money.guaranteed.chainID() != w.leavingID { // The surety will return to the new key.
		w.money.guarantor = w.operator()
	}
	w.judge.counts["changes of the operator"]++
	member := anyOf(w.of(config.Settlement)...)
	var c struct{ OperatorNonce, KeyChanges hexutil.Uint64 }
	w.insist(commandsWork, member, "the collateral", func() error { return call(member.URL(), &c, "keelhaul_collateral") })
	theft := &record.OperatorTx{Kind: record.AddSigner, Nonce: uint64(c.OperatorNonce), Signer: common.Address{1}, KeyChange: uint64(c.KeyChanges) + 1}
	w.signOrder(theft, old)
	if call(member.URL(), nil, "keelhaul_move", hexutil.Bytes((&record.Action{OperatorTx: theft}).Encode())) == nil {
		w.judge.violate(commandsWork, "a replaced key of the operator has added a signer")
	}
}

// signOrder signs an operator transaction as the commands do.
func (w *world) signOrder(tx *record.OperatorTx, operator common.Address) {
	domain := w.Genesis.Domain()
	tx.Signature = rulestest.SignOrder(domain, tx.Order(domain), must(w.OperatorKey(operator)))
}

// operators returns every key that the operator has had, oldest first.
func (w *world) operators() []common.Address {
	return append([]common.Address{w.Genesis.Operator}, w.money.operators...)
}

func (w *world) operator() common.Address { return w.operators()[len(w.money.operators)] }

func (w *world) handOver() {
	w.users.hurry()
	w.order("admin", "hand-over")
}

func (w *world) deposit() {
	if w.orderDeposit(1); !w.isPublic {
		w.depositedEther++
	}
	w.depositFromChain()
}
