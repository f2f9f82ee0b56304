package main

import (
	"testing"

	"github.com/alecthomas/kong"
)

func TestAPathLosesItsTrailingSlash(t *testing.T) {
	for given, want := range map[string]string{"/abs/dir/": "/abs/dir", "/abs/dir/.": "/abs/dir", "/": "/", "-": "-"} {
		var flags struct {
			Out string `type:"path"`
		}
		if _, err := kong.Must(&flags, cleanPaths()).Parse([]string{"--out=" + given}); err != nil || flags.Out != want {
			t.Errorf("%s is read as %s, %v", given, flags.Out, err)
		}
	}
}
