package rpc

import (
	"context"
	"errors"
	"regexp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// With no EVM, every address is a plain account: it has no code and no storage. The methods in this file still
// check their parameters, so that a caller's mistake does not look like an answer.

// code answers eth_getCode.
func (a *api) code(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address common.Address
	var which *blockTag
	if err := p.Bind(&address, &which); err != nil {
		return nil, err
	}
	_, err := a.resolveShown(ctx, which)
	return hexutil.Bytes{}, err
}

// storageAt answers eth_getStorageAt.
func (a *api) storageAt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address common.Address
	var slot storageKey
	var which *blockTag
	if err := p.Bind(&address, &slot, &which); err != nil {
		return nil, err
	}
	_, err := a.resolveShown(ctx, which)
	return common.Hash{}, err
}

// A storageKey is a parameter of up to 32 bytes in hex, with or without leading zeros.
type storageKey struct{}

var storageKeyForm = regexp.MustCompile(`^(0[xX])?[0-9a-fA-F]{0,64}$`)

func (storageKey) UnmarshalText(text []byte) error {
	if !storageKeyForm.Match(text) {
		return errors.New("a storage key is at most 32 bytes in 0x-hex")
	}
	return nil
}
