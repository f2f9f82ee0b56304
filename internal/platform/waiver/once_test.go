package waiver

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Guarantees: G35.
func TestAFlagThatIsLeftInAUnitCountsOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "waived")
	for i, start := range []struct {
		flag   string
		counts bool
	}{{"", false}, {"a b", true}, {"a b", false}, {"b a", false}, {"a", true}, {"a", false}, {"", false}, {"a", true}} {
		if isNew, err := Spend(disk.OS, path, strings.Fields(start.flag)); err != nil || isNew != start.counts {
			t.Errorf("at start %d, %q counts: %t, %v", i, start.flag, isNew, err)
		}
	}
}
