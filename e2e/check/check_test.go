package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/big"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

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

// recordFaults records clients on a real network, while the leader is killed and then a halted chain breaks promises.
// Their holders then take payouts, and spend them.
// If keys are given, the network is public, and only their accounts have ether.
func recordFaults(t *testing.T, keys ...string) *Recording {
	network := harness.Start(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) {
			g.SlotMs = 500
			g.SettlementBlockMs = 200
			g.GraceBlocks = 40
			if len(keys) > 0 {
				g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{}
				g.Testing = false
			}
			for _, key := range keys {
				g.Alloc[crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(common.FromHex(key)).PublicKey)] = genesis.Ether(10)
			}
		},
	})
	urls := func(role config.Role) (all []string) {
		for _, node := range network.Config.Of(role) {
			all = append(all, node.URL())
		}
		return all
	}
	addresses := Addresses{urls(config.Gateway), urls(config.Settlement), urls(config.Oracle), urls(config.ChainRole)}
	r, err := newRecorder(t.Context(), addresses)
	must(t, err)
	must(t, r.useKeys(t.Context(), keys))
	sending, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan *Recording, 1)
	go func() { done <- r.run(sending, 24) }()
	awaitAnswer := func(method, text string) {
		since := time.Now()
		isAwaited := func(c Call) bool { return c.Sent.After(since) && c.hasResult(method, text) }
		harness.Eventually(t, method+" answers "+text, func() (err error) {
			r.locked(func() {
				if !slices.ContainsFunc(r.recording.Calls, isAwaited) {
					err = context.DeadlineExceeded
				}
			})
			return err
		})
	}
	steps := []struct{ do, target, verdict string }{{"kill", "leader", "honored"}, {"pause", "quay", "broken"}}
	if len(keys) > 0 { // A public network has no switches for faults, so the test pauses the chain's process.
		steps = nil
		nodes := network.Nodes()
		quay := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == "quay" })]
		awaitAnswer(methodReceipt, "signature")
		awaitAnswer(methodVerdict, "honored")
		must(t, syscall.Kill(quay.PID, syscall.SIGSTOP))
		awaitAnswer(methodVerdict, "broken")
		must(t, syscall.Kill(quay.PID, syscall.SIGCONT))
	}
	for _, step := range steps {
		awaitAnswer(methodReceipt, "signature")
		_, undo, err := network.Inject(t.Context(), devnet.Fault{Do: step.do, Target: step.target})
		must(t, err)
		awaitAnswer(methodVerdict, step.verdict)
		must(t, undo(t.Context()))
	}
	awaitAnswer(methodNonce, "0x")
	awaitAnswer(methodLookup, "stage")
	awaitAnswer(methodOpen, "signature")
	harness.Eventually(t, "a payout is spent once it is final", func() (err error) {
		r.locked(func() {
			if !slices.ContainsFunc(r.recording.Spends, r.recording.isFinalAndPromised) {
				err = context.DeadlineExceeded
			}
		})
		return err
	})
	stop()
	return <-done
}

// hasResult reports whether the call has the given method, and a result that contains the text.
func (c *Call) hasResult(method, text string) bool {
	return c.Method == method && bytes.Contains(c.Result, []byte(text))
}

func TestAnHonestRecordPassesAndADoctoredOneDoesNot(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "record.json.gz")
	must(t, recordFaults(t).save(path))
	r, err := loadRecording(path)
	must(t, err)
	f := judgeRecording(r, Faults{})
	t.Log(f)
	if len(f.violations) > 0 {
		t.Fatal("the network broke its guarantees")
	}
	expectViolations(t, r, doctorings)
	expectViolations(t, withFewCalls(r), extendedDoctorings)
	// A halted chain broke these promises, so nothing that happened to the sequencers excuses them.
	if len(judgeRecording(r, Faults{SequencersOnly: true}).violations[survivesSequencerFaults]) == 0 {
		t.Errorf("no violation of %q", survivesSequencerFaults)
	}
}

