package transport

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// BenchmarkCodecs compares package protobuf with RLP, on messages of the sizes that full load gives them.
func BenchmarkCodecs(b *testing.B) {
	data := func(n int) []byte { return bytes.Repeat([]byte{0xab}, n) }
	outcome := protocol.Outcome{Number: 1 << 30, Statement: data(130)}
	inclusions := slices.Repeat([]protocol.Inclusion{{Block: 1000, End: 20_000, FinalAt: 2000}}, 2)
	finality := protocol.ChainFinality{Final: 1000, FinalHash: common.Hash{1}, Accepted: 1001, Inclusions: inclusions}
	for _, message := range []any{
		&protocol.Submit{Incarnation: 1 << 63, Session: 1, Frame: 1 << 20, Epoch: 2, Requests: data(32 * 670)},
		&protocol.Raft{
			Incarnation: 1 << 63, ToIncarnation: 1 << 63, Term: 2, Commit: 1 << 20, DurableIndex: 1 << 20, Beat: 9000,
			Message: data(20), Entries: []protocol.Entry{{Term: 2, Data: data(32 * 670)}},
		},
		&protocol.Permit{Term: 2, Index: 1 << 20, Earlier: 1 << 20},
		&protocol.Legs{Block: 1000, First: 5000, Sequence: 1 << 30, Txs: slices.Repeat([][]byte{data(400)}, 8)},
		&protocol.Answer{
			Incarnation: 1 << 63, Outcomes: slices.Repeat([]protocol.Outcome{outcome}, 32),
			Batches: []protocol.SignedBatch{{Tree: data(63 * 32)}},
		},
		&protocol.Statements{First: 1 << 30, Runs: slices.Repeat([][]byte{data(32 * 130)}, 128)},
		&protocol.PostBlocks{Blocks: []protocol.RollupBlock{{Hashes: make([]common.Hash, 20_000)}}},
		&protocol.SettlementStatus{Escrow: genesis.Ether(9), Chains: slices.Repeat([]protocol.ChainFinality{finality}, 6)},
	} {
		messageType := reflect.TypeOf(message).Elem()
		measure := func(codec string, encode func([]byte) []byte, decode func([]byte, any) error) {
			encoded := encode(nil)
			b.Run(messageType.Name()+"/encode/"+codec, func(b *testing.B) {
				for b.Loop() {
					encoded = encode(encoded[:0])
				}
				b.ReportMetric(float64(len(encoded)), "bytes")
			})
			b.Run(messageType.Name()+"/decode/"+codec, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := decode(encoded, reflect.New(messageType).Interface()); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		measure("protobuf", func(b []byte) []byte { return protobuf.Append(b, message) }, protobuf.Decode)
		measure("rlp", func(b []byte) []byte {
			out := bytes.NewBuffer(b)
			rlp.Encode(out, message)
			return out.Bytes()
		}, rlp.DecodeBytes)
	}
}
