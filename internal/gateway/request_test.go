package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

var (
	defaults = genesis.Default(time.Now())
	ferrow   = defaults.Chains[0].ChainID
	quay     = defaults.Chains[3].ChainID
)

// quoted returns the transaction as a JSON string of 0x-hex.
func quoted(tx *types.Transaction) string { return fmt.Sprintf(`"%#x"`, txtest.Raw(tx)) }

// bundle returns the parameters of a keelhaul_promise call for the quoted transactions.
func bundle(txs ...string) string { return `[{"txs":[` + strings.Join(txs, ",") + `]}]` }

// withOption returns the parameters of a keelhaul_promise call with one valid transaction and the given JSON member.
func withOption(option string) string {
	return `[{"txs":[` + quoted(txtest.Transfer(ferrow, 0)) + `],` + option + `}]`
}

// read decodes the parameters of a keelhaul_promise call and recovers the senders, as a gateway does.
func read(params string) (r protocol.Request, err error) {
	if err = readPromiseRequest(defaults, fastjson.MustParse(params).GetArray(), &r, new([]byte)); err != nil {
		return r, err
	}
	txs, errs := make([]*ethtx.Tx, len(r.Txs)), make([]error, len(r.Txs))
	for i := range txs {
		txs[i] = &r.Txs[i]
	}
	ethtx.RecoverAll(txs, errs)
	return r, cmp.Or(errs...)
}

func TestEveryDocumentedBadRequest(t *testing.T) {
	changed := func(change func(*types.DynamicFeeTx)) string { return quoted(txtest.Transfer(ferrow, 0, change)) }
	good := changed(func(*types.DynamicFeeTx) {})
	unsigned := quoted(types.NewTx(&types.DynamicFeeTx{ChainID: new(big.Int).SetUint64(ferrow),
		To: new(common.Address), Gas: 60_000, GasFeeCap: big.NewInt(1e9)}))
	key, _ := crypto.GenerateKey()
	unprotected := quoted(types.MustSignNewTx(key, types.HomesteadSigner{},
		&types.LegacyTx{Gas: 60_000, GasPrice: big.NewInt(1e9)}))
	for reason, all := range map[refusal.Reason][]string{
		refusal.None: {
			bundle(slices.Repeat([]string{good}, 16)...), withOption(`"salt":null`),
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 1<<24, make([]byte, ethtx.MaxBytes-200) })),
			bundle(changed(func(tx *types.DynamicFeeTx) {
				tx.GasFeeCap = big.NewInt(1e8)
				tx.GasTipCap = new(big.Int)
			})),
		},
		refusal.Malformed: {
			`[]`, `[null]`, `[[]]`, `[{}]`, `[{},{}]`, `[{"txs":` + good + `}]`, bundle(), bundle(`7`),
			bundle(`""`), bundle(`"0x"`), bundle(`"0xzz"`),
			bundle(`"` + good[3:]), bundle(good[:len(good)-2] + `"`), bundle(good[:len(good)-3] + `"`),
			bundle(good, good[:len(good)-1]+`00"`),
			bundle(`"0x03` + good[5:]), bundle(`"0x04` + good[5:]),
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(2e9) })),
			withOption(`"maxBlocksAhead":"0x0"`), withOption(`"maxBlocksAhead":0`),
			withOption(`"maxBlocksAhead":-1`), withOption(`"maxBlocksAhead":1.5`),
			withOption(`"maxBlocksAhead":"3"`), withOption(`"minPenalty":true`), withOption(`"minPenalty":"0x"`),
			withOption(`"minPenalti":"0x1"`),
			withOption(`"salt":"0x01"`), withOption(`"salt":"0x` + strings.Repeat("00", 33) + `"`),
		},
		refusal.BadSignature: {bundle(unsigned), bundle(good, unsigned)},
		// The second case shows that the cheap rules are applied before any signature is checked.
		refusal.UnknownChain: {bundle(unprotected), bundle(unsigned, quoted(txtest.Transfer(1, 0)))},
		refusal.Unsupported: {bundle(changed(func(tx *types.DynamicFeeTx) {
			tx.To, tx.Gas, tx.Data = nil, 1<<24, make([]byte, 49_152)
		}))},
		refusal.TooLarge: {
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = nil, 1<<24, make([]byte, 49_153) })),
			bundle(slices.Repeat([]string{good}, 17)...),
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.Gas = 1<<24 + 1 })),
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 1<<24, make([]byte, ethtx.MaxBytes) })),
		},
		refusal.FeeTooLow: {bundle(changed(func(tx *types.DynamicFeeTx) {
			tx.GasFeeCap = big.NewInt(1e8 - 1)
			tx.GasTipCap = new(big.Int)
		}))},
		refusal.GasTooLow: {
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.Gas = 20_999 })),
			bundle(changed(func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 21_015, []byte{1} })),
		},
	} {
		for i, params := range all {
			_, err := read(params)
			if got, _ := errors.AsType[refusal.Reason](err); got != reason || (err == nil) != (reason == refusal.None) {
				t.Errorf("%s %d: %.100s got %v", reason.String(), i, params, err)
			}
		}
	}
}

func TestOptions(t *testing.T) {
	for option, want := range map[string]uint64{
		`null`:                  3,
		`"0x1"`:                 1,
		`2`:                     2,
		`"0x9"`:                 genesis.MaxBlocksAhead,
		`"0x10000000000000001"`: genesis.MaxBlocksAhead,
	} {
		if r, err := read(withOption(`"maxBlocksAhead":` + option)); err != nil || r.MaxBlocksAhead != want {
			t.Errorf("maxBlocksAhead %s is read as %d: %v", option, r.MaxBlocksAhead, err)
		}
	}
	salt := common.Hash{1, 31: 2}
	r, err := read(withOption(fmt.Sprintf(`"minPenalty":"0x10","salt":"%s"`, salt)))
	if err != nil || r.MinPenalty.Uint64() != 16 || r.Salt != salt || r.Txs[0].From != txtest.Sender {
		t.Errorf("read %+v: %v", r, err)
	}
}

// FuzzTheLeaderCanReadWhatIsForwarded matters because a request that the leader could not read would hold up every
// other request in its frame.
func FuzzTheLeaderCanReadWhatIsForwarded(f *testing.F) {
	f.Add(withOption(`"maxBlocksAhead":"0x2","minPenalty":7,"salt":null`))
	f.Add(bundle(quoted(txtest.Transfer(ferrow, 0)), quoted(txtest.Transfer(quay, 1))))
	f.Fuzz(func(t *testing.T, params string) {
		if _, err := fastjson.Parse(params); err != nil {
			return
		}
		r, err := read(params)
		if _, refused := errors.AsType[refusal.Reason](err); refused {
			return
		}
		in := wire.Reader{Rest: protocol.AppendRequest(nil, &r)}
		protocol.ReadRequests(&in, make([]protocol.Request, 1))
		if err != nil || in.Err != nil || in.More() {
			t.Fatal(err, in.Err)
		}
	})
}
