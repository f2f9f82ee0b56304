package ratelimit

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestClientsHoldNoMoreMemoryThanTheSettingAllows(t *testing.T) {
	limits := config.DefaultLimits()
	guard := NewPortGuard(limits, nil)
	var held int64
	hold := func(bytes int64) {
		if guard.newClient(new(conn), new(principal), guard.memory).Hold(nil, bytes) {
			held += bytes
		}
	}
	large := limits.MemoryMiB / limits.AddressMemoryMiB
	for range large {
		hold(limits.AddressMemoryMiB << 20)
	}
	knownbug.Expect(t, 43, func() error {
		for range limits.Connections - large {
			hold(unpooledBytes)
		}
		if held > limits.MemoryMiB<<20 {
			return fmt.Errorf("clients hold %d MiB, and memory_mib is %d (G44)", held>>20, limits.MemoryMiB)
		}
		return nil
	})
}