func TestAPublicNetworkKeepsItsGuarantees(t *testing.T) {
	t.Parallel()
	var keys []string
	for range 12 {
		keys = append(keys, hexutil.Encode(crypto.FromECDSA(newKey())))
	}
	r := recordFaults(t, keys...)
	if f := judgeRecording(r, Faults{}); len(f.violations) > 0 {
		t.Fatal(f)
	}
	expectViolations(t, r, featureDoctorings)
}

// expectViolations checks that each edit of a recording violates a rule which the recording itself keeps.
func expectViolations(t *testing.T, honest *Recording, edits []doctoring) {
	before := judgeRecording(honest, Faults{}).violations
	text, err := json.Marshal(honest)
	must(t, err)
	var judges sync.WaitGroup
	for _, d := range edits {
		r := new(Recording)
		must(t, json.Unmarshal(text, r))
		d.edit(r)
		judges.Go(func() {
			if after := judgeRecording(r, Faults{}).violations; len(before[d.rule]) > 0 || len(after[d.rule]) == 0 {
				t.Errorf("%s: %q has %d violations, and had %q", d.name, d.rule, len(after[d.rule]), before[d.rule])
			}
		})
	}
	judges.Wait()
}

func TestAShortDeathExcusesNothing(t *testing.T) {
	death := time.Unix(100, 0)
	last := &requestHistory{sent: death.Add(-time.Millisecond), received: death, receipt: new(Receipt)}
	for outage, isExcused := range map[time.Duration]bool{2 * time.Second: false, 24 * time.Second: false, 26 * time.Second: true} {
		j := &judge{
			Recording: &Recording{Network: Network{GraceBlocks: 30, SettlementBlockMs: 1000}},
			Faults:    Faults{SequencersOnly: true, Deaths: []time.Time{death}},
			findings:  newFindings(),
			promised:  []*requestHistory{last, {sent: death.Add(outage), received: death.Add(outage)}},
		}
		if j.checkSequencerFaults(last, []number{0}); (len(j.violations) == 0) != isExcused {
			t.Errorf("after an outage of %v, the violations are %q", outage, j.violations)
		}
	}
}

func TestADeathExcusesOnlyWhatWasInFlight(t *testing.T) {
	sent := time.Unix(100, 0)
	received := sent.Add(2 * time.Second)
	for name, c := range map[string]struct {
		death, delivered time.Time
		excused          bool
	}{
		"before the request":     {sent.Add(-time.Millisecond), received, false},
		"in flight":              {sent.Add(time.Second), received, true},
		"after the delivery":     {received.Add(time.Millisecond), received, false},
		"just after the receipt": {received.Add(time.Millisecond), time.Time{}, true},
		"well after the receipt": {received.Add(deliveryTime), time.Time{}, false},
	} {
		j := &judge{
			Recording: new(Recording),
			Faults:    Faults{SequencersOnly: true, Deaths: []time.Time{c.death}},
			findings:  newFindings(),
		}
		j.checkSequencerFaults(&requestHistory{sent: sent, received: received, delivered: c.delivered, receipt: new(Receipt)}, []number{0})
		excused := len(j.violations) == 0
		if excused != c.excused {
			t.Errorf("a death %s: excused is %t", name, excused)
		}
	}
}

var oneWei = (*hexutil.Big)(big.NewInt(1))

// A doctoring is an edit of an honest recording, with a rule that the edited recording must violate.
type doctoring struct {
	name string
	rule rule
	edit func(r *Recording)
}

