package main

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestEveryMistakeInTheFlagsOfSendExitsWith80(t *testing.T) {
	send := sendCmd{Quote: true, Wait: true}
	err := withExitCode(send.printQuote(t.Context(), nil, time.Now()))
	knownbug.Expect(t, 2127, func() error {
		var coder kong.ExitCoder
		if !errors.As(err, &coder) || coder.ExitCode() != 80 {
			return fmt.Errorf("this has another code: %w", err)
		}
		return nil
	})
}
