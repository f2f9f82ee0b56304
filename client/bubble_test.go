//go:build linux

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

func init() { rpcclient.Dial = memnet.Dial }

// inBubble runs a test on a clock of its own, which starts while network's chains are at block 500.
func inBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(started.Add(1000 * time.Second)))
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A client's work in the background ends by itself.
		test(t)
	})
}
