package textfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestAValueIsNeverMisreadAsZero(t *testing.T) {
	type chain struct {
		Weight   float64
		Gas      uint64
		Name     string
		To       common.Address
		Optional *int
		List     []int
	}
	for text, want := range map[string]string{
		`{"quay": {"weight": null}}`:                              "line 1, in quay/weight: null is no value",
		`{"quay": {"name": null}}`:                                "line 1, in quay/name: null is no value",
		`{"quay": {"to": null}}`:                                  "line 1, in quay/to: null is no value",
		`{"quay": {"list": [1, null]}}`:                           "line 1, in quay/list/1: null is no value",
		`{"quay": null}`:                                          "line 1, in quay: null is no value",
		`{"quay": {"gas": 21000.0}}`:                              "line 1, in quay/gas: write 21000.0 as a whole number",
		`{"quay": {"optional": null, "list": null, "weight": 1}}`: "<nil>",
	} {
		var chains map[string]chain
		if got := fmt.Sprint(DecodeJSON([]byte(text), &chains)); !strings.HasPrefix(got, want) {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}
