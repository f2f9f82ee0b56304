package wallet

import (
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// A mutant is a receipt in which one thing was changed.
type mutant struct {
	Name    string          `json:"name"`
	Receipt json.RawMessage `json:"receipt"`
	// Claimable says whether settlement's rules accept a claim of the receipt.
	Claimable bool `json:"claimable"`
}

// mutatedReceipts checks that package promise, the TypeScript client and the Solidity library accept exactly the
// receipts that settlement accepts (G7, G37).
func mutatedReceipts(t *testing.T, _ *harness.Network) {
	game := rulestest.SmallGame(t)
	domain, signers := game.Config.Domain(), game.SignerAddresses()
	mutants := signedMutants(game)
	mutants = append(mutants, respelledMutants(mutants[0].Receipt)...)
	claimable := 0
	for i := range mutants {
		m := &mutants[i]
		var receipt promise.Receipt
		if json.Unmarshal(m.Receipt, &receipt) != nil {
			continue // Settlement reads a claim with this decoder too.
		}
		claim, err := record.DecodeAction((&record.Action{Claim: &receipt}).Encode())
		if err == nil {
			_, err = game.Check(claim, game.Store)
		}
		m.Claimable = err == nil
		if m.Claimable {
			claimable++
		}
		if verified := receipt.Verify(domain, signers); (verified == nil) != m.Claimable {
			t.Errorf("%s: settlement says %v, and package promise says %v", m.Name, err, verified)
		}
	}
	if !mutants[0].Claimable || claimable > len(mutants)/2 {
		t.Fatalf("%d of %d receipts can be claimed", claimable, len(mutants))
	}
	text, err := json.Marshal(map[string]any{"domain": domain, "signers": signers, "mutants": mutants})
	must(t, err)
	path := filepath.Join(t.TempDir(), "mutants.json")
	must(t, os.WriteFile(path, text, 0o600))
	run(t, "env", "MUTANTS="+path, "node", "--test", "contracts/test/mutants.test.js")
}

// signedMutants returns receipts at and beyond each limit, as a dishonest operator could sign them. The first is plain.
func signedMutants(game *rulestest.Game) (mutants []mutant) {
	type change func(*promise.Receipt)
	unchanged := func(*promise.Receipt) {}
	add := func(name string, key *ecdsa.PrivateKey, beforeSigning, afterSigning change) {
		r := &promise.Receipt{
			Promise: *game.Promise(0xabc, 10, game.Leg(rulestest.Quay, 10, 11, 0xab)),
			Batch:   promise.Batch{Epoch: 1, FirstSequence: 1, Count: 2},
			Proof:   []common.Hash{{0xff}},
		}
		beforeSigning(r)
		r.Batch.Root = promise.ProcessProof(r.Promise.Hash(), r.Proof)
		var err error
		r.Signature, err = game.Config.Domain().Sign(r.Batch, key)
		rulestest.Must(game.T, err)
		afterSigning(r)
		mutants = append(mutants, mutant{Name: name, Receipt: r.AppendJSON(nil)})
	}
	signed := func(name string, c change) { add(name, rulestest.SignerKey, c, unchanged) }
	tampered := func(name string, c change) { add(name, rulestest.SignerKey, unchanged, c) }

	signed("plain", unchanged)
	add("another signer", rulestest.StandbyKey, unchanged, unchanged)
	add("an unlisted signer", rulestest.UnlistedKey, unchanged, unchanged)
	for _, n := range []int{0, 1, 16, 17, 32, 33} {
		signed(fmt.Sprint(n, " legs"), func(r *promise.Receipt) { r.Promise.Legs = slices.Repeat(r.Promise.Legs, n) })
		signed(fmt.Sprint(n, " proof hashes"), func(r *promise.Receipt) { r.Proof = slices.Repeat(r.Proof, n) })
	}
	for _, n := range []uint64{0, 2, 3, math.MaxUint32, 1 << 63, math.MaxUint64} {
		for name, c := range map[string]change{
			"sequence":       func(r *promise.Receipt) { r.Promise.Sequence = promise.Sequence(n) },
			"first sequence": func(r *promise.Receipt) { r.Batch.FirstSequence = promise.Sequence(n) },
			"both sequences": func(r *promise.Receipt) {
				r.Promise.Sequence, r.Batch.FirstSequence = promise.Sequence(n), promise.Sequence(n)
			},
			"count":    func(r *promise.Receipt) { r.Batch.Count = uint32(n) },
			"epoch":    func(r *promise.Receipt) { r.Batch.Epoch = promise.Epoch(n) },
			"deadline": func(r *promise.Receipt) { r.Promise.Deadline = n },
			"chain":    func(r *promise.Receipt) { r.Promise.Legs[0].ChainID = n },
			"block":    func(r *promise.Receipt) { r.Promise.Legs[0].BlockNumber = promise.BlockNumber(n) },
			"position": func(r *promise.Receipt) { r.Promise.Legs[0].Position = promise.Position(n) },
		} {
			signed(fmt.Sprint(name, " ", n), c)
			tampered(fmt.Sprint(name, " ", n, " after signing"), c)
		}
	}
	signed("the largest penalty", func(r *promise.Receipt) { r.Promise.Penalty.SetAllOne() })
	signed("no beneficiary", func(r *promise.Receipt) { r.Promise.Beneficiary = common.Address{} })
	signed("a leaf that is its own sibling", func(r *promise.Receipt) { r.Proof[0] = r.Promise.Hash() })
	for _, v := range []byte{0, 1, 27, 28, 29, 37} {
		tampered(fmt.Sprint("v ", v), func(r *promise.Receipt) { r.Signature[64] = v })
	}
	tampered("r 0", func(r *promise.Receipt) { clear(r.Signature[:32]) })
	tampered("s 0", func(r *promise.Receipt) { clear(r.Signature[32:64]) })
	tampered("a high s", func(r *promise.Receipt) {
		s := new(big.Int).SetBytes(r.Signature[32:64])
		s.Sub(crypto.S256().Params().N, s).FillBytes(r.Signature[32:64])
		r.Signature[64] = 27 + 28 - r.Signature[64]
	})
	return mutants
}

// respelledMutants returns a receipt with each of its values in turn written in each of several other ways.
func respelledMutants(receipt []byte) (mutants []mutant) {
	for _, at := range regexp.MustCompile(`"0x([0-9a-f]*)"`).FindAllSubmatchIndex(receipt, -1) {
		digits := string(receipt[at[2]:at[3]])
		spellings := []string{
			`"0X%s"`, `"0x0%s"`, `"0x00%s"`, `"0x%s0"`, `"%s"`, `" 0x%s"`, `"0x%s\n"`, `"-0x%s"`, `["0x%s"]`,
			`"0x10000000000000000%s"`, `"\u0030x%s"`,
		}
		for i, format := range spellings {
			spellings[i] = fmt.Sprintf(format, digits)
		}
		half := len(digits) / 2
		spellings = append(spellings, `"0x`+strings.ToUpper(digits[:half])+digits[half:]+`"`,
			`"0x`+strings.ToUpper(digits)+`"`, `"0x"`, `""`, `null`, `1`, `true`)
		for _, spelling := range spellings {
			mutants = append(mutants, mutant{
				Name:    fmt.Sprintf("%s at byte %d", spelling, at[0]),
				Receipt: slices.Concat(receipt[:at[0]], []byte(spelling), receipt[at[1]:]),
			})
		}
	}
	return mutants
}