var doctorings = []doctoring{
	{"an unknown key signs", validReceipts, func(r *Recording) { r.Network.Signers = nil }},
	{"the penalty is too small", validReceipts, func(r *Recording) {
		forge(r, func(p, _ *Receipt) { p.Promise.Penalty = oneWei })
	}},
	{"a bound request is admitted on other terms", staysBound, func(r *Recording) {
		for i := range r.Requests {
			r.Requests[i].Penalty *= 2
		}
	}},
	{"a receipt is forgotten", samePromise, func(r *Recording) {
		find(r, methodReceipt, "signature").Result = []byte("null")
	}},
	{"a sequence number is given again", givenOnce, func(r *Recording) {
		forge(r, func(p, first *Receipt) { p.Promise.Sequence = first.Promise.Sequence })
	}},
	{"a position is given again", givenOnce, func(r *Recording) {
		forge(r, func(p, first *Receipt) { p.Promise.Legs[0].Location = first.Promise.Legs[0].Location })
	}},
	{"an old leader signs", promiseOrder, func(r *Recording) { forge(r, func(p, _ *Receipt) { p.Batch.Epoch = 0 }) }},
	{"a refused request is included", noTrace, func(r *Recording) {
		request := find(r, methodVerdict, "honored").Request
		for i, c := range r.Calls {
			if c.Request == request {
				r.Calls[i].Result = nil
				r.Calls[i].Refusal = &Refusal{Code: -32003}
			}
		}
	}},
	{"the pending nonce runs ahead", pendingNonce, func(r *Recording) {
		find(r, methodNonce, "0x").Result = []byte(`"0xffff"`)
	}},
	{"the pending nonce is stale", pendingNonce, func(r *Recording) {
		c := find(r, methodVerdict, "honored")
		r.Calls = append(r.Calls, Call{
			Request: c.Request, Method: methodNonce, Sent: c.Sent, Answered: c.Answered, Result: []byte(`"0x0"`),
		})
	}},
	{"an unused nonce is said to be taken", pendingNonce, func(r *Recording) {
		s := newSender(&recorder{own: map[common.Hash]bool{}}, newKey(), 0, nil)
		refusal := refusalFor("nonce_too_low")
		refusal.Data.ChainID, refusal.Data.ExpectedNonce = r.Network.Chains[0].ChainID, new(number(1))
		r.Calls = append(r.Calls, Call{Request: len(r.Requests), Method: methodPromise, Sent: r.Start, Answered: r.End, Refusal: refusal})
		r.Requests = append(r.Requests, s.compose(Request{}, r.Network.Chains[:1]).Request)
	}},
	{"a calm network names no nonce", pendingNonce, func(r *Recording) {
		s, calm := newSender(&recorder{own: map[common.Hash]bool{}}, newKey(), 0, nil), r.Start.Add(-time.Minute)
		r.Calls = append(r.Calls, Call{Request: len(r.Requests), Method: methodPromise, Sent: calm, Answered: calm, Refusal: refusalFor("nonce_too_low")})
		r.Requests = append(r.Requests, s.compose(Request{}, r.Network.Chains[:1]).Request)
	}},
	{"an old paid request has expired", samePromise, func(r *Recording) {
		late := r.End.Add(archiveAge)
		r.Calls = append(r.Calls, Call{
			Request: find(r, methodVerdict, "honored").Request, Method: methodPromise, Sent: late, Answered: late, Refusal: refusalFor("expired"),
		})
	}},
	{"a bundle has another hash", validReceipts, func(r *Recording) { find(r, methodPromise, "signature").BundleHash = &common.Hash{1} }},
	{"service is late", shortGaps, func(r *Recording) { r.Start = r.Start.Add(-4 * time.Second) }},
	{"a leg is dropped and not paid for", rightVerdicts, func(r *Recording) { ownBlock(r).Own = nil }},
	{"a leg moves", includedAsPromised, func(r *Recording) { ownBlock(r).Own[0].Position++ }},
	{"a sender is overcharged", includedAsPromised, func(r *Recording) { r.Accounts[0].Spent = oneWei.ToInt() }},
	{"a broken promise is never judged", rightVerdicts, func(r *Recording) {
		editBrokenPromises(r, func(v *BlockVerdicts) { v.Broken = nil })
	}},
	{"a broken promise is judged twice", rightVerdicts, func(r *Recording) {
		editBrokenPromises(r, func(v *BlockVerdicts) { v.Broken = append(v.Broken, v.Broken...) })
	}},
	{"a broken promise is underpaid", paidOnce, func(r *Recording) {
		editBrokenPromises(r, func(v *BlockVerdicts) { v.Broken[0].Paid = oneWei })
	}},
	{"a balance is wrong", paidOnce, func(r *Recording) { r.Payments[0].Paid = oneWei }},
	{"a block is overbooked", capacity, func(r *Recording) { r.Network.Chains[0].GasLimit = 20_000 }},
	{"a chain shows another block", oneHistory, func(r *Recording) { r.Blocks[0].TxRoot[0]++ }},
	{"an oracle has another digest", oraclesAgree, func(r *Recording) {
		r.Verdicts[r.Payments[0].Oracle][0].Digest[0]++
	}},
	{"the bond vanishes", conserved, func(r *Recording) { r.Collateral[len(r.Collateral)/2].Bond = oneWei }},
	{"no account is read", completeRecording, func(r *Recording) { r.Accounts = nil }},
}

