package main

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"

	"github.com/alecthomas/kong"
)

// leadingZeros matches what would make Go read a number as octal.
var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

// decimalNumbers returns the options with which an integer that has a leading zero is still decimal.
func decimalNumbers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeInteger)))
	}
	return options
}

func decodeInteger(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := leadingZeros.ReplaceAllString(fmt.Sprint(token.Value), "$1$2"), target.Type().Bits()
	if signed, err := strconv.ParseInt(text, 0, bits); err == nil && target.CanInt() {
		target.SetInt(signed)
	} else if unsigned, err := strconv.ParseUint(text, 0, bits); err == nil && target.CanUint() {
		target.SetUint(unsigned)
	} else {
		return fmt.Errorf("expected a whole number that fits into %s, but got %q", target.Kind(), token.Value)
	}
	return nil
}
