package keccak

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func compare(t *testing.T, messages [][]byte) {
	sums, asked := make([]common.Hash, len(messages)), 0
	SumAll(sums, func(i int, b []byte) []byte {
		if i != asked || len(b) != 0 {
			t.Fatalf("asked for message %d after %d others, with %d bytes in the buffer", i, asked, len(b))
		}
		asked++
		return append(b, messages[i]...)
	})
	for i, m := range messages {
		if want := crypto.Keccak256Hash(m); sums[i] != want {
			t.Fatalf("message %d of %d, with %d bytes: got %v, want %v", i, len(messages), len(m), sums[i], want)
		}
	}
}

func TestAgreesWithGoEthereum(t *testing.T) {
	defer func(was bool) { supported = was }(supported)
	source, noise := rand.NewChaCha8([32]byte{}), make([]byte, 1<<18)
	source.Read(noise)
	random := rand.New(source)
	for _, supported = range []bool{supported, false} {
		var messages [][]byte
		for size := range 5 * rate {
			messages = append(messages, noise[size:][:size])
		}
		compare(t, append(messages, noise))
		for range 2000 {
			messages = messages[:random.IntN(30)]
			for i := range messages {
				messages[i] = noise[random.IntN(1<<17):][:random.IntN(1<<random.IntN(13))]
			}
			compare(t, messages)
		}
	}
}

func FuzzAgreesWithGoEthereum(f *testing.F) {
	f.Add(make([]byte, 1000), []byte{0, rate - 1, rate, rate + 1, 1, 2, 3, 4, 5, 6})
	f.Fuzz(func(t *testing.T, data, cuts []byte) {
		messages := [][]byte{data}
		for _, cut := range cuts {
			n := min(int(cut), len(data))
			messages, data = append(messages, data[:n]), data[n:]
		}
		compare(t, messages)
	})
}

func BenchmarkSumAll(b *testing.B) {
	defer func(was bool) { supported = was }(supported)
	for _, supported = range []bool{supported, false} {
		for _, c := range []struct{ messages, bytes int }{{1, 64}, {64, 64}, {64, 450}} {
			b.Run(fmt.Sprintf("lanes=%t/%dx%d", supported, c.messages, c.bytes), func(b *testing.B) {
				sums, message := make([]common.Hash, c.messages), make([]byte, c.bytes)
				for b.Loop() {
					SumAll(sums, func(_ int, b []byte) []byte { return append(b, message...) })
				}
			})
		}
	}
}
