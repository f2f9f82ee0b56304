package ethtx_test

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

const baseFee = 100

var key = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("ethtx")))

func sign(chainID *big.Int, data types.TxData) []byte {
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(chainID), data).MarshalBinary()
	return raw
}

// signed draws a signed transaction of any kind, which need not pass Check.
var signed = rapid.Custom(func(t *rapid.T) []byte {
	amount := func(name string) *big.Int {
		return new(big.Int).SetBytes(rapid.SliceOfN(rapid.Byte(), 0, 32).Draw(t, name))
	}
	chainID := big.NewInt(rapid.Int64Range(1, 1<<53).Draw(t, "chain"))
	nonce := rapid.Uint64().Draw(t, "nonce")
	gas := rapid.Uint64Range(20_000, 200_000).Draw(t, "gas")
	to := rapid.Make[*common.Address]().Draw(t, "to")
	value := amount("value")
	price := amount("price")
	data := slices.Repeat(
		rapid.SliceOf(rapid.Byte()).Draw(t, "data"), rapid.SampledFrom([]int{1, 1, 30, 1000}).Draw(t, "repeats"),
	)
	data = data[:min(len(data), 100_000)]
	list := rapid.Make[types.AccessList]().Draw(t, "access list")
	return sign(chainID, rapid.SampledFrom([]types.TxData{
		&types.LegacyTx{Nonce: nonce, GasPrice: price, Gas: gas, To: to, Value: value, Data: data},
		&types.AccessListTx{
			ChainID: chainID, Nonce: nonce, GasPrice: price, Gas: gas, To: to, Value: value, Data: data,
			AccessList: list,
		},
		&types.DynamicFeeTx{
			ChainID: chainID, Nonce: nonce, GasTipCap: amount("tip"), GasFeeCap: price, Gas: gas, To: to, Value: value,
			Data: data, AccessList: list,
		},
	}).Draw(t, "kind"))
})

// reference decodes raw with go-ethereum. It also refuses the transactions that go-ethereum accepts and Keelhaul does
// not.
func reference(raw []byte) (tx *types.Transaction, from common.Address, ok bool) {
	tx = new(types.Transaction)
	decoded := len(raw) <= ethtx.MaxBytes && tx.UnmarshalBinary(raw) == nil
	if !decoded || tx.Type() > types.DynamicFeeTxType || !tx.Protected() {
		return nil, from, false
	}
	v, _, _ := tx.RawSignatureValues()
	validChain := v.IsUint64() && tx.ChainId().IsUint64() && tx.ChainId().Sign() != 0
	if !validChain || max(tx.Value().BitLen(), tx.GasFeeCap().BitLen(), tx.GasTipCap().BitLen()) > 256 {
		return nil, from, false
	}
	from, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
	return tx, from, err == nil
}

// referenceCheck restates the rules of Tx.Check with the numbers from the EIPs.
func referenceCheck(tx *types.Transaction) bool {
	gas := 21_000 + 2400*len(tx.AccessList()) + 1900*tx.AccessList().StorageKeys()
	floor := 21_000
	for _, b := range tx.Data() {
		if b == 0 {
			gas, floor = gas+4, floor+10
		} else {
			gas, floor = gas+16, floor+40
		}
	}
	affordsBaseFee := tx.GasFeeCapIntCmp(big.NewInt(baseFee)) >= 0 && tx.GasTipCapIntCmp(tx.GasFeeCap()) <= 0
	return tx.To() != nil && tx.Gas() >= uint64(max(gas, floor)) && tx.Gas() <= 1<<24 && affordsBaseFee
}

