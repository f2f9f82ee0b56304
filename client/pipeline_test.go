//go:build linux

package client

import (
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
)

func TestTheDefaultGasIsTheLeastThatGatewaysAccept(t *testing.T) {
	for _, data := range [][]byte{nil, {0}, {1}, bytes.Repeat([]byte{0, 0, 7}, 1000)} {
		got, want := minGas(data), ethtx.IntrinsicGas(data, false)
		if got != want {
			t.Errorf("%d bytes of data get %d gas, want %d", len(data), got, want)
		}
	}
}
