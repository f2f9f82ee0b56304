package settlement

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
)

func TestMembersAndOraclesNameThePortsThatTheyCannotReach(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	awaitUnreachable := func(name string, want ...string) {
		c.until(fmt.Sprint(name, " cannot reach just ", want), func() bool {
			response, err := http.Get(c.Locate(name).URL() + "/status")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var status struct{ Unreachable []string }
			return json.NewDecoder(response.Body).Decode(&status) == nil && slices.Equal(status.Unreachable, want)
		})
	}
	awaitUnreachable("oracle-1")
	awaitUnreachable("settlement-1")
	c.stop("settlement-3")
	awaitUnreachable("oracle-1", "settlement-3")
	c.stop("oracle-1")
	awaitUnreachable("settlement-1", "oracle-1", "settlement-3")
}