// find returns the first call that has the given method, and a result that contains the text.
func find(r *Recording, method, text string) *Call {
	return &r.Calls[slices.IndexFunc(r.Calls, func(c Call) bool { return c.hasResult(method, text) })]
}

// ownBlock returns the first block of the first chain that includes one of the clients' transactions.
func ownBlock(r *Recording) *Block {
	chainID := r.Network.Chains[0].ChainID
	return &r.Blocks[slices.IndexFunc(r.Blocks, func(b Block) bool { return b.Own != nil && b.ChainID == chainID })]
}

// editBrokenPromises edits the verdicts of every block that lists a broken promise, at every oracle.
func editBrokenPromises(r *Recording, edit func(*BlockVerdicts)) {
	for _, list := range r.Verdicts {
		for i := range list {
			if len(list[i].Broken) > 0 {
				edit(&list[i])
			}
		}
	}
}

// forge edits every receipt after the first that has a single leg, on the chain of the first receipt's first leg. It
// signs each edited receipt with a key that it adds to the network's signers, so that the signature still verifies.
func forge(r *Recording, edit func(receipt, first *Receipt)) {
	key, _ := crypto.GenerateKey()
	r.Network.Signers = append(r.Network.Signers, crypto.PubkeyToAddress(key.PublicKey))
	var first *Receipt
	for i, c := range r.Calls {
		p := new(Receipt)
		if err := json.Unmarshal(c.Result, p); err != nil || !c.hasResult(methodPromise, "signature") {
			continue
		}
		if first == nil {
			first = p
		} else if len(p.Promise.Legs) == 1 && p.Promise.Legs[0].ChainID == first.Promise.Legs[0].ChainID {
			edit(p, first)
			p.Batch.Root, _ = promiseHash(p)
			p.Batch.FirstSequence = p.Promise.Sequence
			p.Proof = nil
			digest, _ := r.Network.batchDigest(p)
			p.Signature, _ = crypto.Sign(digest, key)
			p.Signature[crypto.RecoveryIDOffset] += signatureVBase
			r.Calls[i].Result, _ = json.Marshal(p)
		}
	}
}

func TestASenderLeavesAGapOnOneChain(t *testing.T) {
	s := newSender(&recorder{own: map[common.Hash]bool{}}, newKey(), 0, nil)
	var nonces []uint64
	for _, raw := range s.signBehindAGap([]Chain{{ChainID: 1}, {ChainID: 2}}).Txs {
		var tx types.Transaction
		must(t, tx.UnmarshalBinary(raw))
		nonces = append(nonces, tx.Nonce())
	}
	if slices.Sort(nonces); !slices.Equal(nonces, []uint64{0, 3}) || s.nonces[1]+s.nonces[2] != 0 {
		t.Errorf("the legs have the nonces %v, and the sender's next are %v", nonces, s.nonces)
	}
}
