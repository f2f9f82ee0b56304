package config

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestEachReplacedSigningKeyIsNoted(t *testing.T) {
	n := smallNetwork(t)
	want := []common.Address{n.Genesis.Signers[0], must(n.ReplaceSigningKey("sequencer")), must(n.ReplaceSigningKey("sequencer"))}
	if got := must(n.ReadNotes(disk.OS)).Signers; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
