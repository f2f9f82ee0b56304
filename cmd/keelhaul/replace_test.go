package main

import (
	"context"
	"errors"
	"strings"
	"testing"
)

func TestAReplacementThatReachesNoGatewayDoesNotSayThatNothingWasPaid(t *testing.T) {
	cancel := cancelCmd{Key: "0x" + strings.Repeat("11", 32)} // It has no URL.
	for name, run := range map[string]func(context.Context) error{"cancel": cancel.Run, "replace": (&replaceTxsCmd{cancelCmd: cancel}).Run} {
		err := run(t.Context())
		if _, mayHavePaid := errors.AsType[promisedError](err); !mayHavePaid {
			t.Errorf("%s ends in %v", name, err)
		}
	}
}