// compare reports how this package's reading of raw differs from go-ethereum's.
func compare(raw []byte) error {
	tx, err := ethtx.Decode(raw)
	want, from, ok := reference(raw)
	if !ok { // Check looks inside the access list, and no genesis has chain 0.
		if err == nil && tx.Check(baseFee) == nil && tx.ChainID != 0 {
			return errors.New("go-ethereum refuses it")
		}
		return nil
	}
	if err != nil {
		return fmt.Errorf("go-ethereum takes it: %w", err)
	}
	var to common.Address
	if want.To() != nil {
		to = *want.To()
	}
	got := fmt.Sprint(
		tx.Hash, tx.From, tx.ChainID, tx.Nonce, tx.Gas, tx.TipCap.ToBig(), tx.FeeCap.ToBig(), tx.Value.ToBig(), tx.To,
		tx.Creation, tx.Check(baseFee) == nil,
	)
	wanted := fmt.Sprint(
		want.Hash(), from, want.ChainId(), want.Nonce(), want.Gas(), want.GasTipCap(), want.GasFeeCap(), want.Value(),
		to, want.To() == nil, referenceCheck(want),
	)
	if got != wanted {
		return fmt.Errorf("read\n%s, want\n%s", got, wanted)
	}
	price := slices.MinFunc(
		[]*big.Int{want.GasFeeCap(), new(big.Int).Add(want.GasTipCap(), big.NewInt(baseFee))}, (*big.Int).Cmp,
	)
	wantFee := new(big.Int).Mul(price, new(big.Int).SetUint64(want.Gas()))
	wantDebit := new(big.Int).Add(wantFee, want.Value())
	fee, debit := tx.Cost(baseFee)
	exact := fee.ToBig().Cmp(wantFee) == 0 && debit.ToBig().Cmp(wantDebit) == 0
	if saturated := debit.BitLen() > 160 && max(price.BitLen(), wantDebit.BitLen()) > 160; !exact && !saturated {
		return fmt.Errorf("it costs %v and %v, want %v and %v", &fee, &debit, wantFee, wantDebit)
	}
	maxCost := tx.MaxCost()
	saturated := maxCost.BitLen() > 160 && want.Cost().BitLen() > 160
	if maxCost.ToBig().Cmp(want.Cost()) != 0 && !saturated {
		return fmt.Errorf("its sender needs %v, want %v", &maxCost, want.Cost())
	}
	return nil
}

func TestAgreesWithGoEthereum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		raw := signed.Draw(t, "tx")
		tx, err := ethtx.Decode(raw)
		if len(raw) <= ethtx.MaxBytes && (err != nil || tx.From != crypto.PubkeyToAddress(key.PublicKey)) {
			t.Fatalf("the sender is %v: %v", tx.From, err)
		}
		variants := [][]byte{raw, raw[:len(raw)-1], append(slices.Clone(raw), 0)}
		for range 20 {
			changed := slices.Clone(raw)
			changed[rapid.IntRange(0, len(raw)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
			variants = append(variants, changed)
		}
		for _, variant := range variants {
			if err := compare(variant); err != nil {
				t.Fatalf("%x: %v", variant, err)
			}
		}
	})
}

func FuzzAgreesWithGoEthereum(f *testing.F) {
	for seed := range 20 {
		if raw := signed.Example(seed); len(raw) < 1000 {
			f.Add(raw)
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		fuzztest.LimitAllocations(t, raw, func() {
			if err := compare(raw); err != nil {
				t.Fatal(err)
			}
		})
	})
}

// Half of the transactions have a changed byte near the end. That gives another sender, no sender, or a signature out
// of range.
func TestRecoverAllAgreesWithGoEthereum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var txs []*ethtx.Tx
		for range rapid.OneOf(rapid.IntRange(0, 20), rapid.IntRange(60, 70)).Draw(t, "count") {
			raw, tx := signed.Draw(t, "tx"), new(ethtx.Tx)
			if rapid.Bool().Draw(t, "changed") {
				raw[len(raw)-rapid.SampledFrom([]int{1, 32, 40, 41}).Draw(t, "back")] ^= 0x80
			}
			if tx.Parse(raw) == nil {
				txs = append(txs, tx)
			}
		}
		errs := slices.Repeat([]error{errors.New("left from an earlier use")}, len(txs))
		ethtx.RecoverAll(txs, errs)
		for i, tx := range txs {
			want, from, ok := reference(tx.Raw)
			agrees := errors.Is(errs[i], refusal.BadSignature)
			if ok {
				agrees = errs[i] == nil && tx.From == from && tx.Hash == want.Hash()
			}
			if !agrees {
				t.Fatalf("%x: got %v from %v, %v; want it from %v, %t", tx.Raw, tx.Hash, tx.From, errs[i], from, ok)
			}
		}
	})
}

