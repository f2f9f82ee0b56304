package main

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNoChainJoinsBeforeTheTimeOfItsLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for ahead, isRefused := range map[int64]bool{-100: false, 0: false, 5: false, 80: true} {
			last := time.Now().Unix() + ahead
			if err := awaitTime(t.Context(), uint64(last)); (err != nil) != isRefused || (err == nil && time.Now().Unix() <= last) {
				t.Errorf("with a block %d s ahead, the wait ends at %v with %v", ahead, time.Now(), err)
			}
		}
	})
}
