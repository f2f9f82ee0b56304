package main

import (
	"bytes"
	"os"
	"testing"
)

// The generator proves the bounds only of its own output, so the committed assembly must equal that output.
func TestTheAssemblyIsCurrent(t *testing.T) {
	for target := range formulas {
		committed, err := os.ReadFile("../" + target.file)
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(committed, assembly(target)) {
			t.Errorf("%s is not what the generator writes; run go generate ./internal/platform/batchcrypto/secp256k1",
				target.file)
		}
	}
}
