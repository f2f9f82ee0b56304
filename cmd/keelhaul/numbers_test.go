package main

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func TestALeadingZeroDoesNotMakeANumberOctal(t *testing.T) {
	for text, want := range map[string]uint32{"0500": 500, "0090": 90, "0x10": 16, "0": 0} {
		var flags struct {
			Slot  *uint32
			Count int
			Wait  time.Duration `default:"2s"`
		}
		_, err := kong.Must(&flags, decimalNumbers()...).Parse([]string{"--slot", text, "--count=-" + text})
		if err != nil || *flags.Slot != want || flags.Count != -int(want) || flags.Wait != 2*time.Second {
			t.Errorf("%s gives %+v: %v", text, flags, err)
		}
	}
}
