package pack

import (
	"os"
	"strings"
)

// An Engine is the engine of one node. It runs as a further instance of the nodes' unit.
type Engine struct {
	Name, Node string
	Program    string // the path of keelhaul-engine on this machine
	// Args and NodeArgs are the arguments of the keelhaul commands that run the two.
	Args, NodeArgs []string
}

// engineEntries returns the program, if there are engines, and the files that run each of them and join it to its node.
func engineEntries(engines []Engine) (entries []entry, err error) {
	if len(engines) == 0 {
		return nil, nil
	}
	for _, e := range engines {
		entries = append(entries, enabled(e.Name), commandOf(e.Name, e.Args), commandOf(e.Node, e.NodeArgs))
	}
	program, err := os.ReadFile(engines[0].Program)
	return append(entries, file("./usr/local/bin/keelhaul-engine", 0o755, program)), err
}

// commandOf returns the file that replaces the command of one instance of the unit.
func commandOf(instance string, args []string) entry {
	text := "[Service]\nExecStart=\nExecStart=/usr/local/bin/keelhaul " + strings.Join(args, " ") + "\n"
	return file(unitsDir+"keelhaul@"+instance+".service.d/engine.conf", 0o644, []byte(text))
}
