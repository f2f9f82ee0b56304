package jsonrpc

import (
	"testing"

	"github.com/valyala/fastjson"
)

func TestNoChangedByteGetsPastTheQuickValidation(t *testing.T) {
	const valid = `{"id":12,"method":"keelhaul_promise","params":[{"txs":["0x0123456789abcdef01234567","0x012345"]}]}`
	for place := range len(valid) {
		for b := range 256 {
			text := []byte(valid)
			text[place] = byte(b)
			for _, text := range [][]byte{text, text[:place]} {
				if want := fastjson.ValidateBytes(text) == nil; isJSON(text) != want {
					t.Fatalf("%q: want %t", text, want)
				}
			}
		}
	}
}
