package history

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAClientStopsAskingForABlockThatEveryCopyHasLost(t *testing.T) {
	knownbug.Expect(t, 600, func() error {
		if err := ErrLost(1); jsonrpc.Inconclusive(err) {
			return fmt.Errorf("the error asks for another call: %w", err)
		}
		return nil
	})
}
