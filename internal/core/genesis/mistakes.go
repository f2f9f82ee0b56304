package genesis

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// These bound the genesis time to the years 2001 to 2286, which no time in another unit falls between.
const minTimeMs, maxTimeMs = 1e12, 1e13

// maxPeriodMs, an hour, bounds the time between two blocks.
const maxPeriodMs = 3_600_000

// chainName matches a name that works in a URL, a file's name, a certificate and a systemd unit.
var chainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// Mistakes reports every value of a valid genesis with which a network would run, but could never do its job. A genesis
// cannot be corrected once it is in use.
func (g *Genesis) Mistakes() error {
	var p problems
	p.require(g.TimeMs >= minTimeMs && g.TimeMs < maxTimeMs, "set genesisTimeMs to a Unix time in milliseconds, which has 13 digits")
	p.require(g.SlotMs <= maxPeriodMs && g.SettlementBlockMs <= maxPeriodMs,
		"set slotMs and settlementBlockMs in milliseconds, to at most an hour")
	p.require(g.SettlementChainID < chainIDCeiling && g.ChainByID(g.SettlementChainID) < 0,
		"set settlementChainId below 2^53, to an ID that no chain has")
	p.require(g.Operator != common.Address{}, "set operator, or nobody can ever move the collateral or retire a key")
	for i, signer := range g.Signers {
		isOwnKey := signer != common.Address{} && signer != g.Operator && slices.Index(g.Signers, signer) == i
		p.require(isOwnKey, "replace %s in signers: it is zero, repeated or the operator", signer)
	}
	p.require(!g.MaxPenalty.IsZero(), "set maxPenalty above 0, in wei, or no broken promise is ever paid")
	_, fundsNobody := g.Alloc[common.Address{}]
	p.require(!fundsNobody, "remove the zero address from alloc: nobody has its key")
	if len(g.Chains) == 1 && g.Release >= Release4 && !g.HasFreeEther() {
		recipient := g.Chains[0].FeeRecipient
		p.require(recipient == common.Address{} || g.EverOperated(recipient),
			"remove the only chain's feeRecipient, or list a second chain from which its surety can be paid")
	}
	for i := range g.Chains {
		g.findChainMistakes(&p, &g.Chains[i])
	}
	if g.Release >= Release5 && g.Succession == nil { // Other networks had their values before these checks existed.
		g.findCollateralMistakes(&p)
		g.findReservedAddresses(&p)
	}
	return errors.Join(p...)
}

func (g *Genesis) findCollateralMistakes(p *problems) {
	p.require(!g.LargePenalty.Gt(g.MaxPenalty) || !g.LargePenalty.GtUint64(defaultLargePenalty),
		"lower largePenalty to at most maxPenalty, or a failing chain sells the largest penalties too")
	backsTransfer := func(c Chain) bool {
		penalty := float64(params.TxGas) * float64(c.BaseFee) * float64(g.PenaltyMultiple)
		return g.Escrow.Float64() >= min(penalty, g.MaxPenalty.Float64())
	}
	p.require(g.Testing || slices.ContainsFunc(g.Chains, backsTransfer),
		"raise escrow, which is in wei: it backs no transfer, and so not even the one that would pay a deposit")
}

func (g *Genesis) findReservedAddresses(p *problems) {
	for _, address := range Reserved {
		p.require(g.Alloc[address] == nil, "remove %s from alloc: nobody can spend from it", address)
		p.require(!slices.ContainsFunc(g.Chains, func(c Chain) bool { return c.FeeRecipient == address }),
			"replace the feeRecipient %s: nobody can spend from it", address)
	}
}

func (g *Genesis) findChainMistakes(p *problems, c *Chain) {
	p.require(chainName.MatchString(c.Name), "change the chain's name %q to up to 63 letters, digits, - and _", c.Name)
	p.require(c.BaseFee > 0, "set %s's baseFee above 0, in wei, because penalties and prices are multiples of it", c.Name)
	p.require(g.pricesFit(c), "lower %s's baseFee, backlogSurcharge or recipientSurcharge, so that prices stay below 2^63 wei",
		c.Name)
}

func (g *Genesis) pricesFit(c *Chain) bool {
	return float64(c.BaseFee)*(1+float64(g.BacklogSurcharge)+float64(g.RecipientSurcharge)) < math.MaxInt64
}

// problems collects what is wrong with a genesis.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}
