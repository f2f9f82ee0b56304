package api

import (
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// ChangesFilter names the methods that change a filter as they answer, so that a second call has another result.
var ChangesFilter = map[string]bool{"eth_getFilterChanges": true, "eth_uninstallFilter": true}

// A LogCriteria is the part of an Ethereum log filter that selects logs within a block. The chains have no logs, so it
// is decoded only to refuse a filter that is malformed.
type LogCriteria struct {
	Address oneOrMany[common.Address]
	Topics  []oneOrMany[common.Hash]
}

// maxTopics is how many topics a log can have.
const maxTopics = 4

// Check refuses criteria that no log could be matched against.
func (c *LogCriteria) Check() error {
	if len(c.Topics) > maxTopics {
		return refusal.Malformed.Because("a log has at most %d topics", maxTopics)
	}
	if slices.Contains(c.Address, nil) {
		return refusal.Malformed.Because("the list of addresses holds null")
	}
	return nil
}

// Filter returns the criteria as the parameter of eth_getLogs, to which the caller adds the blocks.
func (c *LogCriteria) Filter() map[string]any {
	return map[string]any{"address": c.Address, "topics": c.Topics}
}

// maxKeptCriteria bounds the addresses and topics that a node must keep, for a filter or a subscription on an EVM chain.
const maxKeptCriteria = 100

// CheckKept refuses criteria that are too large to keep.
func (c *LogCriteria) CheckKept() error {
	if len(c.Address)+len(slices.Concat(c.Topics...)) > maxKeptCriteria {
		return refusal.TooLarge.Because("list at most %d addresses and topics", maxKeptCriteria)
	}
	return nil
}

// A oneOrMany is a JSON array, whose brackets may be left out if it has one item.
type oneOrMany[T any] []*T

func (list *oneOrMany[T]) UnmarshalJSON(encoded []byte) error {
	if encoded[0] == '[' || string(encoded) == "null" {
		return json.Unmarshal(encoded, (*[]*T)(list))
	}
	*list = make([]*T, 1)
	return json.Unmarshal(encoded, &(*list)[0])
}
