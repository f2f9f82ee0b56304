package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestNoChainJoinsBeforeTheTimeOfItsLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for ahead, isRefused := range map[int64]bool{-100: false, 0: false, 5: false, 80: true} {
			last := time.Now().Unix() + ahead
			if err := awaitTime(t.Context(), uint64(last)); (err != nil) != isRefused || (err == nil && time.Now().Unix() <= last) {
				t.Errorf("with a block %d s ahead, the wait ends at %v with %v", ahead, time.Now(), err)
			}
		}
	})
}

func TestNoChainLeavesWhileANodeHangs(t *testing.T) {
	hanging, err := net.Listen("tcp", "127.0.0.1:0")
	rulestest.Must(t, err)
	defer hanging.Close()
	network := &config.Network{Genesis: rulestest.SmallGenesis()}
	network.Nodes = []config.Node{{Name: "ferrow.standby", Role: config.ChainRole, HTTP: hanging.Addr().String()}}
	if err := (leavingChain{network, &network.Genesis.Chains[0]}).checkStopped(t.Context()); !errors.Is(err, moving.ErrBehind) {
		t.Errorf("the check ends with %v", err)
	}
}

// importOf returns the flags that import one contract, from a chain without EIP-4788.
func importOf(t *testing.T, code evm.Opcode) importFlags {
	address := common.Address{1}
	account := types.StateAccount{Nonce: 1, Balance: new(uint256.Int), Root: types.EmptyRootHash, CodeHash: crypto.Keccak256([]byte{byte(code)})}
	encoded, err := rlp.EncodeToBytes(&account)
	rulestest.Must(t, err)
	onlyLeaf, err := rlp.EncodeToBytes([][]byte{append([]byte{0x20}, crypto.Keccak256(address[:])...), encoded})
	rulestest.Must(t, err)
	flags := importFlags{Import: filepath.Join(t.TempDir(), "dump"), StateRoot: crypto.Keccak256Hash(onlyLeaf)}
	dump := fmt.Sprintf(`{"root":%q} {"address":%q,"nonce":1,"code":"0x%x"}`, flags.StateRoot.Hex(), address.Hex(), code)
	rulestest.Must(t, os.WriteFile(flags.Import, []byte(dump), 0o644))
	return flags
}

// refusalOf returns why no new chain may bring a state.
func refusalOf(t *testing.T, flags importFlags) error {
	_, err := flags.read(true)
	rulestest.Must(t, err)
	return flags.refusalIfNew
}

func TestNoStateIsImportedWithoutTheTimeOfItsLastBlock(t *testing.T) {
	flags := importOf(t, evm.ReadsTime)
	if err := refusalOf(t, flags); err == nil || !strings.Contains(err.Error(), "--timestamp") {
		t.Errorf("nothing tells whether the contract will see time go back, and the import ends with %v", err)
	}
	for _, timestamp := range []uint64{0, 1_800_000_000} {
		flags.Timestamp = &timestamp
		if brought, err := flags.read(true); err != nil || refusalOf(t, flags) != nil || brought.LastTime != timestamp {
			t.Errorf("with --timestamp %d, the import is %+v, %v", timestamp, brought, err)
		}
	}
}

func TestNoContractSeesItsBlockNumberGoBack(t *testing.T) {
	flags := importOf(t, evm.ReadsNumber)
	if err := refusalOf(t, flags); err == nil || !strings.Contains(err.Error(), common.Address{1}.Hex()) {
		t.Errorf("the import does not name the contract, and ends with %v", err)
	}
	for _, number := range []promise.BlockNumber{0, 5_000_000} {
		flags.Number = &number
		if brought, err := flags.read(true); err != nil || refusalOf(t, flags) != nil || brought.Number != number {
			t.Errorf("with --number %d, the import is %+v, %v", number, brought, err)
		}
	}
}

func TestADumpThatWindowsSavedIsImported(t *testing.T) {
	flags := importOf(t, evm.ReadsTime)
	flags.Timestamp = new(uint64(1))
	dump, err := os.ReadFile(flags.Import)
	rulestest.Must(t, err)
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		text, err := saved.NewEncoder().Bytes(dump)
		rulestest.Must(t, errors.Join(err, os.WriteFile(flags.Import, text, 0o644)))
		if _, err := flags.read(true); err != nil {
			t.Errorf("in %s: %v", saved, err)
		}
	}
}
