package settlement

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestOnlyTheDisksOfVotersCountInAUnanimousElection(t *testing.T) {
	for _, c := range []struct {
		voters, unsound string
		mayElect        bool
	}{{"abc", "ade", true}, {"abc", "ab", false}, {"abcd", "ab", false}, {"abcde", "ab", true}, {"ab", "a", true}, {"a", "a", false}} {
		reports := map[string]*protocol.DiskReport{}
		for _, name := range strings.Split("abcde", "") {
			reports[name] = &protocol.DiskReport{IsIntact: !strings.Contains(c.unsound, name)}
		}
		if err := checkElection(reports, strings.Split(c.voters, ""), 0); (err == nil) != c.mayElect {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
