package keccak

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func (b backend) String() string {
	return [...]string{backendLibrary: "library", backendAVX2: "AVX2", backendAVX512: "AVX-512"}[b]
}

// onEveryBackend calls f once for each backend that this processor supports, with that backend active.
func onEveryBackend(f func()) {
	defer func(was backend) { activeBackend = was }(activeBackend)
	for _, activeBackend = range availableBackends() {
		f()
	}
}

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
			t.Fatalf("%v: message %d of %d, with %d bytes: got %v, want %v",
				activeBackend, i, len(messages), len(m), sums[i], want)
		}
	}
}

func TestAgreesWithGoEthereum(t *testing.T) {
	source, noise := rand.NewChaCha8([32]byte{}), make([]byte, 1<<18)
	source.Read(noise)
	random := rand.New(source)
	onEveryBackend(func() {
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
	})
}

func FuzzAgreesWithGoEthereum(f *testing.F) {
	f.Add(make([]byte, 1000), []byte{0, rate - 1, rate, rate + 1, 1, 2, 3, 4, 5, 6})
	f.Fuzz(func(t *testing.T, data, cuts []byte) {
		messages := [][]byte{data}
		for _, cut := range cuts {
			n := min(int(cut), len(data))
			messages, data = append(messages, data[:n]), data[n:]
		}
		onEveryBackend(func() { compare(t, messages) })
	})
}

func BenchmarkSumAll(b *testing.B) {
	onEveryBackend(func() {
		for _, c := range []struct{ messages, bytes int }{{1, 64}, {64, 64}, {64, 450}} {
			b.Run(fmt.Sprintf("%v/%dx%d", activeBackend, c.messages, c.bytes), func(b *testing.B) {
				sums, message := make([]common.Hash, c.messages), make([]byte, c.bytes)
				for b.Loop() {
					SumAll(sums, func(_ int, b []byte) []byte { return append(b, message...) })
				}
			})
		}
	})
}
