package main

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// An etherAmount is a flag or an argument that is written in ether and stored in wei.
type etherAmount struct{ wei uint256.Int }

func (a *etherAmount) UnmarshalText(text []byte) error {
	amount, ok := new(big.Rat).SetString(string(text))
	isValid := ok && amount.Sign() > 0
	if isValid {
		amount.Mul(amount, big.NewRat(params.Ether, 1))
		overflows := a.wei.SetFromBig(amount.Num())
		isValid = amount.IsInt() && !overflows
	}
	if !isValid {
		return fmt.Errorf("%q is not an amount of ether; give a number above zero with at most 18 decimals", text)
	}
	return nil
}

// An etherOrNone is an etherAmount that may be 0.
type etherOrNone struct{ etherAmount }

func (a *etherOrNone) UnmarshalText(text []byte) error {
	if amount, ok := new(big.Rat).SetString(string(text)); ok && amount.Sign() == 0 {
		return nil
	}
	return a.etherAmount.UnmarshalText(text)
}

// A gweiAmount is a flag that is written in gwei and stored in wei.
type gweiAmount struct{ wei uint64 }

func (a *gweiAmount) UnmarshalText(text []byte) error {
	amount, ok := new(big.Rat).SetString(string(text))
	isValid := ok && amount.Sign() > 0
	if isValid {
		amount.Mul(amount, big.NewRat(params.GWei, 1))
		isValid = amount.IsInt() && amount.Num().IsUint64()
	}
	if !isValid {
		return fmt.Errorf("%q is not a price in gwei; give a number above zero with at most 9 decimals", text)
	}
	a.wei = amount.Num().Uint64()
	return nil
}

// inEther formats an amount of wei exactly, as a decimal number of ether.
func inEther(wei *big.Int) string {
	ether := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether))
	digits, _ := ether.FloatPrec()
	return ether.FloatString(digits)
}
