package whole

import (
	"fmt"
	"math"
	"os"
	"path"
	"regexp"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// makeMistake starts nodes wrongly for a while. They may refuse to run, but must lose nothing and tell no lie.
func (w *world) makeMistake() {
	role := w.of(oneOf(w.random, config.ChainRole, config.Sequencer, config.Settlement))
	one := oneOf(w.random, role...)
	var i *incident
	switch w.random.IntN(3) {
	case 0:
		other := oneOf(w.random, oneOf(w.random, role, w.nodes).without(nodes{one})...)
		i = w.inject(fault{"swapped data directories", lost, (*world).swapDirectories}, nodes{one, other})
	case 1:
		i = w.inject(fault{"swapped addresses", impaired, (*world).swapAddresses}, w.of(config.Gateway))
	default:
		i = w.inject(fault{"extreme setting", impaired, (*world).setExtreme}, role)
	}
	time.Sleep(between(w.random, time.Second, 5*time.Second))
	w.heal(i)
}

// restartWrongly restarts a node with other directories, and with its own at the end of the incident.
func (w *world) restartWrongly(i *incident, n *node, configDir, dataDir string) {
	n.mayFail = true
	n.process.Kill()
	n.startWith(configDir, dataDir)
	i.atEnd(func() { n.process.Kill() })
	i.atEnd(n.hold())
}

func (w *world) swapDirectories(i *incident) {
	i.nodes.each(func(n *node) { n.process.Kill() })
	w.restartWrongly(i, i.nodes[0], w.Dir, i.nodes[1].dataDir())
	w.restartWrongly(i, i.nodes[1], w.Dir, i.nodes[0].dataDir())
	for _, n := range i.nodes {
		if !await(time.Second, n.process.HasEnded) {
			w.judge.violate(commandsWork, "%s runs on another node's data directory", n)
		}
	}
}

// swapAddresses gives gateways a file in which two chains have each other's addresses.
func (w *world) swapAddresses(i *incident) {
	chains := w.of(config.ChainRole)
	swap := strings.NewReplacer(chains[0].HTTP, chains[1].HTTP, chains[1].HTTP, chains[0].HTTP)
	w.restartWithEdit(i, swap.Replace)
}

func (w *world) setExtreme(i *incident) {
	name, value := oneOf(w.random, "retain_mib", "log_mib", "max_accounts"), oneOf(w.random, 1<<40, math.MaxInt64)
	i.detail = fmt.Sprintf(" (%s = %d)", name, value)
	w.restartWithEdit(i, func(text string) string {
		return regexp.MustCompile(name+` = \d+`).ReplaceAllString(text, fmt.Sprintf("%s = %d", name, value))
	})
}

func (w *world) restartWithEdit(i *incident, edit func(topology string) string) {
	dir := fmt.Sprintf("/desk/edited-%d", len(w.incidents))
	check(os.CopyFS(dir, os.DirFS(w.Dir)))
	file := path.Join(dir, config.TopologyFile)
	check(os.WriteFile(file, []byte(edit(string(must(os.ReadFile(file))))), 0o600))
	for _, n := range i.nodes {
		w.restartWrongly(i, n, dir, n.dataDir())
	}
}
