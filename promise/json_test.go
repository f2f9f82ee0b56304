package promise_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/promise"
)

func TestAReceiptThatHasAnyMemberTwiceIsInvalid(t *testing.T) {
	good := string(decode(t, loadVectors(t).Valid[0].Receipt).AppendJSON(nil))
	for _, at := range regexp.MustCompile(`"(\w+)":`).FindAllStringSubmatchIndex(good, -1) {
		name, end := good[at[2]:at[3]], at[1]
		for !json.Valid([]byte(good[at[1]:end])) {
			end++
		}
		for _, second := range []string{name, strings.ToUpper(name), fmt.Sprintf(`\u%04x%s`, name[0], name[1:])} {
			text := fmt.Sprintf(`%s,"%s":"0x1"%s`, good[:end], second, good[end:])
			if err := new(promise.Receipt).UnmarshalJSON([]byte(text)); !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("with a second %s: %v", second, err)
			}
		}
		decode(t, fmt.Appendf(nil, `%s,"note":"0x1"%s`, good[:end], good[end:]))
	}
}
