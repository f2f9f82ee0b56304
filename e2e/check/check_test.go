package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordFaults plays clients until the leader has been killed and a halted chain has broken some of their promises.
func recordFaults(t *testing.T) *Record {
	network := harness.Start(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) { g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 500, 200, 40 },
		Tuning:  func(u *config.Tuning) { u.Cutoff, u.LagLimit = 3*time.Second, 2500*time.Millisecond },
	})
	urls := func(role config.Role) (all []string) {
		for _, node := range network.Config.Of(role) {
			all = append(all, node.URL())
		}
		return all
	}
	r, err := connect(t.Context(), Addresses{urls(config.Gateway), urls(config.Settlement), urls(config.Oracle)})
	must(t, err)
	playing, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan *Record, 1)
	go func() { done <- r.run(playing, 24) }()
	awaitAnswer := func(method, text string) {
		since := time.Now()
		harness.Eventually(t, method+" answers "+text, func() (err error) {
			r.locked(func() {
				if !slices.ContainsFunc(r.record.Calls, func(c Call) bool { return c.Sent.After(since) && c.says(method, text) }) {
					err = context.DeadlineExceeded
				}
			})
			return err
		})
	}
	for _, step := range []struct{ do, target, verdict string }{{"kill", "leader", "honored"}, {"pause", "quay", "broken"}} {
		awaitAnswer(askReceipt, "signature")
		_, undo, err := network.Inject(t.Context(), devnet.Fault{Do: step.do, Target: step.target})
		must(t, err)
		awaitAnswer(askVerdict, step.verdict)
		must(t, undo(t.Context()))
	}
	awaitAnswer(askNonce, "0x")
	stop()
	return <-done
}

func (c *Call) says(method, text string) bool {
	return c.Method == method && bytes.Contains(c.Result, []byte(text))
}

func TestAnHonestRecordPassesAndADoctoredOneDoesNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json.gz")
	must(t, recordFaults(t).save(path))
	r, err := load(path)
	must(t, err)
	f := judge(r, Faults{})
	if t.Log(f); len(f.violations) > 0 {
		t.Fatal("the network broke its guarantees")
	}
	for _, d := range doctorings {
		r, err := load(path)
		must(t, err)
		if d.edit(r); len(judge(r, Faults{}).violations[d.rule]) == 0 {
			t.Errorf("%s: no violation of %q", d.name, d.rule)
		}
	}
	// A halted chain broke these promises, so nothing that happened to the sequencers excuses them.
	if len(judge(r, Faults{SequencersOnly: true}).violations[staysBinding]) == 0 {
		t.Errorf("no violation of %q", staysBinding)
	}
}

func TestADeathExcusesOnlyWhatWasInFlight(t *testing.T) {
	sent := time.Unix(100, 0)
	held := sent.Add(2 * time.Second)
	for name, c := range map[string]struct {
		death   time.Time
		excused bool
	}{
		"before the request": {sent.Add(-time.Millisecond), false},
		"in flight":          {sent.Add(time.Second), true},
		"after the receipt":  {held.Add(time.Millisecond), false},
	} {
		trial := &trial{
			Faults:   Faults{SequencersOnly: true, Deaths: []time.Time{c.death}},
			findings: findings{tested: map[rule]int{}, violations: map[rule][]string{}},
		}
		trial.checkBinding(&story{sent: sent, held: held, receipt: new(Receipt)}, []number{0})
		excused := len(trial.violations) == 0
		if excused != c.excused {
			t.Errorf("a death %s: excused is %t", name, excused)
		}
	}
}

var oneWei = (*hexutil.Big)(big.NewInt(1))

