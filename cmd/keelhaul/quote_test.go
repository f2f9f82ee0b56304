package main

import (
	"errors"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/client"
)

func TestEveryMistakeInTheFlagsOfSendExitsWith80(t *testing.T) {
	stray := limitFlags{Block: []blockFlag{{chain: "quay", last: 3}}}
	_, ofStray := stray.options(t.Context(), nil, time.Now(), nil)
	for _, err := range []error{
		ofStray,
		(&sendCmd{Quote: true, Wait: true}).Run(t.Context()),
		(&sendCmd{limitFlags: limitFlags{MaxBlocksAhead: new(uint64)}}).Run(t.Context()),
	} {
		var coder kong.ExitCoder
		if !errors.As(err, &coder) || coder.ExitCode() != 80 {
			t.Errorf("this has another code: %v", err)
		}
	}
}

func TestAResendExitsWith3OnlyIfItMayHavePaid(t *testing.T) {
	send := sendCmd{Tx: signedTxs{{}}}
	for answer, want := range map[error]bool{
		client.ErrSenderRecovering:                                  true,
		client.ErrPromiseBroken:                                     false,
		&client.Error{Reason: client.ErrPruned, LimitsPassed: true}: false,
	} {
		if err := send.advise(answer, nil, ""); exitsWith3(err) != want {
			t.Errorf("%v exits with 3: %t", err, !want)
		}
	}
}
