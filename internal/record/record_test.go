package record

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func promiseAt(sequence promise.Sequence) *promise.Promise {
	return &promise.Promise{
		Sequence: sequence,
		Deadline: uint64(sequence * sequence),
		Legs:     make([]promise.Leg, 1+sequence%3),
	}
}

// blockAt returns a block with count statements from 1000*number on, an empty rollup block, and one with two positions.
func blockAt(t testing.TB, number, count uint64) *Block {
	body := Body{
		First:   promise.Sequence(1000 * number),
		Count:   count,
		Actions: [][]byte{(&Action{OperatorTx: new(OperatorTx)}).Encode()},
		Rollups: []Rollup{
			{Header: protocol.Header{ChainID: 7, Number: promise.BlockNumber(2*number - 1)}},
			{
				Header: protocol.Header{ChainID: 7, Number: promise.BlockNumber(2 * number)},
				Hashes: Flatten([]common.Hash{{}, {byte(number)}}),
			},
		},
	}
	for i := range count {
		body.Statements = wire.AppendStatement(body.Statements, promiseAt(body.First+promise.Sequence(i)))
	}
	b, err := BuildBlock(number, 1000*number, common.Hash{1}, &body)
	must(t, err)
	return b
}

func TestNoByteOfABlockCanChangeUnnoticed(t *testing.T) {
	b := blockAt(t, 1, 2)
	for i := range b.Bytes {
		changed := slices.Clone(b.Bytes)
		changed[i] ^= 1
		if got, err := Decode(changed); err == nil && got.Hash == b.Hash {
			t.Fatalf("byte %d is not covered", i)
		}
	}
}

// FuzzDecode fixes the checksum, so that the parser is reached.
func FuzzDecode(f *testing.F) {
	f.Add(blockAt(f, 1, 2).Bytes[headerSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = ReadChunk(bufio.NewReader(bytes.NewReader(body)))
		sum := sha256.Sum256(body)
		b, err := Decode(slices.Concat([]byte{Version}, make([]byte, headerSize-1-sha256.Size), sum[:], body))
		if err != nil {
			return
		}
		for p := range b.Promises {
			if got := b.Statement(p.Sequence); got.Hash() != p.Hash() {
				t.Fatalf("statement %d is found as %v, not %v", p.Sequence, got, p)
			}
		}
		for _, action := range b.Actions {
			_, _ = DecodeAction(action)
		}
	})
}
