package evm

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// dumpOf returns what geth would print for some accounts, and their root.
func dumpOf(t *testing.T, lines ...string) (string, common.Hash) {
	d := Dump{accounts: map[common.Address]*dumpedAccount{}}
	for _, text := range lines {
		var line dumpLine
		if err := json.Unmarshal([]byte(text), &line); err != nil {
			t.Fatal(err)
		}
		d.add(&line)
	}
	return fmt.Sprintf("{\"root\":%q}\n%s\n", d.Root().Hex(), strings.Join(lines, "\n")), d.Root()
}

func account(address common.Address, fields string) string {
	return fmt.Sprintf(`{"address":%q,%s}`, address.Hex(), fields)
}

var (
	user     = account(common.Address{1}, `"nonce":7,"balance":"5"`)
	contract = account(common.Address{2}, `"balance":"1","code":"0x00","storage":{"`+common.Hash{}.Hex()+`":"2a"}`)
)

func TestADumpThatIsNotWholeIsRefused(t *testing.T) {
	whole, root := dumpOf(t, user, contract)
	for text, wanted := range map[string]string{
		whole:                                   "<nil>",
		"":                                      "does not begin",
		user:                                    "does not begin",
		whole[:len(whole)-5]:                    "cut off or damaged after 1 accounts",
		strings.Replace(whole, contract, "", 1): "its 1 accounts have the root",
		strings.Replace(whole, `"2a"`, `"2b"`, 1):                           "its 2 accounts have the root",
		strings.Replace(whole, `"5"`, `"6"`, 1):                             "its 2 accounts have the root",
		strings.Replace(whole, `"address"`, `"a"`, 1):                       "has no address",
		strings.Replace(whole, root.Hex()[2:], common.Hash{1}.Hex()[2:], 1): "it is of the state",
	} {
		if _, err := ReadDump(strings.NewReader(text), root, func(int) {}); !strings.Contains(fmt.Sprint(err), wanted) {
			t.Errorf("%s gives %v, and not %q", text, err, wanted)
		}
	}
}

func TestAStateThatNoChainCanHaveIsRefused(t *testing.T) {
	delegated := account(common.Address{3}, `"nonce":1,"code":"0xef0100`+common.Address{2}.Hex()[2:]+`"`)
	read := func(line string) *Dump {
		text, root := dumpOf(t, user, contract, line)
		d, err := ReadDump(strings.NewReader(text), root, func(int) {})
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	for line, wanted := range map[string]string{
		account(genesis.DepositVault, `"balance":"1"`):                                   "<nil>",
		account(genesis.Filler, `"nonce":1`):                                             "<nil>",
		account(common.Address{3}, `"balance":"`+new(uint256.Int).SetAllOne().Dec()+`"`): "2^120 wei",
		delegated: "EIP-7702",
		account(params.WithdrawalQueueAddress, `"code":"0xfe"`): "<nil>",
	} {
		if err := read(line).Adapt(false); !strings.Contains(fmt.Sprint(err), wanted) {
			t.Errorf("%s gives %v, and not %q", line, err, wanted)
		}
	}
	slot := `"storage":{"` + common.Hash{}.Hex() + `":"2a"}`
	for _, c := range []struct{ line, wanted string }{
		{account(common.Address{3}, `"nonce":18446744073709551615`), "a nonce of 2^63"},
		{account(common.Address{3}, `"nonce":9223372036854775808`), "a nonce of 2^63"},
		{account(common.Address{3}, `"nonce":9223372036854775807,`+slot), "<nil>"},
		{account(common.Address{3}, `"nonce":18446744073709551615,"code":"0x00"`), "<nil>"},
		{account(common.Address{3}, slot), "neither code nor a nonce"},
		{strings.Replace(delegated, `"nonce":1`, slot, 1), "neither code nor a nonce"},
		{account(common.Address{}, `"code":"0x00"`), "deposits of validators"},
		{account(common.Address{}, `"balance":"1"`), "<nil>"},
		{account(common.Address{3}, `"code":"0x`+strings.Repeat("00", MaxEntryBytes+1)+`"`), "bytes of code"},
	} {
		if err := read(c.line).Adapt(true); !strings.Contains(fmt.Sprint(err), c.wanted) {
			t.Errorf("%.200s gives %v, and not %q", c.line, err, c.wanted)
		}
	}
	d, nonces := read(delegated), ""
	err := d.Adapt(true)
	d.Accounts(func(_ common.Address, nonce uint64, _ *uint256.Int, hasCode bool) {
		if !hasCode {
			nonces += fmt.Sprint(nonce)
		}
	})
	if err != nil || nonces != "71" {
		t.Errorf("without the delegation, the senders have the nonces %s, and the error is %v", nonces, err)
	}
}

func adapted(t *testing.T, lines ...string) *Dump {
	text, root := dumpOf(t, lines...)
	d, err := ReadDump(strings.NewReader(text), root, func(int) {})
	if err == nil {
		err = d.Adapt(false)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAStrangersWeiStopsNoImportAndRemovesNoContract(t *testing.T) {
	lines := []string{user}
	for _, address := range genesis.Reserved {
		lines = append(lines, account(address, `"balance":"1","nonce":3`))
	}
	if d := adapted(t, lines...); d.Root() != adapted(t, user).Root() || d.Dropped.Uint64() != 3 {
		t.Errorf("the network's own accounts have not begun anew, or %s wei were dropped", d.Dropped.Dec())
	}
	for address, usual := range systemAccounts(&genesis.Chain{GuardsVault: true}) {
		a := adapted(t, account(address, `"balance":"1"`)).accounts[address]
		if !slices.Contains(genesis.Reserved, address) && (!bytes.Equal(a.code, usual.Code) || a.Nonce != usual.Nonce || a.Balance.Uint64() != 1) {
			t.Errorf("%s has %d bytes of code, and %+v", address, len(a.code), a.StateAccount)
		}
	}
}

func TestADumpTellsTheTimeOfItsLastBlock(t *testing.T) {
	slot := func(key, value int64) string {
		return fmt.Sprintf(`"%s":"%x"`, common.BigToHash(big.NewInt(key)), value)
	}
	const last = 1_800_000_000
	slots := strings.Join([]string{slot(last%8191, last), slot((last-9)%8191, last-9), slot(last%8191+8191, 2*last)}, ",")
	if d := adapted(t, account(params.BeaconRootsAddress, `"code":"0x00","storage":{`+slots+`}`)); d.LastTime != last {
		t.Errorf("the time is %d", d.LastTime)
	}
}
