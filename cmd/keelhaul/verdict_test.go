package main

import (
	"math/big"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAVerdictAtTheDeadlineWarnsThatTheLegsMayLand(t *testing.T) {
	receipt := &promise.Receipt{Promise: promise.Promise{Deadline: 30}}
	for block, wantsWarning := range map[uint64]bool{29: false, 30: true} {
		v := client.Verdict{Status: client.Broken, Paid: big.NewInt(1), MissedLegs: []int{0}, SettlementBlock: block}
		if text := explain(receipt, v, false); strings.Contains(text, "may still land") != wantsWarning {
			t.Errorf("judged in block %d: %s", block, text)
		}
		if text := explain(receipt, v, true); !strings.Contains(text, "may still land") {
			t.Errorf("judged in a successor's block %d: %s", block, text)
		}
	}
}
