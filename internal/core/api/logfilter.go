package api

import (
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// ChangesFilter names the methods that change a filter as they answer, so that a second call has another result.
var ChangesFilter = map[string]bool{"eth_getFilterChanges": true, "eth_uninstallFilter": true}

// TakesABundle has jsonrpc.Server.ParamBytes for the methods that must hold the largest request: 16 transactions of 128 KiB, in hex.
var TakesABundle = map[string]int{"eth_callBundle": 5 << 20, "keelhaul_atPending": 5 << 20}

// A LogCriteria is the part of an Ethereum log filter that selects logs within a block.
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

// Matches reports whether the criteria select a log. As in geth, null among a topic's alternatives allows any value.
func (c *LogCriteria) Matches(log *types.Log) bool {
	if len(c.Topics) > len(log.Topics) || !c.Address.allows(log.Address) {
		return false
	}
	for i, topic := range c.Topics {
		if !topic.allows(log.Topics[i]) {
			return false
		}
	}
	return true
}

// BloomTest returns a function that is false only for a block in which the criteria select no log.
func (c *LogCriteria) BloomTest() func(*types.Bloom) bool {
	conditions := [][]types.Bloom{c.Address.blooms()}
	for _, topic := range c.Topics {
		conditions = append(conditions, topic.blooms())
	}
	return func(block *types.Bloom) bool {
		isInBlock := func(value types.Bloom) bool {
			for i, bits := range value {
				if bits&^block[i] != 0 {
					return false
				}
			}
			return true
		}
		isUnmet := func(values []types.Bloom) bool { return values != nil && !slices.ContainsFunc(values, isInBlock) }
		return *block != types.Bloom{} && !slices.ContainsFunc(conditions, isUnmet)
	}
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
type oneOrMany[T interface {
	comparable
	Bytes() []byte
}] []*T

func (list oneOrMany[T]) allows(value T) bool {
	return len(list) == 0 || slices.ContainsFunc(list, func(item *T) bool { return item == nil || *item == value })
}

// blooms returns the bloom filter of each item. It returns nil if the list allows any value, or is too long to be worth testing.
func (list oneOrMany[T]) blooms() (blooms []types.Bloom) {
	if slices.Contains(list, nil) || len(list) > maxKeptCriteria {
		return nil
	}
	for _, item := range list {
		var bloom types.Bloom
		bloom.Add((*item).Bytes())
		blooms = append(blooms, bloom)
	}
	return blooms
}

func (list *oneOrMany[T]) UnmarshalJSON(encoded []byte) error {
	if encoded[0] == '[' || string(encoded) == "null" {
		return json.Unmarshal(encoded, (*[]*T)(list))
	}
	*list = make([]*T, 1)
	return json.Unmarshal(encoded, &(*list)[0])
}
