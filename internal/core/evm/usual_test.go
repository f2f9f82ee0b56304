package evm

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

func TestTheFirstStateOfAChainNeverChanges(t *testing.T) {
	if got := crypto.Keccak256Hash(usualFile).Hex(); got != "0x7cb605841f65eb045bba3d877c8dec41dac7cf409360b4d8cea9689e4bd68e9c" {
		t.Errorf("usual.json has the hash %s; existing chains need the file as it was", got)
	}
	g := genesis.Default(time.Unix(1_800_000_000, 0))
	g.Chains[0].Engine = genesis.EVM // as release 5 made it
	if got := GenesisHeader(g, 0).Root.Hex(); got != "0x9bbda1e7b300daa0d9ad37dec9b4b0a431179b30b21f8cdefe5ec03aed36436b" {
		t.Errorf("a chain of release 5 begins with the state %s", got)
	}
}
