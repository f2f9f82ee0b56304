package main

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

type etherAmount struct{ wei uint256.Int }

func (a *etherAmount) UnmarshalText(text []byte) error {
	amount, ok := new(big.Rat).SetString(string(text))
	if !ok || amount.Sign() <= 0 || !amount.Mul(amount, big.NewRat(params.Ether, 1)).IsInt() || a.wei.SetFromBig(amount.Num()) {
		return fmt.Errorf("%q is not an amount of ether; give a number above zero with at most 18 decimals", text)
	}
	return nil
}

type gweiAmount struct{ wei uint64 }

func (a *gweiAmount) UnmarshalText(text []byte) error {
	amount, ok := new(big.Rat).SetString(string(text))
	if ok {
		amount.Mul(amount, big.NewRat(params.GWei, 1))
	}
	if !ok || amount.Sign() <= 0 || !amount.IsInt() || !amount.Num().IsUint64() {
		return fmt.Errorf("%q is not a price in gwei; give a number above zero with at most 9 decimals", text)
	}
	a.wei = amount.Num().Uint64()
	return nil
}

func inEther(wei *big.Int) string {
	ether := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether))
	digits, _ := ether.FloatPrec()
	return ether.FloatString(digits)
}
