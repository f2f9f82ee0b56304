package recovery

import (
	"testing"

	"github.com/keelhaul/keelhaul/promise"
)

func TestASuccessorTakesTheNewestCopyOfAnEngineOrAsks(t *testing.T) {
	dated := func(path string, reach promise.BlockNumber) engineDir {
		return engineDir{path: path, reach: reach, hasNode: true}
	}
	const firstKept, final = 50, 90
	for name, c := range map[string]struct {
		dirs []engineDir
		want string
	}{
		"a snapshot that sorts first":      {[]engineDir{dated("old", 60), dated("new", 90)}, "new"},
		"one that has no node beside it":   {[]engineDir{{path: "old"}, dated("new", 90)}, "new"},
		"only one from before the pruning": {[]engineDir{dated("old", 10)}, ""},
		"that, and one whose node is lost": {[]engineDir{dated("old", 10), {path: "new"}}, "new"},
		"two of which one cannot be dated": {[]engineDir{dated("old", 60), {path: "new"}}, "an error"},
	} {
		got, err := newestEngine(c.dirs, firstKept, final)
		if (err != nil) != (c.want == "an error") || (err == nil && got != c.want) {
			t.Errorf("with %s, the engine is %q, and the error %v", name, got, err)
		}
	}
}
