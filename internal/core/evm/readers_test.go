package evm

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

func TestADumpNamesTheContractsThatReadTheTimeOrTheNumber(t *testing.T) {
	with := func(address common.Address, code string) string {
		return account(address, `"nonce":1,"code":"0x`+code+`"`)
	}
	text, root := dumpOf(t,
		with(common.Address{1}, "43435f55"),     // It stores the number.
		with(common.Address{2}, "6142435f55"),   // Those are a PUSH's bytes.
		with(common.Address{3}, "00fe4243"),     // That is data.
		with(common.Address{4}, "600456005b42"), // A jump leads there.
		with(multicall3, fmt.Sprintf("%x", usualContracts()[multicall3].Code)),
		with(params.HistoryStorageAddress, fmt.Sprintf("%x", params.HistoryStorageCode)),
	)
	d, err := ReadDump(strings.NewReader(text), root, func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	for op, wanted := range map[Opcode]common.Address{ReadsNumber: {1}, ReadsTime: {4}} {
		if !slices.Equal(d.Readers[op], []common.Address{wanted}) {
			t.Errorf("the instruction %x is found in %v, want only %v", op, d.Readers[op], wanted)
		}
	}
}
