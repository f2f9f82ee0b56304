// Package guide runs the commands that the manual shows, as a reader would type them.
package guide

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

const root = "../.."

var (
	upCommand  = regexp.MustCompile(`(?m)^    (?:bin/)?keelhaul (up .*)`)
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	// shownCommand matches the words and the flags of a command in a block of code or between backticks.
	shownCommand = regexp.MustCompile("(?m)(?:^ *|`|bin/|&& |KEY )keelhaul ([a-z][^`|&#>\n]*)")
	flagName     = regexp.MustCompile(`--[a-z-]+`)
)

func TestMain(m *testing.M) { harness.Main(m, "TestTheTradersGuide") }

func TestTheTradersGuide(t *testing.T) {
	t.Parallel()
	follow(t, "docs/integrating.md", "The penalty would be 0.01 ether", "The receipt is valid", "is honored", "is broken",
		"Payout 0 is in the record: 0.01 ether", "Payout 1 is in the record: 2.5 ether", "It is refused, but it is signed.",
		"The new transactions have landed", "has succeeded")
}

func TestTheRollupsGuide(t *testing.T) {
	t.Parallel()
	follow(t, "docs/rollups.md", "Added skerry", "surety of skerry", "is honored", "the gas limit 60000000",
		"has the state of skerry", "Removed skerry", "Removed otterby")
}

// follow starts the network that a page starts, and runs the page's blocks of shell in one shell. They must all succeed,
// and print these texts in this order.
func follow(t *testing.T, page string, texts ...string) {
	text := read(t, filepath.Join(root, page))
	harness.LinkGeth(t, harness.Binary)
	dir, port := harness.Reserve(t)
	home := filepath.Dir(dir)
	harness.Must(t, os.Mkdir(dir, 0o700))
	harness.Must(t, os.Symlink(dir, filepath.Join(home, "run")))

	up := harness.Command(t, slices.Concat([]string{harness.Binary}, strings.Fields(upCommand.FindStringSubmatch(text)[1]),
		[]string{"--port", fmt.Sprint(port)})...)
	up.Dir, up.Stderr = home, t.Output()
	harness.Must(t, up.Start())
	harness.Eventually(t, "the network serves", func() error {
		_, err := os.Stat(filepath.Join(dir, "cluster.json"))
		return err
	})

	script := fmt.Sprintf("trap 'jobs -pr | xargs -r kill || true' EXIT\ncd %q\nPATH=%q:$PATH\n", home, filepath.Dir(harness.Binary))
	for _, block := range shellBlock.FindAllStringSubmatch(text, -1) {
		script += block[1]
	}
	output := harness.Succeeds(t, "bash", "-exc", script)
	rest := output
	for _, want := range texts {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("the commands do not print %q in its turn:\n%s", want, output)
		}
	}
	harness.Must(t, up.Process.Signal(syscall.SIGTERM))
	harness.Must(t, up.Wait())
}

// TestEveryShownCommandExists covers the commands that need other hosts too: the program must know each, and its flags.
func TestEveryShownCommandExists(t *testing.T) {
	t.Parallel()
	pages, err := filepath.Glob(filepath.Join(root, "docs/*.md"))
	harness.Must(t, err)
	helps := map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^  ([a-z][a-z-]*(?: [a-z-]+)*)  `).
		FindAllStringSubmatch(harness.Succeeds(t, harness.Binary, "--help"), -1) {
		words := strings.Fields(match[1])
		helps[words[0]] = "" // A group of commands has no flags.
		helps[match[1]] = harness.Succeeds(t, harness.Binary, append(words, "--help")...)
	}
	shown := 0
	for _, page := range append(pages, filepath.Join(root, "README.md")) {
		for _, match := range shownCommand.FindAllStringSubmatch(strings.ReplaceAll(read(t, page), "\\\n", ""), -1) {
			shown++
			help, ok := helpOf(helps, strings.Fields(strings.Replace(match[1], "--config $NET", "", 1)))
			if !ok {
				t.Errorf("%s shows keelhaul %s, which is no command", page, match[1])
				continue
			}
			known := flagName.FindAllString(help, -1)
			for _, flag := range flagName.FindAllString(match[1], -1) {
				if !slices.Contains(known, flag) {
					t.Errorf("%s shows keelhaul %s, which has no %s", page, match[1], flag)
				}
			}
		}
	}
	if shown < 100 {
		t.Errorf("found only %d commands", shown)
	}
}

// helpOf returns the help of the command with which words begin.
func helpOf(helps map[string]string, words []string) (string, bool) {
	for n := len(words); n > 0; n-- {
		if help, ok := helps[strings.Join(words[:n], " ")]; ok {
			return help, help != "" || n == len(words)
		}
	}
	return "", false
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	harness.Must(t, err)
	return string(text)
}
