package refusal

import (
	"encoding/json"
	"os"
	"testing"
)

func TestTheClientsTableSaysWhichRefusalsAreForGood(t *testing.T) {
	var table map[string]bool
	text, err := os.ReadFile("testdata/for-good.json")
	if err != nil || json.Unmarshal(text, &table) != nil {
		t.Fatal("the table cannot be read", err)
	}
	for r := None + 1; r < Count; r++ {
		if listed, ok := table[r.String()]; !ok || listed != IsForGood(r.Because("a detail")) {
			t.Errorf("testdata/for-good.json should have %q: %t", r.String(), IsForGood(r))
		}
	}
}
