package docs

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/record"
)

func TestTheRulesNameEveryActionThatMayBeLong(t *testing.T) {
	_, rest, _ := strings.Cut(read(t, filepath.Join(root, "internal/record/README.md")), "longer than 8,192 bytes (")
	exceptions, _, _ := strings.Cut(rest, ")")
	for kind := range record.OperatorTxKind(32) {
		long := record.Action{OperatorTx: &record.OperatorTx{Kind: kind, Funding: make([]byte, record.MaxActionBytes)}}
		_, err := record.DecodeAction(long.Encode())
		isTooLong := err != nil && strings.Contains(err.Error(), "at most")
		if isNamed := strings.Contains(exceptions, fmt.Sprintf("kind %d,", kind)); isNamed == isTooLong {
			t.Errorf("a long operator transaction of kind %d gets %v, and the exceptions are %q", kind, err, exceptions)
		}
	}
}
