package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

// limitFlags are the flags of send that restrict the promise.
type limitFlags struct {
	MaxBlocksAhead *uint64         `placeholder:"N" help:"How many blocks the promise may choose from. 1 accepts only the block that is open now (default: 3)."`
	Block          []blockFlag     `placeholder:"CHAIN=N" help:"Accept only this block on that chain. A range is written FIRST..LAST, and either end may be left out."`
	ExpiresIn      *time.Duration  `placeholder:"TIME" help:"Accept no promise later than this from now, such as 500ms."`
	ExpiresAt      *int64          `placeholder:"MS" help:"Accept no promise after this Unix time in milliseconds, on the sequencers' clock."`
	MinPenalty     etherAmount     `placeholder:"ETHER" help:"Accept no promise whose penalty is lower. The fees buy the penalty: see --tip."`
	Penalty        etherAmount     `placeholder:"ETHER" help:"The cover wanted. The fee is raised until it buys that, unless --tip fixes it."`
	Beneficiary    *checkedAddress `placeholder:"ADDRESS" help:"Who is paid if the promise breaks (default: the first leg's sender). New legs are then bound."`
	Salt           common.Hash     `placeholder:"HEX" help:"The request's salt. Use a new salt to get a new promise for transactions whose promise broke."`
}

// check refuses a limit of zero, which the client would take for no limit.
func (f *limitFlags) check() error {
	switch {
	case f.MaxBlocksAhead != nil && *f.MaxBlocksAhead == 0:
		return errors.New("--max-blocks-ahead must be at least 1")
	case f.ExpiresIn != nil && *f.ExpiresIn <= 0:
		return errors.New("--expires-in must be above zero")
	case f.ExpiresAt != nil && *f.ExpiresAt <= 0:
		return errors.New("--expires-at must be above zero")
	case f.Beneficiary != nil && *f.Beneficiary == checkedAddress{}:
		return errors.New("--beneficiary must not be the zero address")
	}
	return nil
}

// options returns the absolute options of a request for those chains, which was made at the time called.
func (f *limitFlags) options(
	ctx context.Context, gateways *client.Client, called time.Time, chainIDs []uint64,
) (client.Options, error) {
	o := client.Options{MinPenalty: f.MinPenalty.orNil(), Penalty: f.Penalty.orNil(), Salt: f.Salt}
	if f.Beneficiary != nil {
		o.Beneficiary = common.Address(*f.Beneficiary)
	}
	if f.MaxBlocksAhead != nil {
		o.MaxBlocksAhead = *f.MaxBlocksAhead
	}
	if f.ExpiresIn != nil {
		o.ExpiresIn = *f.ExpiresIn
	}
	if f.ExpiresAt != nil {
		o.ExpiresAt = time.UnixMilli(*f.ExpiresAt)
	}
	for _, b := range f.Block {
		i := slices.IndexFunc(chainIDs, func(id uint64) bool {
			chain, _ := gateways.Network().ChainByID(id) // A repeat's chain may have been removed since.
			return chain.Name == spellingIn(gateways.Network(), b.chain)
		})
		if i < 0 {
			return o, flagError{fmt.Errorf("--block names %q, on which the request has no leg", b.chain)}
		}
		o.Blocks = append(o.Blocks, client.BlockRange{ChainID: chainIDs[i], Min: b.first, Max: b.last})
	}
	return gateways.AbsoluteOptions(ctx, o, called, chainIDs...)
}

// orNil returns the amount in wei, or nil if its flag was not given.
func (a *etherAmount) orNil() *big.Int {
	if a.wei.IsZero() {
		return nil
	}
	return a.wei.ToBig()
}

// flagsFor returns the flags that give absolute options, each after a space.
func flagsFor(network *client.Network, o client.Options) (flags string) {
	if o.Salt != (common.Hash{}) {
		flags += " --salt " + o.Salt.Hex()
	}
	if o.MinPenalty != nil && o.MinPenalty.Sign() > 0 {
		flags += " --min-penalty " + inEther(o.MinPenalty)
	}
	if o.Penalty != nil {
		flags += " --penalty " + inEther(o.Penalty)
	}
	if o.Beneficiary != (common.Address{}) {
		flags += " --beneficiary " + o.Beneficiary.Hex()
	}
	if o.MaxBlocksAhead != 0 {
		flags += fmt.Sprint(" --max-blocks-ahead ", o.MaxBlocksAhead)
	}
	for _, r := range o.Blocks {
		chain, _ := network.ChainByID(r.ChainID)
		flags += " --block " + blockFlag{chain.Name, r.Min, r.Max}.String()
	}
	if !o.ExpiresAt.IsZero() {
		flags += fmt.Sprint(" --expires-at ", o.ExpiresAt.UnixMilli())
	}
	return flags
}

// A blockFlag is a value of --block. A bound of zero is no bound.
type blockFlag struct {
	chain       string
	first, last promise.BlockNumber
}

func (b *blockFlag) UnmarshalText(text []byte) error {
	chain, blocks, _ := strings.Cut(string(text), "=")
	first, last, isRange := strings.Cut(blocks, "..")
	if !isRange {
		last = first
	}
	b.chain = chain
	if chain == "" || first+last == "" || !parseBound(first, &b.first) || !parseBound(last, &b.last) {
		return fmt.Errorf("%q is not a chain with a block or a range of blocks, such as ferrow=17 or ferrow=17..19", text)
	}
	return nil
}

// parseBound reads a block number, unless text is empty. It reports whether text is valid.
func parseBound(text string, bound *promise.BlockNumber) bool {
	number, err := strconv.ParseUint(text, 10, 64)
	*bound = promise.BlockNumber(number)
	return text == "" || (err == nil && number > 0)
}

func (b blockFlag) String() string {
	bound := func(number promise.BlockNumber) string {
		if number == 0 {
			return ""
		}
		return fmt.Sprint(number)
	}
	return b.chain + "=" + bound(b.first) + ".." + bound(b.last)
}

// penaltyAdvice says how txs could get a penalty that their fees did not buy.
func penaltyAdvice(network *client.Network, txs []*types.Transaction, penalty *big.Int) string {
	if penalty.Cmp(network.MaxPenalty) > 0 {
		return fmt.Sprintf("This network sells no penalty above %s ether", inEther(network.MaxPenalty))
	}
	// The tips must buy what the base fees do not.
	missing, perWeiOfTip := new(big.Int).Set(penalty), new(big.Int)
	for _, tx := range txs {
		chain, _ := network.ChainByID(tx.ChainId().Uint64())
		perWei := new(big.Int).SetUint64(chain.PaidGas(tx) * network.PenaltyMultiple)
		perWeiOfTip.Add(perWeiOfTip, perWei)
		missing.Sub(missing, perWei.Mul(perWei, new(big.Int).SetUint64(chain.BaseFee)))
	}
	tip := divideRoundingUp(missing, perWeiOfTip)
	fees := divideRoundingUp(penalty, new(big.Int).SetUint64(network.PenaltyMultiple))
	tipInGwei := inEther(tip.Mul(tip, big.NewInt(params.Ether/params.GWei)))
	return fmt.Sprintf("A penalty of %s ether needs %s ether in fees. To pay that, sign with --tip %s",
		inEther(penalty), inEther(fees), tipInGwei)
}

func divideRoundingUp(a, b *big.Int) *big.Int {
	sum := new(big.Int).Add(a, b)
	return sum.Div(sum.Sub(sum, common.Big1), b)
}
