package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A blockTag is an RPC parameter that selects a block: by a name such as "latest", by number, or by hash. The last two
// may also come in an object, as in EIP-1898.
type blockTag struct {
	name     string       // empty for a number or a hash
	hash     *common.Hash // nil for a name or a number
	number   promise.BlockNumber
	isObject bool
}

func (t *blockTag) UnmarshalJSON(encoded []byte) error {
	var text string
	if json.Unmarshal(encoded, &text) == nil {
		return t.parse(text)
	}
	var object struct {
		BlockNumber *string
		BlockHash   *common.Hash
	}
	if json.Unmarshal(encoded, &object) != nil || (object.BlockNumber == nil) == (object.BlockHash == nil) {
		return errors.New(`name a block by its number, by its hash, or by a tag such as "latest"`)
	}
	t.isObject = true
	if object.BlockNumber != nil {
		return t.parse(*object.BlockNumber)
	}
	t.hash = object.BlockHash
	return nil
}

// MarshalText encodes a tag that is a number or a name.
func (t *blockTag) MarshalText() ([]byte, error) {
	return []byte(cmp.Or(t.name, hexutil.EncodeUint64(uint64(t.number)))), nil
}

func (t *blockTag) parse(text string) error {
	switch text {
	case "latest", "pending", "finalized", "safe", "earliest":
		t.name = text
		return nil
	}
	if len(text) == len("0x")+2*common.HashLength {
		t.hash = new(common.Hash)
		return t.hash.UnmarshalText([]byte(text))
	}
	number, err := hexutil.DecodeUint64(text)
	t.number = promise.BlockNumber(number)
	return err
}

// among returns the head that the tag names, if it names one. A nil tag means "latest". So does "pending" here, because
// a block's transactions are private until it is shown.
func (t *blockTag) among(h heads) (number promise.BlockNumber, isHead bool) {
	if t.isLatest() {
		return h.latest, true
	}
	return h.final, t.isFinalHead()
}

func (t *blockTag) isLatest() bool { return t == nil || t.name == "latest" || t.isPending() }

func (t *blockTag) isPending() bool { return t != nil && t.name == "pending" }

// isNumberOrName reports whether the tag has the only form that methods without EIP-1898 take.
func (t *blockTag) isNumberOrName() bool { return t == nil || (t.hash == nil && !t.isObject) }

func (t *blockTag) isFinalHead() bool { return t != nil && (t.name == "finalized" || t.name == "safe") }

var errNotANumber = refusal.Malformed.Because(`name the block by its number, or by a tag such as "latest"`)

// byNumber returns a method whose first parameter must be a block's number or a name.
func byNumber(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var which blockTag
		if p[:min(len(p), 1)].Bind(&which) == nil && !which.isNumberOrName() {
			return nil, errNotANumber
		}
		return method(ctx, p)
	}
}

// byHash returns a method whose first parameter must be a block's hash.
func byHash(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if err := p[:min(len(p), 1)].Bind(new(common.Hash)); err != nil {
			return nil, err
		}
		return method(ctx, p)
	}
}

// resolve returns the number of the block that a tag selects, and whether the chain shows such a block. "earliest" is
// the oldest block that has not been pruned.
func (a *api) resolve(ctx context.Context, t *blockTag) (number promise.BlockNumber, isShown bool, err error) {
	if t.isLatest() {
		h, err := a.currentHeads(ctx)
		return h.latest, err == nil, err
	}
	if t.isFinalHead() {
		if err := a.awaitFreshStatus(ctx); err != nil {
			return 0, false, err
		}
	}
	h, err := a.heads()
	head, isHead := t.among(h)
	switch {
	case err != nil:
		return 0, false, err
	case isHead:
		return head, true, nil
	case t.name == "earliest":
		number, err = a.earliest(ctx)
		return number, err == nil, err
	case t.hash == nil:
		isShown, err = a.awaitShown(ctx, t.number)
		return t.number, isShown, err
	}
	b, _, err := a.locate(ctx, *t.hash)
	if err == nil && b == nil {
		b, err = a.history.Block(0) // The genesis is the only block that is in no log record.
	}
	if err != nil || b.Hash != *t.hash {
		return 0, false, err
	}
	return b.Header.Number, true, nil
}

// resolveShown is resolve for a method that has no answer without the block.
func (a *api) resolveShown(ctx context.Context, t *blockTag) (promise.BlockNumber, error) {
	number, isShown, err := a.resolve(ctx, t)
	switch {
	case err != nil || isShown:
		return number, err
	case t.hash != nil:
		return 0, refusal.Malformed.Because("%s holds no block with the hash %s", a.rules.Name, t.hash)
	}
	return 0, refusal.Malformed.Because("block %d is not sealed yet", number)
}

// shownBlock returns the block that a tag selects, or nil if the chain shows no such block.
func (a *api) shownBlock(ctx context.Context, t *blockTag) (*history.Block, error) {
	number, isShown, err := a.resolve(ctx, t)
	if err != nil || !isShown {
		return nil, err
	}
	return a.sealedBlock(ctx, number)
}