// A signature's twin, with s negated, recovers the same sender under another hash.
func TestHighSIsRefused(t *testing.T) {
	var tx types.Transaction
	if err := tx.UnmarshalBinary(typical()); err != nil {
		t.Fatal(err)
	}
	v, r, s := tx.RawSignatureValues()
	twin := slices.Concat(
		common.BigToHash(r).Bytes(), common.BigToHash(new(big.Int).Sub(crypto.S256().Params().N, s)).Bytes(),
		[]byte{byte(v.Bit(0) ^ 1)},
	)
	changed, _ := tx.WithSignature(types.LatestSignerForChainID(tx.ChainId()), twin)
	raw, _ := changed.MarshalBinary()
	if _, err := ethtx.Decode(raw); !errors.Is(err, refusal.BadSignature) {
		t.Fatal(err)
	}
}

func typical() []byte {
	chainID, gwei := big.NewInt(0x4273b9), big.NewInt(1e9)
	return sign(chainID, &types.DynamicFeeTx{
		ChainID: chainID, Nonce: 7, GasTipCap: gwei, GasFeeCap: gwei, Gas: 120_000, To: &common.Address{1},
		Value: gwei, Data: slices.Repeat([]byte{1}, 330),
	})
}

func BenchmarkRecoverAll(b *testing.B) {
	for _, size := range []int{1, 8, 64} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			tx, _ := ethtx.Decode(typical())
			txs := slices.Repeat([]*ethtx.Tx{&tx}, size)
			errs := make([]error, size)
			b.ReportAllocs()
			for b.Loop() {
				ethtx.RecoverAll(txs, errs)
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	raw := typical()
	signer := types.LatestSignerForChainID(big.NewInt(0x4273b9))
	var ours ethtx.Tx
	var theirs types.Transaction
	for _, c := range []struct {
		name string
		read func() error
	}{
		{"parse/ethtx", func() error { return ours.Parse(raw) }},
		{"parse/go-ethereum", func() error { return theirs.UnmarshalBinary(raw) }},
		{"recover/ethtx", func() error { return errors.Join(ours.Parse(raw), ours.Recover()) }},
		{"recover/go-ethereum", func() error {
			var tx types.Transaction // a new one, because it caches its hash and sender
			if err := tx.UnmarshalBinary(raw); err != nil {
				return err
			}
			tx.Hash()
			_, err := signer.Sender(&tx)
			return err
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := c.read(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestATransactionWithABlobIsRefusedForItsType(t *testing.T) {
	raw := append([]byte{types.BlobTxType}, make([]byte, ethtx.MaxBytes)...)
	if _, err := ethtx.Decode(raw); !errors.Is(err, refusal.Malformed) {
		t.Errorf("got %v", err)
	}
}

// BenchmarkRecoverInParallel has a bundle of 16 very large transactions, with their hints.
func BenchmarkRecoverInParallel(b *testing.B) {
	raw := txtest.Raw(txtest.Transfer(1, 0, func(tx *types.DynamicFeeTx) { tx.Data = make([]byte, 128_000) }))
	txs, errs := make([]*ethtx.Tx, 16), make([]error, 16)
	for i := range txs {
		tx, _ := ethtx.Decode(raw)
		txs[i], tx.Hint = &tx, new(ethtx.Hint)
	}
	ethtx.RecoverAll(txs, errs)
	for b.Loop() {
		ethtx.RecoverInParallel(txs, errs)
	}
}
