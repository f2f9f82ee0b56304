package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheReportHasEveryTimeAndEveryFailure(t *testing.T) {
	const passing = `{"Action":"run","Package":"e2e","Test":"TestA"}
{"Action":"attr","Package":"e2e","Test":"TestA/b","Key":"waited","Value":"5s"}
{"Action":"pass","Package":"e2e","Test":"TestA","Elapsed":8}
`
	const unfinished = `{"Action":"run","Package":"e2e","Test":"TestHangs"}
{"Action":"pass","Package":"e2e","Test":"TestHangs/first"}
`
	const skipping = `{"Action":"output","Package":"e2e","Test":"TestB/nginx","Output":"    b_test.go:9: install nginx\n"}
{"Action":"output","Package":"e2e","Test":"TestB/nginx","Output":"--- SKIP: TestB/nginx (0.00s)\n"}
{"Action":"skip","Package":"e2e","Test":"TestB/nginx"}
{"Action":"pass","Package":"e2e","Test":"TestB"}
`
	for name, c := range map[string]struct {
		files  map[string]string
		passes bool
		prints []string
	}{
		"all pass": {
			map[string]string{"one.json": passing, "one.log": "", "one.ok": "", "two.log": "", "two.ok": ""}, true,
			[]string{"3.0     5.0  pass  one          e2e TestA\n", "\n1 passed, 0 failed, 0 skipped\n"},
		},
		"a test hangs and a linter fails": {
			map[string]string{"one.json": passing + unfinished, "one.log": "timed out", "two.log": "run gofmt"}, false,
			[]string{"timed out", "run gofmt", "FAILED: e2e TestHangs", "FAILED: the lane two", "\n1 passed, 2 failed"},
		},
		"a package fails after its tests": {
			map[string]string{"one.json": passing, "one.log": "DATA RACE", "two.log": "", "two.ok": ""}, false,
			[]string{"DATA RACE", "\n1 passed, 1 failed"},
		},
		"a lane never ran": {map[string]string{"one.json": passing, "one.log": "", "one.ok": ""}, false, nil},
		"a subtest and a check are skipped": {
			map[string]string{"one.json": skipping, "one.log": "", "one.ok": "", "two.log": "SKIPPED: govulncheck\n", "two.ok": ""}, true,
			[]string{"\nSKIPPED: govulncheck\nSKIPPED: e2e TestB/nginx: b_test.go:9: install nginx\n1 passed, 0 failed"},
		},
	} {
		dir := t.TempDir()
		for file, text := range c.files {
			if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		var out strings.Builder
		if passed, err := report(&out, []string{filepath.Join(dir, "one"), filepath.Join(dir, "two")}); passed != c.passes {
			t.Errorf("%s: passed is %v, with the error %v", name, passed, err)
		}
		for _, want := range c.prints {
			if !strings.Contains(out.String(), want) {
				t.Errorf("%s: the report lacks %q:\n%s", name, want, &out)
			}
		}
	}
}