var doctorings = []struct {
	name string
	rule rule
	edit func(r *Record)
}{
	{"a stranger signs", validReceipts, func(r *Record) { r.Network.Signers = nil }},
	{"the penalty is cut", validReceipts, func(r *Record) { forge(r, func(p, _ *Receipt) { p.Promise.Penalty = oneWei }) }},
	{"a receipt is forgotten", samePromise, func(r *Record) { find(r, askReceipt, "signature").Result = []byte("null") }},
	{"a sequence number is given again", givenOnce, func(r *Record) {
		forge(r, func(p, first *Receipt) { p.Promise.Sequence = first.Promise.Sequence })
	}},
	{"a position is given again", givenOnce, func(r *Record) {
		forge(r, func(p, first *Receipt) { p.Promise.Legs[0].Place = first.Promise.Legs[0].Place })
	}},
	{"an old leader signs", promiseOrder, func(r *Record) { forge(r, func(p, _ *Receipt) { p.Batch.Epoch = 0 }) }},
	{"a refused request lands", noTrace, func(r *Record) {
		request := find(r, askVerdict, "honored").Request
		for i, c := range r.Calls {
			if c.Request == request {
				r.Calls[i].Result, r.Calls[i].Refusal = nil, &Refusal{Code: -32003}
			}
		}
	}},
	{"the pending nonce runs ahead", pendingNonce, func(r *Record) { find(r, askNonce, "0x").Result = []byte(`"0xffff"`) }},
	{"the pending nonce is stale", pendingNonce, func(r *Record) {
		c := find(r, askVerdict, "honored")
		r.Calls = append(r.Calls, Call{Request: c.Request, Method: askNonce, Sent: c.Sent, Answered: c.Answered, Result: []byte(`"0x0"`)})
	}},
	{"service is late", shortGaps, func(r *Record) { r.Start = r.Start.Add(-4 * time.Second) }},
	{"a leg is dropped and not paid for", keptOrPaid, func(r *Record) { ownBlock(r).Own = nil }},
	{"a leg moves", onlyInPlace, func(r *Record) { ownBlock(r).Own[0].Position++ }},
	{"a sender is overcharged", onlyInPlace, func(r *Record) { r.Accounts[0].Spent = oneWei }},
	{"a breach is never judged", keptOrPaid, func(r *Record) { editBreaches(r, func(v *Verdicts) { v.Broken = nil }) }},
	{"a breach is judged twice", keptOrPaid, func(r *Record) {
		editBreaches(r, func(v *Verdicts) { v.Broken = append(v.Broken, v.Broken...) })
	}},
	{"a breach is underpaid", paidOnce, func(r *Record) { editBreaches(r, func(v *Verdicts) { v.Broken[0].Paid = oneWei }) }},
	{"a balance is wrong", paidOnce, func(r *Record) { r.Payments[0].Paid = oneWei }},
	{"a block is overbooked", capacity, func(r *Record) { r.Network.Chains[0].GasLimit = 20_000 }},
	{"a chain shows another block", oneHistory, func(r *Record) { r.Blocks[0].TxRoot[0]++ }},
	{"an oracle strays", oraclesAgree, func(r *Record) { r.Verdicts[r.Payments[0].Oracle][0].Digest[0]++ }},
	{"the bond vanishes", conserved, func(r *Record) { r.Collateral[len(r.Collateral)/2].Bond = oneWei }},
	{"no account is read", evidence, func(r *Record) { r.Accounts = nil }},
}

func find(r *Record, method, text string) *Call {
	return &r.Calls[slices.IndexFunc(r.Calls, func(c Call) bool { return c.says(method, text) })]
}

func ownBlock(r *Record) *Block {
	return &r.Blocks[slices.IndexFunc(r.Blocks, func(b Block) bool { return b.Own != nil && b.ChainID == r.Network.Chains[0].ChainID })]
}

func editBreaches(r *Record, edit func(*Verdicts)) {
	for _, list := range r.Verdicts {
		for i := range list {
			if len(list[i].Broken) > 0 {
				edit(&list[i])
			}
		}
	}
}

// forge edits every later receipt for one leg on the chain of the first receipt, and has a registered key sign it.
func forge(r *Record, edit func(receipt, first *Receipt)) {
	key, _ := crypto.GenerateKey()
	r.Network.Signers = append(r.Network.Signers, crypto.PubkeyToAddress(key.PublicKey))
	var first *Receipt
	for i, c := range r.Calls {
		p := new(Receipt)
		if !c.says(askPromise, "signature") || json.Unmarshal(c.Result, p) != nil {
			continue
		}
		if first == nil {
			first = p
		} else if len(p.Promise.Legs) == 1 && p.Promise.Legs[0].ChainID == first.Promise.Legs[0].ChainID {
			edit(p, first)
			p.Batch.Root, _ = promiseHash(p)
			p.Batch.FirstSequence, p.Proof = p.Promise.Sequence, nil
			digest, _ := r.Network.batchDigest(p)
			p.Signature, _ = crypto.Sign(digest, key)
			p.Signature[64] += 27
			r.Calls[i].Result, _ = json.Marshal(p)
		}
	}
}
