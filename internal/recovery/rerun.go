package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A rerun makes no second result. So it must fail if it asks for anything that the first result lacks.

const howToStartOver = "to recover anew, before any node starts, put each *.before-recovery-N with the highest N back in its place, " +
	"in the network's directory and in its configuration"

// CheckResult fails if a network that a recovery has made, with its inheritance loaded, is not what some choices ask for.
func CheckResult(g *genesis.Genesis, choices Choices) error {
	var ignored []string
	unless := func(isKept bool, flag string) {
		if !isKept {
			ignored = append(ignored, flag)
		}
	}
	unless(!choices.Successor || g.Succession != nil, "--successor")
	unless(choices.Operator == common.Address{} || choices.Operator == g.CurrentOperator(), "--operator")
	if g.Succession != nil {
		inheritance, err := record.DecodeInheritance(g.Succession.Inheritance())
		if err != nil {
			return err
		}
		estate := &inheritance.Estates[len(inheritance.Estates)-1]
		limitsAll := len(choices.Stolen) == 0
		unless(choices.Fund == nil || (choices.Fund.Eq(&estate.Fund) && (!limitsAll || len(estate.Trusted) == 0)), "--fund")
		unless(!slices.ContainsFunc(choices.Stolen, func(key common.Address) bool { return slices.Contains(estate.Trusted, key) }), "--stolen")
		unless(choices.ClaimFor == 0 || choices.IsClaimForDefault || claimsUntil(g, choices) == g.Succession.ClaimsUntil, "--claim-for")
	}
	if len(ignored) > 0 {
		return fmt.Errorf("an earlier run has recovered these directories, and %s has NOT taken effect; %s", strings.Join(ignored, " and "), howToStartOver)
	}
	return nil
}

// claimsUntil returns the last block in which a successor takes claims of old receipts.
func claimsUntil(g *genesis.Genesis, choices Choices) uint64 {
	return max(rules.LookbackBlocks(g), uint64(choices.ClaimFor.Milliseconds()/g.SettlementBlockMs))
}

// checkRerun fails if the choices or the sources would have given another result than the one that is in place.
func (p *Plan) checkRerun() error {
	g := p.record.Network.Genesis
	if p.record.state.Height > 0 { // That result is a new group, whose genesis is an older recovery's, if any.
		return nil
	}
	if dir := p.record.unusedDisk; dir != "" {
		return fmt.Errorf("an earlier run has recovered these directories without later blocks that %s has; %s", dir, howToStartOver)
	}
	return CheckResult(g, p.choices)
}
